# Writes that exceed a slow link can wait 4 to 8 s, where 3 are promised

**Fixed** by giving a request [one patience](patience.md). A model that checked the promises found it. A first fix starved the site behind the link, and was undone.

**How it showed.** On real processes, at twice the link's rate, the slowest answer took 4.9 s, and 6.1 s around a `pin`. Writes from behind the link take up to 7.8 s, and a few time out.

**The cause.** Each place where a write waits counts only its own time. The leader holds writes for 3 s. That closes [the window for writes](bug-slow-disk-collapse.md) at their origin, where they then wait first.
The window towards a leader across the link allows another 4 s.

**What was tried.** In 57c204d6 a request said how long it had been in its origin's line. A leader that was short of bandwidth counted that, and the write's age, against its 3 s. A full window did so against its 4 s.
A replica whose forward waited in a window said that the write was pending. In the simulation the slowest answer fell from 4.9 to 3.1 s.

A model testing operations then ran it on real processes. Writes from behind the link used up their time in the window, crossed, and were refused, while the other sites took the whole link.

Here site c has 8 Mbit/s, the leader is in site a, and puts of 30 KB come at 2 MB/s. The last five rows shared three cores with other runs.

| version | half from c: served of a, b, c | all from c: the slowest refusal |
| --- | --- | --- |
| before | 51%, 54%, 49% | 4.1 s |
| 57c204d6 | 99%, 93%, 3% | 5.9 and 6.3 s |
| that, but windows refuse after 2 s in all | 86%, 88%, 3% | 2.7 s |
| only full windows count the whole wait | 54%, 58%, 44% | 6.1 s |
| only windows do, full or not | 55%, 55%, 44% | 6.2 s |
| nothing does, but a waiting forward is pending | 70%, 66%, 32% | 7.0 s |
| all undone, as now | 65%, 64%, 32% | 4.1 s |

Site c's share varies from run to run. Side by side on those cores, it was 39% before and 38% now.
That commit's changes for [a pin behind a deep buffer](bug-pin-behind-deep-buffer.md) stay.

**The fix** is that attempt with two more rules: a leader serves its line in order of the whole wait, and a write crosses a thin link only while it has time for that line.

**Tests.** `sim.TestWritesThatExceedALinkWaitOnlyThreeSeconds` and `TestAnExcessWritesWaitsDoNotAddUpWhenItsLeaderMoves` have lost their marks. `TestAnExcessWriteThatWasSentTwiceIsRefusedInTime` has the writes that timed out.
In `TestASiteBehindAFullLinkGetsItsShareOfWrites`, 49% of the site's writes are served, where 46% were, and 1% with the first attempt. `TestWritesThatHaveWaitedForAnUplinkGetTheirTurnAtTheLeader` fills its uplink too.
