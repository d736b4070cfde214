# A backup during a restore stopped it from resuming, and passed for whole

**Superseded in part:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Fixed.** Found by a model testing restores.

**How it showed.** After a scheduled backup, the same command was refused. Begun anew, it exited with 0 with half the keys, and left the first restore's claim and guards for good.

**Cause.** The newest backup was chosen before the claim was read. Claims and guards were restored as data.

**Fix.** The claim records that no moment was named, and the same command then resumes the claim's backup. No claim, guard or receipt is restored. A backup that has a claim is reported as partial for that prefix.
Marking it as it is saved would have missed older backups, and the moments between two.

**Cost.** A restore of a prefix also reads the pieces that could hold a shorter prefix's claim.

**Test.** `TestABackupDuringARestoreNeitherStopsItNorPassesForWhole`, in `test/backup`.
