# A restore wrote a deleted key again if its lease ended

**Fixed.** Found by a model redesigning restores.

**How it showed.** A client deleted a restored key, and revoked its lease, before the restore had ended. The key came back under a new lease.

**Cause.** A restore writes all the keys of an ended lease again. It could not tell which of them a client had deleted first.

**Fix.** Before it writes a page again, a node reads the deletions of those keys since the claim was staked. A lease's keys go at the same revision as its header, so any other deletion is a client's.
The restore then fails, as it does for a key with no lease. It also deletes the page's guard, so later runs fail without needing the history.

**Cost.** One feed over each page that is written again. It was not timed.

**A put before the deletion.** A model testing that fix found that it went by the lease which a key had when it was deleted. A plain put removes the lease, and so hid the deletion.
Now the deletion of any version but the first counts as a client's. To count that of every key with no lease too was tried, and failed a restore that had undone nothing.
So a deletion is still hidden if one transaction had deleted the key and put it again, which gives version 1.

**Without the history.** At first, a history that had gone was taken to show no deletion. That took a `Compact`, or a restore that outlasted `retention`.

| option | |
| --- | --- |
| Write the keys, with a `CHECK:` line | The deletion is still undone. Not built. |
| Refuse to go on | A long restore could never end in a cluster whose leases come and go. Not built. |
| A GC pin | It keeps the whole cluster's history while a restore is unfinished, and a `Compact` passes it. Not built. |
| **End without those keys, and fail** | The store is as if the lease had ended just after the restore. |

The claim records that keys were left out, so a run that resumes expects fewer, and fails too. It also records when all the keys were last counted, and no history before that is needed.
A whole restore compacts only up to there. So one that is interrupted while it starts its leases still writes their keys again, unless that later history has gone too.

This costs keys that no client had deleted, which a second restore brings back. Once some are left out, the count no longer shows a client's deletion.

**What is left.** A lease that is too large for one transaction loses keys before its header, so once it is sealed every deletion counts as its own.

**Tests.** `TestARestoreUndoesNoDeletionOfAKeyWhoseLeaseEnds` and `TestADeletionThatARestoreHasSeenIsKeptWithoutTheHistory`, in `test/backup`, and `ttl.TestAClientsDeletionIsToldFromALeasesEnd`.
Also `TestARestoreBringsBackNoValueThatAClientReplaced`, `TestARestoreUndoesNoDeletionWhoseHistoryHasGone`, `TestARestoreThatLeavesKeysOutEndsAndSaysSo` and `TestTheHistoryThatARestoreHidesCostsItNoKey`.

One attempt at the case of a transaction that deletes a key and puts it again, by a range with no end, did not show it.
