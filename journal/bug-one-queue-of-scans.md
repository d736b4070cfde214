# One client's scans filled the queue that all share

**Fixed.** Found by a model testing as a restricted user.

**How it showed.** A user with a quota of 10 a second kept 16,000 revocations of a missing lease open. Half of another user's small ranges, locks and puts with leases were refused. So did 4,000 waiters for one of the first user's locks delay the other's by 8 s.

**Cause.** Each of those needs a scan. Reads that miss the cache took turns by client, but scans waited in one line of 4,096 places.

**Fix.** Scans take turns too, in both their queues, and a client may have only as many places as it leaves free.

| the other user, one run each | before | after, on an overloaded machine |
| --- | --- | --- |
| beside the revocations | half refused; the rest up to 4 s | none refused; ranges up to 0.5 s, and a hold 2.6 s |
| beside the waiters | ranges 2.9 s, and locks 8.5 s | 0.06 s and 0.13 s; one lock of 23 was refused |

**Test.** `readpool/testdata/scan-turns`.

**What is left.** Turns go by connection, so a user with many has as many turns. Each waiter for a lock reads the whole queue when it joins, so a queue of n costs n² steps, which its own clients wait for.
