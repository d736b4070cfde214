# A restore dropped a client's key that was named like its own

**Fixed.** Found by a model testing backups and restores.

**How it showed.** "saved 2 keys", then "restored 1 keys". The other was `jobs/shapeshift-restore-20270109-9f86d081884c7d65-1`.

**Cause.** Only the end of a name was looked at.

**Fix.** A guard or receipt must have its zero byte before the mark, and a claim must have a claim's value, with its nonce.

**Cost.** A key that copies all of that is still taken for a restore's.

**Test.** `TestAClientsKeyThatIsNamedLikeARestoresIsSelected`, in `internal/server/backup`.
