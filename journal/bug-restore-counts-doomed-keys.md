# A restore counted keys whose lease had ended

**Fixed.** Found by a model testing backups and restores.

**How it showed.** `restore --prefix` said "restored 9 keys", and one was gone 3 s later. Its lease had expired near the end of the restore.

**Cause.** On hearing that a lease had ended, the restore only counted again. A lease's keys are deleted a moment after it ends, so the count was still right.

**Fix.** It binds the leases and writes again, whatever the count. The third time it ends, and says that keys are gone. By then it has given each live lease its whole TTL.

**Cost.** None that was measured.

**Test.** `TestARestoreDoesNotCountOnTheKeysOfAnEndedLease`, in `test/backup`.
