# Just after a recovery, a revocation left a key

**Fixed.** No lease is revoked or finished until the repair that follows a recovery has been through every key. `spec/repair.pml` has the rule.

**Who found it.** A model testing the operators' tools.

**How it showed.** A recovery kept a put with a lease, and lost its index row. The lease was revoked right after `doubt accept`. The key stayed, and the repair then made the lease again, with 60 s to live.
A lease that had run out during the outage needed no client for that.

**The cause.** The index was trusted before the repair had gone through the keys.

**The fix.** The repair records each pass in a row, which whoever ends a lease reads first. Two things must not stop all expiry for long:

- A key in doubt. Its lease is listed as unsound, and only that one waits.
- A group that has no replica, and is left down. `recover` records its keys, and the repair leaves them out.

`LeaseRevoke`, and `LeaseTimeToLive` with keys, wait up to 7 s for the repair. They then fail with `no leader`, or say that a key is in doubt.

**A recovery that fenced no new node started no repair,** since the repair went by the list of fenced nodes. A recovery now also stamps the membership before it rebuilds any group of keys.

**What else was considered.** Scanning the store for each lease would need no wait, but thousands of leases lapse in an outage. `doubt accept` could restore the rows that it accepts, but not a group that was lost whole.
A tombstone would stop the lease from coming back, but its key would still be read after the revocation.

**Cost.** After a recovery no lease ends until one scan of the store is done, which needs every group that has a replica. In a store that has ever been recovered, ending a lease takes one more read, and revoking it three.

**Tests.** `TestARevocationJustAfterARecoveryLeavesNoKey`, which failed before, and the others in `ttl/repair_test.go`.
