# A restore as of a time included later writes

**How it showed.** A model testing backups paused a node for 3 s as a backup began. A restore as of 2 s before a deletion then lacked the deleted key.

**The cause.** The manifest paired its revision with the time at which a request was sent, however long that took. Times were counted back from that pair.

**The fix.** A revision is itself a reading of the cluster time. So a backup's time is now worked out from its revision, and from the lead that a node reports.
A time is counted on from the earlier backup, which can err only towards an earlier revision. In an older manifest, a revision up to 5 s ahead of the time is taken for a slow request.
If the operator's clock was over 5 s from the nodes' at both backups, a time is refused, and the error gives the revision for each clock.

**What else was considered.** Asking again until an answer is quick needs a limit on "quick", which a far operator may never meet.

**Cost.** Two small requests for each backup.

**The tests.** `backup.TestATimeBeforeASlowBackupHasNoLaterWrite`, `TestATimeIsNotShiftedByAnOldBackupThatWasSlow` and `TestNoClockGivesATimeTooHighARevision`.
