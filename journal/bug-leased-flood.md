# A restricted user's flood of leased puts ended others' leases

**Fixed in part.** Found by a model testing clients under overload.

**How it showed.** 18,000 workers of one restricted user put small keys, a third of them with one lease. Renewals on other connections took up to 28 s, and all 90 of their leases ended. As root, none did.

**The cause.** Each put's check began by reading the start of the lease's whole index, where every other put held a lock. A waiting read went through all its locks whenever one of them changed.
So the loop's work was the number of readers, times the square of the number of locks.

**The fix.** The check leaves out the user's own ranges from its first read on. And a read that waits for over 32 locks is woken only by the latest of them.

**Measured.** With 3,000 workers, and three nodes on two cores with the clients, 19 of 90 leases ended before, and none after. The puts that succeeded rose from 11,283 to 24,776. That is one run of each.

**Cost.** The first read has a span for each gap between the user's ranges, up to 33 for each lease, and one for confined keys.

**Test.** `ttl.TestVettingMeetsNoLockOfAnAllowedKey`.

## What is left

On c48db891 the tester's own case still ended 2, 5 and 30 of 90 leases, in three runs, where it had ended 63 to 90. The first shared its cores with another cluster.
Its control, with Auth off, ended none, though 5.4 s passed between two answers to renewals. So on one core a flood delays renewals in some other way too. That has not been traced.
