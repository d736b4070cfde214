# A restore dropped a client's key that was named like its own

**Superseded:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Fixed.** Found by a model testing backups and restores.

**How it showed.** "saved 2 keys", then "restored 1 keys". The other was `jobs/shapeshift-restore-20270109-9f86d081884c7d65-1`.

**Cause.** Only the end of a name was looked at.

**Fix.** A guard or receipt must have its zero byte before the mark, and a claim must have a claim's value, with its nonce.

That still dropped a key with a guard's whole name, and said nothing. A guard is now left out only if its claim stood at the moment restored, and the restore then reports the backup as partial.

**Cost.** A backup that has a claim is checked twice. A key with both a claim's name and a claim's value is a claim, in a backup as in a live cluster.

**Tests.** `TestAClientsKeyThatIsNamedLikeARestoresIsSelected`, in `internal/server/backup`, and `TestAKeyThatIsNamedLikeAGuardIsRestored`, in `test/backup`.
