# Leaders fled one full link to a thinner one

**Fixed,** but groups still switch often behind thin links. Tracing the switches of `straits-settlement` in the simulation found it.

**How it showed.** On seed 4, Valletta's link filled, and five groups moved their leaders to Jeddah within 25 ms. That link is a third as wide. They all left again 2 s later, and 22 requests failed with no fault.

**The cause.** Relief reserves no room, since it cannot wait. Each group saw room for itself at Jeddah.

**The fix.** A leader that moves for a link's sake goes to a site with a known limit only if no other will do (`remedy` in `control/links.go`).

**Cost.** If a thin site is the best place, the group gets there by a second switch, which reserves its room.

**What is left.** A run has a load and six phases, in 100 s. On seeds 1 to 4, the busiest group switched 8, 11, 8 and 14 times before, and 7 to 11 times in the builds since, none of which failed a request.
Those builds also had forms of [the window for deep queues](bug-deep-queue.md).
[Another cause](bug-slight-gain-behind-a-link.md) has been mended since.

**Test.** The last case of `control/testdata/links`.
