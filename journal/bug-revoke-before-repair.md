# Just after a recovery, a revocation left a key

**Fixed.** No lease is revoked or finished until the repair that follows a recovery has been through every key that it can read. A key that it could not read is deleted before any request uses it.
`spec/repair.pml` and `spec/orphans.pml` have the rules.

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

A model testing the operators' tools found two more. A repairer unlisted only the leases that it had listed itself, so one that was stopped left sound leases waiting until every key in doubt was accepted. Each now goes by the table.
And amid an upgrade, the repair could fall to nodes of v0.2.0 alone, which record no progress, so an upgraded node revoked nothing. The turns now leave those out.
It also read that a survey stopped at a group whose bounds nobody knew. It now goes on from where the next list of sites begins or ends.

**What else was considered.** Scanning the store for each lease would need no wait, but thousands of leases lapse in an outage. `doubt accept` could restore the rows that it accepts, but not a group that was lost whole.
A tombstone would stop the lease from coming back, but its key would still be read after the revocation.

**Cost.** After a recovery no lease ends until one scan of the store is done. In a store that has ever been recovered, ending a lease takes one more read, and revoking it three.

**Tests.** `TestARevocationJustAfterARecoveryLeavesNoKey`, which failed before, and the others in `ttl/repair_test.go`.

## A group that is down

Leases do not wait for such a group, nor for one that `recover` has yet to rebuild. One that had lost the row of a key there ended without that key. When the group came back, the key was read, and the lease was made again.

| option | |
| --- | --- |
| Wait for the group | Built, and undone: it stops every lock in the store from being freed. |
| Have only older leases wait | Those hold the locks of the clients that were lost. Not built. |
| Refuse the group's keys until they are scanned | It adds a scan to the outage. A group whose bounds are unknown would take sound ones with it. Not built. |
| **Leave tombstones, and delete such a key when a request needs it** | `ttl/orphans.go`. No lease waits, and no key without a lease. |

Each node must know which groups are suspect. The leases' groups may be down too, and the membership reaches a paused node at no known time. So the list is a row of the system group, and a reading from before the repair is trusted for 2 s.

**Cost.** None of this was timed.

- Until the repair has recorded the suspects, requests need the system group to have answered in the last 2 s. So does a restarted node's first request, in a store that has had both leases and a recovery.
- If there are suspects, leases wait 2 s longer. A request for suspect keys takes one more read, or three if some have leases. It then needs the group with the tombstones.
- Such a key goes at a later revision than the lease's others. A restore [leaves it out](bug-restore-revives-orphan.md).

**Tests.** `TestARevocationLeavesNoKeyInAGroupThatTheRepairFoundDown` and the others in `ttl/orphans_test.go`, and `etcdapi.TestNoRequestSeesAKeyWhoseLeaseEndedWhileItsGroupWasDown`.
On seven real nodes, with the key's group killed after a recovery and started after the revocation, 610 of 610 gets saw the key before the fix, and none of 698 after it.

## That made ranges slow

A model testing it found that each range over suspect keys scanned all their leased ones, whatever its limit. With 60,000, a range of one key took 2 to 9 s after a recovery. Also, no get skipped the loop while any key was suspect.

A node now scans only if some lease has left a tombstone since its last scan of those keys, and never for a read of the past. Only gets of suspect keys go through the loop.
While older leases keep ending, each such range still takes a scan, until the repair has passed its group. The test is `ttl.TestSuspectKeysAreScannedOnlyAfterALeaseHasEnded`.

## The history

The history had such a key from its lease's end until a request or the repair deleted it, so a watch heard late, and a read of those revisions showed it. [Those are now refused](orphans-in-history.md).
