# A node that booted with a slow clock was not outvoted while a site was down

**Who found it.** A model testing wrong clocks.

**How it showed.** Of four sites one was down, and another's node restarted with its wall clock 10 s slow. Its headers were up to 32 ms below acknowledged writes, in 34 of 34 tries. No value was stale.

**The cause.** The others kept the silent site's last word, and so the true time. The new boot had none, and the earliest clock of a bare majority wins: its own. It is the mirror image of [an earlier bug](bug-tied-clocks.md).

**The fix.** The later clock also wins such a tie if a peer that is not outvoted has reached it, by both its wall clock and its cluster time. That takes nobody too far, and costs nothing.
It is only for several sites. In one, all nodes see the same tie, and the rule moved a good node 2.8 ms ahead (`TestABusyNodeWhoseWallClockHasStoppedServes`).

**What it does not cover.** The two times must differ by over 105 ms, which is the most that a peer may have gained while nobody checked it. A smaller error still wins the tie.
The model also saw a skew of 80 ms with two of three sites' clocks wrong, by one hour and two, when one of those died and the good one restarted. That was not tried again.

**Tests.** In `clustertime/testdata`, `boot-behind` had a skew of 48 ms before. `boot-behind-of-three` has three sites, and `boot-ahead-in-a-tie` shows that a fast clock still loses.
