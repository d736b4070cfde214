# After a flood behind a thin link, one failure stops writes until a voter has caught up

**Open.** A voter that is fed in the background may be any distance behind, and writes wait for it once a failure makes it needed.

**How it shows.** Three sites, one at 15 Mbit/s. After 15 s of writes at 40 Mbit/s and 4 s of quiet, one of the wide sites was killed. Writes to that range failed or
were late for 18 to 20 s, in both of two runs on real processes, and no node logged that it was waiting. No answer was wrong. It needs no thin link, only
[a verdict that there is one](bug-stuck-switch.md). Clusters of five sites are hardly affected.

**The cause.** `needed` in `replica/flow/route.go` asks only whether the present majority can do without the voter.

**A fix,** not tried. Also count a voter as needed if one more failure would make it so, and it is owed more than about 0.5 s of its link. Hold writes back if even
the foreground cannot keep that bound. A flood then runs at the thin link's rate, and that site's reads compete with its entries; that is the right price.
The wait should be a `Blocker`, so that it is logged.

**The test.** `sim.TestAFailureDoesNotWaitForAVoterInTheBackground`, where the first write takes 5.4 s. It sets the background by hand, so the fix belongs in package `flow`.
