# Just after a recovery, a revocation left a key

**Fixed,** unless the key's group is down. No lease is revoked or finished until the repair that follows a recovery has been through every key that it can read. `spec/repair.pml` has the rule.

**Who found it.** A model testing the operators' tools.

**How it showed.** A recovery kept a put with a lease, and lost its index row. The lease was revoked right after `doubt accept`. The key stayed, and the repair then made the lease again, with 60 s to live.
A lease that had run out during the outage needed no client for that.

**The cause.** The index was trusted before the repair had gone through the keys.

**The fix.** The repair records each pass in a row, which whoever ends a lease reads first. Two things must not stop all expiry for long:

- A key that cannot be repaired yet. The first pass only reads, and lists the leases that lack rows. Only those wait for the writes.
- A group that is down. The repair passes over it, and comes back later.

`LeaseRevoke`, and `LeaseTimeToLive` with keys, wait up to 7 s for the repair. They then fail with `no leader`, or say that a key is in doubt.

**A recovery that fenced no new node started no repair,** since the repair went by the list of fenced nodes. A recovery now also stamps the membership once its groups are back, which starts a fresh one.

**What the fix broke.** A model testing it found four ways to stop all expiry, or all revocations. Each has a test.
The first pass used to write every leased key's rows, so one group that took no writes held it up for ever, and 10,000 keys in doubt for over a minute.
A store that had never had a lease waited for a repair that never runs. And the repair waited for every group that `recover` had not recorded as left down, which no earlier release did.

**What else was considered.** Scanning the store for each lease would need no wait, but thousands of leases lapse in an outage. `doubt accept` could restore the rows that it accepts, but not a group that was lost whole.
A tombstone would stop the lease from coming back, but its key would still be read after the revocation.

**Cost.** After a recovery no lease ends until one scan of the store is done. In a store that has ever been recovered, ending a lease takes one more read, and revoking it three.

**Still open.** Leases do not wait for a group that is down, nor for the rest once four have been. One that has lost the row of a key there can still leave that key for a minute.
The same holds for a rebuilt group until `recover` has finished.
`TestARevocationLeavesNoKeyInAGroupThatTheRepairFoundDown` is marked as failing. Waiting for that group was built, and undone: it stops every lock in the store from being freed.

**Tests.** `TestARevocationJustAfterARecoveryLeavesNoKey`, which failed before, and the others in `ttl/repair_test.go`.
