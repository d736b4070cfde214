# A deleted user could read a restored prefix

**Fixed.** Found by a model testing backups and restores.

**How it showed.** A whole restore was given up, and a prefix of a newer backup restored. A user who was only in the older one read it.

**Cause.** A restore took back only what had been noted within its prefix.

**Fix.** It also deletes the whole restore's unchanged users who could use the prefix, unless its own backup has them just so. It names each one. Other users may be in use, and stay.

At first it only named the roles, and ignored given-up restores of most other prefixes. It now takes back what any unfinished restore has added, if that reaches the prefix and differs from its backup.
A role that its backup lacks is deleted. Another keeps its users, and gets those of the backup's permissions that reach the prefix or that it had already.

**Cost.** A user whose password changed between the backups must be added again. A restore of another backup that is still running can lose such a role too, since a note has only a hash of its prefix and cannot lead to its claim.

A model reading that fix saw that a restore which is only interrupted lost the role for good. A run that resumes now adds again, with no users, the roles that it had added and that have gone, and names each. A role that was only narrowed stays so.

**Tests.** `TestAPrefixIsClosedToTheDeletedUsersOfARestoreThatWasGivenUp` and `TestAPrefixIsClosedToTheRolesOfARestoreThatWasGivenUp`, in `test/backup`, and `TestAResumedRestoreAddsAgainTheRolesThatAnotherTookBack`.
