# A restore writes a deleted key again if its lease ends

**Open.** Found by a model redesigning restores.

**How it showed.** A client deleted a restored key, and revoked its lease, before the restore had ended. The key came back under a new lease.

**Cause.** A restore writes all the keys of an ended lease again. It cannot tell which of them a client had deleted first.

**Options.** To read the key's history would tell, unless that has been compacted. It has not been built.

**Test.** `TestARestoreUndoesNoDeletionOfAKeyWhoseLeaseEnds`, in `test/backup`.
