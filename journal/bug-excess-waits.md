# Writes that exceed a slow link can wait 5 to 6 s, where 3 are promised

**Open.** A model that checked the promises found it. No fix has been tried.

**How it shows.** On real processes, at twice the link's rate, the slowest answer took 4.9 s, and 6.1 s around a `pin`. In the simulation it takes 4.7 s.

**The cause** has not been traced. `Gate.LinkBacklog` refuses a write after 3 s at its leader, but only if no copy of it can have had an effect. It counts no wait elsewhere.

**Test.** `sim.TestWritesThatExceedALinkWaitOnlyThreeSeconds`, which is marked.
