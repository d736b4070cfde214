# A flood of puts under one lease stalled once a split parts its keys from the lease

**Fixed.** A model that was testing classes found it. It is in 5ead2c58 too, and does not depend on the class. No answer was wrong, and the lease did not end.

**To repeat it,** start one node. Grant a lease of 2 s and keep it alive. Keep 3,000 puts under way on 50 keys, all with that lease. After 2 s, `split` so that the keys and the lease's rows are in different groups.
The controller once made that split by itself. It stalled in four runs of four.

| | puts a second | what clients saw |
| --- | --- | --- |
| before the split | 12,000 | 180 ms |
| after it | none for 4 to 8 s | about 4,000 times `too many requests`, for contention |

Meanwhile other leases took over 5 s to revoke. Renewals went unanswered, so Go's client gave up the lease, although the server kept it. Once, the split's new group had no leader for 2.4 s.

**The cause.** After the split each put is a transaction across groups, and all of them compare the lease's gate. They do not conflict there, but the lock table filed its waiters by all their keys.
So each unlock woke all 3,000, and each of those that tried again went through all the others. A profile showed the loop doing nothing else. We had guessed [waits for locks that add up](bug-lock-backlog.md), which was wrong.

**The fix** is in `locktable`. Each row is one run of 6 s after the split, on six cores with the clients. Before the split it was 25,000 puts a second.

| | puts a second | the slowest put | the slowest renewal |
| --- | --- | --- | --- |
| before | 17, and none for 3 s | 5.7 s | 3.3 s |
| a writer looks only at those that may conflict with it, and an unlock leaves a crowd that only compares its key until the next tick | 500 | 4.3 s | 0.5 s |
| and a wake finds the heads of the queues by key | 1,340 | 2.7 s | 6 ms |

**What is left.** Each of those puts still holds its key alone, with 60 queued behind it. So they are [as slow as other contended transactions](bug-lock-backlog.md), and about 5% were refused with `too many requests`.
A put to a key that has that lease already could leave the lease's rows alone. That changes a rule of `spec/ttl.pml`, and was not tried.
Nor was letting such puts and their index rows share their locks. `recover` would then withhold them where it now keeps them, and parked rows would name keys in a replica's evidence.
Across five regions, 300 writers on 100 keys under one lease make about 600 puts a second. Their p99 is 2.3 to 2.4 s, and 0.2% are refused, both before and after [transactions yield](bug-lock-backlog.md).

**Test.** `TestAnUnlockLeavesACrowdThatOnlyComparesItsKeyUntilTheNextTick`.
