# Writes that exceeded a slow link waited 5 to 6 s, where 3 are promised

**Fixed.** A model that checked the promises found it.

**How it showed.** On real processes, at twice the link's rate, the slowest answer took 4.9 s, and 6.1 s around a `pin`.

**The cause.** Each place where a write waited counted only its own time. The leader held writes for 3 s. That closed [the window for writes](bug-slow-disk-collapse.md) at their origin, where they then waited first.
After a change of leader they waited again, in the window towards the new one. The origin meanwhile sent them a second time, after which they could not be refused.

**The fix.** A request says how long it was in its origin's line (`Propose.Queued`). A leader that is short of bandwidth counts that, and the write's age, against its 3 s. A full window does so against its 4 s.
A replica whose forward waits in a window says that the write is pending.

| simulated, 250 KB/s, puts of 4 KB at twice that | before | after |
| --- | --- | --- |
| the slowest answer, through each of three nodes | 4.7 to 4.9 s | 3.1 s |
| served in 30 s, of 3,751 | 1,981 to 2,071 | 1,881 to 1,974 |
| the slowest while the leader is pinned behind the link | timed out at 8 s | under 5 s |

**Cost.** Writes that would have been served after 3 s are refused. If the cluster time leaps ahead, those that wait for a link are refused early.
The field is not logged, and earlier releases skip it. It was not run on real processes.

**Limits.** A leader that is itself [pinned behind the link](bug-pin-behind-full-link.md) answers after 4 s and more, and some writes to it time out.

**Tests.** `sim.TestWritesThatExceedALinkWaitOnlyThreeSeconds` and `TestAnExcessWritesWaitsDoNotAddUpWhenItsLeaderMoves`.
