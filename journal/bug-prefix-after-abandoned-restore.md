# A deleted user could read a restored prefix

**Fixed.** Found by a model testing backups and restores.

**How it showed.** A whole restore was given up, and a prefix of a newer backup restored. A user who was only in the older one read it.

**Cause.** A restore took back only what had been noted within its prefix.

**Fix.** It also deletes the whole restore's unchanged users who could use the prefix, unless its own backup has them just so. It names each one. Other users may be in use, and stay. So do roles: it names those that reach the prefix and differ from its backup's.

**Cost.** A user whose password changed between the backups must be added again.

**Test.** `TestAPrefixIsClosedToTheDeletedUsersOfARestoreThatWasGivenUp`, in `test/backup`.
