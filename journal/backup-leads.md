# What became of the testers' leads on backups

Three models testing backups listed suspicions that they had no time for. Each was checked against the code.

| lead | outcome | test |
| --- | --- | --- |
| A given-up restore leaves leases that never expire. | True, and [fixed](bug-abandoned-restore.md). | `TestTheLeasesOfARestoreThatIsGivenUpAreStarted` |
| The newest backup is chosen by the operator's clock. | True, and [fixed](bug-newest-backup.md). | `TestTheNewestBackupHasTheHighestRevision` |
| Two S3 stores with one path share a GC pin. | Fixed: the pin's name has the endpoint. | `TestOnePathInTwoStoresIsTwoBuckets` |
| A backup misses a lease that was granted just before. | Fixed: its revision covers the leases' rows. | `TestABackupsRevisionCoversTheGrantsOfLeases` |
| A whole restore replaces the cluster's `--sites`. | True, and [fixed](bug-restore-widens-sites.md). | `TestARestorePermitsNoSiteThatTheClusterBars` |
| A prefix drops the backup's `--sites` where the cluster has any policy. | The same. | The same. |
| A moment after a partial backup has older users. | Fixed: it has the nearest backup's. | `TestAMomentAfterAPartialBackupHasItsUsers` |
| `--no-policies` takes back no policy of a given-up restore. | True, and documented. That flag changes no policy, so no site is widened, and no key is affected. | |
| A later lease with the same ID and TTL takes restored keys. | Reproduced, and [fixed](bug-second-prefix-revives-lease.md). | `TestAPrefixGivesNoKeyToALaterLeaseWithTheSameID` |
| A prefix loses an inherited `--survive`. | Reproduced, and fixed. It keeps that if it is more than the cluster's, or if its sites may need it. | `TestAPrefixSurvivesWhatItDidInTheBackup` |
| A moment amid the end of a large lease revives it. | Reproduced, and [open](bug-restore-amid-a-leases-end.md). | `TestAMomentAmidTheEndOfALargeLeaseDoesNotReviveIt` |
| `backup` succeeds through a node of a second cluster. | Reproduced, and [fixed](bug-backup-of-a-second-cluster.md). | `TestABackupThroughANodeOfASecondClusterIsRefused` |

The testers also listed what they had not tried, such as Amazon's S3 and power cuts as a manifest is written. Those are still untried.

## Planted bugs

An incremental backup must have each change of the history, at its revision. `backup-omits-deletions` and `backup-misdates-changes` break that, and `TestRandomRestoresAgreeWithTheHistory` catches both.
`backup-trusts-creations` brings back [the wrong record of a recreated key](bug-recreated-key-in-backup.md). That bug's own test missed it, since only earlier releases' restores read what a change replaced.
`TestACreationIsRecordedWithWhatItReplaced` catches it.
