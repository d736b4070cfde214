# A prefix of another cluster's backup revives a revoked lease

**Open.** Found by a model testing backups and restores.

**How it showed.** `a/` was restored, its lease revoked, and `b/` restored. The lease was back, and its old holder's keep-alive succeeded, though its key in `a/` had gone.

**Cause.** A cluster knows that it has had a backup's leases only if the backup is its own, or was restored whole.

**Options.** Neither has been built. To note the source of each restored prefix would give new IDs to leases that this cluster never had, so their holders would lose them. To note each lease is exact, but needs a row for each that nothing would ever delete.

**Test.** `TestASecondPrefixFromAnotherClusterRevivesNoLease`, in `test/backup`.
