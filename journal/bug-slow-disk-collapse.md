# Writes that the disks could not take all timed out, and none was refused

**Fixed.** Found by a model that was looking for the cause of [the night's collapses](night-disk.md).

**How it showed.** In the simulation, five nodes whose disks take about 1,800 puts a second were offered 5,000. After 12 s they served none, refused none, and every put timed out. So it stayed for 6 s after the load fell, when the run ended.

**The cause.** [A node's window](one-admission.md) closed only while some loop was busy. Otherwise a slow request stopped counting after half a second, so that a dead group could not fill it.
Each node therefore let in 4,500 more writes a second than it finished. Once the queue for the disks was 8 s long, all their work was for clients that had left.

**The fix.**

- Writes first pass a second window of the same kind, with a target of 2 s (`admission.NewBacklog`). It closes while most writes that succeed are slow, whatever they wait for. A dead group has no successes, so it does not close it. Reads do not pass it.
- One slow group among quick ones does not move that window. So a leader refuses new writes while its log is moving but 4 s late (`Gate.LogDelay`).

| simulation | before | after |
| --- | --- | --- |
| 2,500 puts a second for disks that take under 1,000: served a second in the first 12 s, and timed out | 248; 7,016 | 655; 76 |
| the next 12 s | not run | 715; 0 |
| one group with twice what its disks take: served in 15 s | 0 | about 250 |

Five real nodes played 40 s of Harbourline's night at a tenth of its rate. Both builds were patched to write their logs at 3 MB/s. One run each, before the last change below:

| | before | after |
| --- | --- | --- |
| served a second in the worst 2 s; about 3,400 was usual afterwards | 345 | 1,702 |
| writes that the store timed out | 2,985 | 10 |
| reads refused | about 110,000 | 3,700 |
| operations failed, of 318,295 | 93,512 | 72,277 |
| of those, writes that the generator gave up, most likely on a late retry | 10,532 | 17,016 |

The generator sends no deadline, so the store cannot [refuse those in time](bug-short-timeouts.md). The full rate on 32 cores was not run again, so it is not shown that this was the cause there. A disk that cannot take the load still means refusals.

**The cost.** Each write passes one more queue. A cluster whose writes take over 2 s with no load now takes few at once. Under such an overload, writes that succeed take 3 to 5 s. The leader's rule is on or off, so that group serves in waves, and about a tenth of its writes still time out.

**Tried.**

- A target of 1.5 s refused a load that disks with syncs of 300 ms could carry.
- With the first window's time constants, this one swung between floods and silence.
- Closing it quickly, but learning the goodput slowly, hid the demand from a leader behind a full link. That left later, and `TestALeaderLeavesAnUplinkOfUnderOneMegabit` failed.
- Counting long syncs as strain was not built. It would hold disks that are always slow to a target of 0.45 s.

**Tests.** `sim.TestWritesThatTheDisksCannotTakeAreRefused` and `sim.TestOneGroupThatItsDisksCannotCarryGoesOnServing` fail without the fix. `sim.TestDisksThatAreSlowHoweverLittleTheyWriteHaveNothingRefused` guards against its doing harm.
