# A leader's pin to a site behind a deep buffer does not finish while writes fill the link

**Open.** A model testing slow links found it, on 74f1ac49 too. No fix has been tried.

**How it shows.** One site of three is behind 250 KB/s, with a buffer of 0.3 or 1 s, and is offered twice that in puts of 20 KB. `pin --leader` failed after 60 s in four runs of four. With a shallow buffer it took 5.6 s.

**The cause** has not been traced. In one log the leader waited the whole minute for that replica's backlog, and then gave up the transfer because the node seemed deaf.

**Test.** `sim.TestALeaderIsPinnedBehindADeepBufferThatWritesFill`, which is marked.
