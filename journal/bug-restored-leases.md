# A restore lost leased keys, and revived revoked leases

**Superseded in part:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Fixed.** Found by two models testing backups and restores.

**How it showed.** A resumed restore printed "restored 2000 keys" when half had expired. One of a prefix could not resume once a live lease had expired. It left a live lease with its last few seconds, and brought a revoked one back under its old ID.

**Cause.** A resumed run skipped all that was recorded as done, though leases had been running since. A lease was made if it was absent, and left alone if not.

**Fix.** Every run binds each of the backup's leases to one of the cluster's. That is the same lease if it is alive, and otherwise a new one, under another ID if this cluster has had it.
The keys of a lease that is newer than their receipt are written again. Every run counts, and then gives each lease its whole TTL, the shortest last. If that took longer than the shortest TTL, it counts again.
After three such tries it ends, and the command fails. [The design](restore-protocol.md) has the other options.

**Cost.** A key of a restored prefix may have another lease ID than in the backup.

**Tests.** `TestAResumedRestoreBringsBackTheKeysOfLeasesThatEndedMeanwhile`, `TestARestoreOutlastsALeaseThatEndsAsItsKeysAreWritten` and `TestAPrefixRevivesNoLeaseAndRestartsALiveOne`, in `test/backup`.
