# After a recovery, a restore brought back an ended lease and its key

**Fixed.** Found by a model fixing [revocations after a recovery](bug-revoke-before-repair.md), by reading.

**How it showed.** On nine real nodes, `recover` rebuilt the leases' group empty, and the repair found a leased key's group paused. That group resumed, a full backup was made, and the lease was revoked.
An incremental backup followed. `restore --as-of` a revision after the revocation had the key, and its lease with 60 s to live.
A restore of the incremental backup's own revision was right, since a backup's first reads delete such keys. That fails only if the lease ends just after those.

**Cause.** The key is in the history for some revisions after its lease. In a backup, it looked like a key whose lease's records were lost, which must be restored.

**Fix.** A manifest lists the tombstones that such leases leave: those at its revision, and all since its parent's. A leased record has its `mod_revision`.
A restore leaves out a key that was written before a tombstone of its lease, up to the moment restored. It is in `backup/orphans.go`, and `spec/orphans.pml` has the rule.

| option | |
| --- | --- |
| Leave out every key whose lease is not listed | It loses the keys whose leases the repair has yet to make again. Not built. |
| Have a backup delete such keys first | A moment between two backups would still have them. Not built. |
| Have a backup wait for the repair | That waits for keys in doubt, just when a backup is most wanted. Not built. |

**Cost.** One more read for each backup, and a feed for an incremental one. Each leased record has one more field. A restore that finds such a lease checks the backup twice. None of that was timed.

**Limits.** Earlier releases ignore both fields, and their nodes save neither. A partial backup lacks the tombstones of groups that it leaves out. The key is then restored as before, with a `CHECK:` line.

**Tests.** `TestARestoreLeavesOutTheKeysThatHadOutlastedTheirLeases` and `TestAMomentHasAnOrphanOnlyBeforeItsLeaseEnded`, in package `backup`.
The case on nine nodes now leaves the key out, and still restores another whose lease was only lost.
