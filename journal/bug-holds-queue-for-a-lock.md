# One new hold made every renewal of a hold time out

**Fixed.** Found by a model testing holds at the manual's own rate.

**How it showed.** Three sites were 150 ms apart, and holds were renewed four times a second. One more hold was taken. From then on 40% of the renewals timed out after 30 s, `policy set` took 22 s, and a backup 46 s.

**Cause.** A new hold conflicted with every renewal, so it took the lock that keeps a far node from being overtaken for ever. Each renewal then failed on that lock, counted that as being overtaken, and took the lock itself.
Under the lock the cluster makes about one change a second, which was less than arrived. So it was never free again.

**Fix.**

- A change that is only kept waiting by a lock takes none. It repeats its write until the lock is gone, and all those that waited then commit together.
- A lock has a scope: one hold, new holds, backups' holds, or everything. So a user who fights over its own hold delays no other.
- A new hold conflicts only with another new one, a `Compact`, and the ended holds that it replaces. A backup's conflicts with no client's.

**Test.** `TestOtherChangesMakeNoRenewalsOfHoldsQueue`. Without the fix a renewal takes 68 s.

**What is left.** The lock has no queue, so among new holds a near node still wins more often. If a node dies with the lock of one hold, and that hold is never changed again, a small record stays.
