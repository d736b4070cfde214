# A later boot can have a lower request incarnation

**Open.** If a disk is put back to before a boot that no peer remembers, groups may refuse that node's writes until it restarts. It costs only time.

It was found by reading, and has not been seen in a cluster.

**The cause.** Two such boots have the same first session, and `rollback.Incarnation` tells them apart by 20 bits of the clock. Those wrap. They were meant to last three days, but `tickBits` stayed at 18 when
revisions went from 1 µs to 128 ns, so they last 9.8 hours.

**A fix,** not tried. Three more `tickBits` would only bring back the three days. To end it, have a group's refusal carry the incarnation that it knows, and the coordinator begin again above that.
The test would then move to the simulation.

**The test.** `rollback.TestALaterBootFromTheSameDiskHasAHigherIncarnation`, which shows the wrap but not the refusals.
