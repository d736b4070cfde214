# A flood of puts under one lease stalls once a split parts its keys from the lease

**Open.** A model that was testing classes found it. It is in 5ead2c58 too, and does not depend on the class. No answer was wrong, and the lease did not end.

**To repeat it,** start one node. Grant a lease of 2 s and keep it alive. Keep 3,000 puts under way on 50 keys, all with that lease. After 2 s, `split` so that the keys and the lease's rows are in different groups.
The controller once made that split by itself. It stalled in four runs of four.

| | puts a second | what clients saw |
| --- | --- | --- |
| before the split | 12,000 | 180 ms |
| after it | none for 4 to 8 s | about 4,000 times `too many requests`, for contention |

Meanwhile other leases took over 5 s to revoke. Renewals went unanswered, so Go's client gave up the lease, although the server kept it. Once, the split's new group had no leader for 2.4 s.

**The cause is not established.** After the split each put is a transaction across groups, and all of them need the same lease's record. That suggests [waits for locks that add up](bug-lock-backlog.md).
