# A read that ran out of time on a starved node was told "no leader"

**Fixed in part.** A model testing transactions found it, and [a test met it](suite-failures.md#since-0b4a8d48) on a busy host.

**The cause.** Every request that ran out of time with no effect was put down to an outage. A client then tries again at once, where it should back off.

**The fix.** It gets "too many requests" if its node is connected, all of its group's replicas are up, and some node says that it is strained (`route/late.go`). Both errors mean that nothing was applied.

**What is left.** A read that waits 8 s for a scan's worker or a thin link, while no loop is strained, still gets "no leader". The fix was not tried on real nodes.

**Test.** `sim.TestAReadThatRunsOutOfTimeInAnOverloadIsNotToldOfAnOutage`.
