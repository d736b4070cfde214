# A restore wrote a deleted key again if its lease ended

**Fixed while the deletion is still in the history.** Found by a model redesigning restores.

**How it showed.** A client deleted a restored key, and revoked its lease, before the restore had ended. The key came back under a new lease.

**Cause.** A restore writes all the keys of an ended lease again. It could not tell which of them a client had deleted first.

**Fix.** Before it writes a page again, a node reads the deletions of those keys since the claim was staked. A lease's keys go at the same revision as its header, so any other deletion is a client's.
The restore then fails, as it does for a key with no lease. It also deletes the page's guard, so later runs fail without needing the history.

**Cost.** One feed over each page that is written again. It was not timed.

**What is left.** If the history has gone before the restore resumes, the key is written again. That takes a `Compact`, or an interruption that outlasts `retention`.
To refuse then would stop every such restore from resuming, with no client at all. A GC pin would keep the whole cluster's history for as long as a restore stays unfinished.
A lease that is too large for one transaction loses keys before its header, so once it is sealed every deletion counts as its own.

**Tests.** `TestARestoreUndoesNoDeletionOfAKeyWhoseLeaseEnds` and `TestADeletionThatARestoreHasSeenIsKeptWithoutTheHistory`, in `test/backup`, and `ttl.TestAClientsDeletionIsToldFromALeasesEnd`.
`TestARestoreUndoesNoDeletionWhoseHistoryHasGone` is marked.
