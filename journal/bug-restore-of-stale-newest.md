# A restore silently took an older backup than the newest

**Fixed.** Found by a model testing backups and restores.

**How it showed.** A restore was stopped before its first key, and another backup made. The same command restored the older one, with no remark.

**Cause.** It followed the claim, whatever its stage.

**Fix.** A claim that is only staked is dropped, and the newest backup taken. That is not done if the newest is of this very cluster, since it lacks the keys. A run that resumes an older backup says so.

**Cost.** None.

**Test.** `TestAResumedRestoreTakesTheNewestBackupOrNamesIt`, in `test/backup`.
