# A restore counted keys whose lease had ended

**Superseded:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Fixed.** Found by a model testing backups and restores.

**How it showed.** `restore --prefix` said "restored 9 keys", and one was gone 3 s later. Its lease had expired near the end of the restore.

**Cause.** On hearing that a lease had ended, the restore only counted again. A lease's keys are deleted a moment after it ends, so the count was still right.

**Fix.** It binds the leases and writes again, whatever the count. The third time it ends, and says that keys are gone. By then it has given each live lease its whole TTL.

At first it still exited with 0 then, and three live leases that expired in turn were enough. Now it renews the running leases before it starts any, and one that it finds ended there does not count towards the three.
If keys are lost all the same, the command fails. The restore still ends, since so many short leases may never be started in time.

**Cost.** One more transaction for each thousand leases.

**Tests.** `TestARestoreDoesNotCountOnTheKeysOfAnEndedLease` and `TestARestoreWhoseLeasesKeepEndingSucceedsOnlyWithItsKeys`, in `test/backup`.
