# A prefix of another cluster's backup revived a revoked lease

**Fixed.** Found by a model testing backups and restores.

**How it showed.** `a/` was restored, its lease revoked, and `b/` restored. The lease was back, and its old holder's keep-alive succeeded, though its key in `a/` had gone.

**Cause.** A cluster knew that it had had a backup's leases only if the backup was its own, or was restored whole.

**Fix.** Such a restore writes a row for each lease that keeps its ID. A later one treats a lease that has a row as the cluster's own: if it has ended, its keys get another.
To note only the source would give new IDs to leases that this cluster never had, so their holders would lose them.

**The same mistake.** After a whole restore, a prefix gave its keys to a later lease with the same ID and TTL. Only the last whole restore's source was remembered, too. Each source now has a note, with the revision by which its leases were granted.

**Cost.** The rows are never deleted. Each is a key of about ten bytes, with no value.

**Tests.** `TestASecondPrefixFromAnotherClusterRevivesNoLease` and `TestAPrefixGivesNoKeyToALaterLeaseWithTheSameID`, in `test/backup`.
