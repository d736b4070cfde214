# A restricted user's flood of leased puts ended others' leases

**Superseded in part:** the divided checks of renewals were deleted when [renewals became reads](lease-keepers.md).

**Fixed.** Found by a model testing clients under overload.

**How it showed.** 18,000 workers of one restricted user put small keys, a third of them with one lease. Renewals on other connections took up to 28 s, and all 90 of their leases ended. As root, none did.

**The cause.** Each put's check began by reading the start of the lease's whole index, where every other put held a lock. A waiting read went through all its locks whenever one of them changed.
So the loop's work was the number of readers, times the square of the number of locks.

**The fix.** The check leaves out the user's own ranges from its first read on. And a read that waits for over 32 locks is woken only by the latest of them.

**Measured.** With 3,000 workers, and three nodes on two cores with the clients, 19 of 90 leases ended before, and none after. The puts that succeeded rose from 11,283 to 24,776. That is one run of each.

**Cost.** The first read has a span for each gap between the user's ranges, up to 33 for each lease, and one for confined keys.

**Test.** `ttl.TestVettingMeetsNoLockOfAnAllowedKey`.

## Leases still ended

On c48db891 the tester's own case still ended 2, 5 and 30 of 90 leases, in three runs, where it had ended 63 to 90. The first shared its cores with another cluster.
Its control, with Auth off, ended none, though 5.4 s passed between two answers to renewals.

We rebuilt the case, with three nodes on a core each and the clients on a fourth. It ended 16 leases in one run, and none in another. Profiles, and a log of each slow step of a renewal, showed two kinds of cause.

**A request cost more the more were waiting.** So a backlog fed itself. Iterations of the loop took over a second, and nodes took each other for dead.

| the work | the fix |
| --- | --- |
| Each prepare went through every unapplied one that shared a key, though both only compared it. All the puts with one lease do. | The tail keeps written keys apart from compared ones, as the locks already did. |
| A search of `keys.Index` went through all its ranges, and a search for a range through all its keys. A restricted user's put compares ranges. With the first, that was a third to a half of the CPU. | An interval tree. Single keys have one only while ranges are often sought. |
| Every 64th entry with a range had the group's state saved, with all its locks. That was then a fifth of the CPU. | The interval is at least half the number of locks. |
| In a flood of `TimeToLive` with keys, thousands of reads each went through thousands of locks. One iteration took 2.7 s. | Each replica has an allowance of 500,000 locks a second. Beyond it, reads that meet over four wait for a tick, oldest first. |

**A restricted user's renewal still queued.** It is first checked by a read of ranges.

| where | the fix |
| --- | --- |
| That read, and the node's read of Auth's rules, waited behind up to 4,096 scans, or were refused. | They go first, and are never refused. |
| A check was cancelled after 0.5 s, and divided. The parts were no quicker, and those beyond 64 were refused with the flood. | It goes on beside its parts, and the first to succeed counts. |
| One client could take all those 64 places. | Each connection also has eight for each group, up to 2,048 at a node. |

**Measured.** 18,000 workers flood for 40 s. Other connections renew 90 leases, and twelve more time a renewal four times a second.

| | leases ended | slowest renewal | puts that succeeded |
| --- | --- | --- | --- |
| before | 0 and 16 | not timed, and 6.2 s | 145,000 and 115,000 |
| after | 0, 0 and 0 | 0.8, 0.7 and 0.6 s | 528,000, 467,000 and 508,000 |
| after, with Auth off | 0 | 0.4 s | 607,000 |

Other floods ran once each, for 14 to 18 s, some before the last fixes. None ended a lease. The slowest renewal took at most 1.4 s beside leased puts alone, 500 leases, one hot key, ranges, sorted ranges,
deletions of prefixes, grants, renewals, leased batches, values of 20 KB, timeouts of 1 s, and 150 connections. Beside `TimeToLive` it took 5.6 s without the allowance, and 0.8 s with it.
Beside plain batches of 64 puts it took 1.4 to 2.9 s, since [those make every iteration long](bug-one-core-flood.md). So on one core they still end leases of 2 s, which the flood of puts did not.

**What else we considered.** Reapers could wait while any node is overloaded. Then a dead client's lock would last as long as the flood.

**Cost.** A read in a group that has locks searches them twice, and a read of a range with many can wait for some ticks. A group that crashes with thousands of locks replays more entries with ranges.
We did not run the benchmark.

**Tests.** `replica.TestAWriterDoesNotMeetThePreparesThatOnlyCompareWhatItDoes`, `serve.TestReadsOfManyLocksAreSpreadOverTicks`, the scripts `readpool/testdata/ahead` and `upkeep/testdata/size`,
and those in `etcdapi/vetting_test.go`. Each failed without its fix. `keys/index_test.go` checks the tree's answers and depth.
