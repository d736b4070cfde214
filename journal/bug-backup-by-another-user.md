# A backup to a directory failed if the nodes had their own user

**How it showed.** A model testing backups ran a node as one user, and `backup --to` as root. It failed with `permission denied`, though the node owned the directory.

**The cause.** The command made `.begun`, and any new destination, for its own user alone. The shipped unit's `ProtectSystem=strict` also made every destination read-only.

**The fix.** A node no longer opens an empty file. A new destination takes its parent's owner and group where it can, and lets in those who may write in the parent.
Below a sticky directory such as `/tmp` it stays private. The unit has `ProtectSystem=full`.

**Cost.** Under the unit a node can write wherever its user can, but for the system's and the users' home directories. `ReadWritePaths` would keep more shut, but only the operator knows the path.
The unit was not run under systemd.

**The test.** `bucket.TestANewDirectorySuitsThoseWhoMayWriteInItsParent`.
