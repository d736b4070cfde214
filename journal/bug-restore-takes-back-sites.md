# A restore removed the operator's sites

**Fixed.** Found by a model testing backups and restores.

**How it showed.** A restore that confined `eu/` was given up. The operator set the same sites, and restored an older backup. The policy went, and values reached a barred site.

**Cause.** A restore knew its own policy by its value. To set the same value leaves no trace.

**Fix.** A policy that is taken back keeps its sites, with a remark, unless the next backup has only some of them. If neither list has the other, the restore is refused. The other option was for `policy set` to clear the note, but it would then need the group that holds the notes.

At first the policy was removed and then set again, so an interruption between the two lost its sites. They now stay through every step. They also narrow the backup's policies on longer prefixes.

**Cost.** The operator removes unwanted sites by hand.

**Tests.** `TestNoSitesAreWidenedAfterARestoreIsGivenUp`, in `test/backup`, and `TestNoStepAfterARestoreIsGivenUpWidensItsSites`, in `internal/server/backup`.
