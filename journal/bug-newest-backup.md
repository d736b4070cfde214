# A restore silently took an older backup

**How it showed.** A model testing restores found two ways. If the newest backup's manifest was lost, no command mentioned it.
If two backups overlapped, the one with the lower revision could count as the newest, and the next incremental backup failed.

**The cause.** The listing ignored pieces with no manifest. It also ordered backups by when they began, while the destination's pin went to whichever ended last.

**The fix.** Backups are ordered by revision, and a destination's pin never goes back. A backup with pieces, but no manifest and no `.begun`, is listed as damaged.
If it may be the newest, a restore without `--as-of` is refused. A backup with no pieces leaves `ID.empty` for the same purpose.
IDs go by the nodes' clocks, since an ID is all that places a backup whose manifest cannot be read.

**Cost.** A backup that fails after the nodes were asked to write always stays listed as interrupted. One whose every file is lost still cannot be noticed.

**The tests.** `backup.TestTheNewestBackupHasTheHighestRevision`, `TestABackupWhoseManifestIsLostIsNotPassedOver` and `registry.TestADestinationsPinNeverGoesBack`.
