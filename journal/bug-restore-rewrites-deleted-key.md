# A restore wrote a deleted key again if its lease ended

**Fixed.** Found by a model redesigning restores.

**How it showed.** A client deleted a restored key, and revoked its lease, before the restore had ended. The key came back under a new lease.

**Cause.** A restore writes all the keys of an ended lease again. It could not tell which of them a client had deleted first.

**Fix.** Before it writes a page again, a node reads the deletions of those keys since the claim was staked. A lease's keys go at the same revision as its header, so any other deletion is a client's.
The restore then fails, as it does for a key with no lease. It also deletes the page's guard, so later runs fail without needing the history.

**Cost.** One feed over each page that is written again. It was not timed.

**A put before the deletion.** A model testing that fix found that it went by the lease which a key had when it was deleted. A plain put removes the lease, and so hid the deletion.
Now the deletion of any version but the first counts as a client's. To count that of every key with no lease too was tried, and failed a restore that had undone nothing.

**A key that was made anew.** One transaction can delete a range with no end, and put one of its keys again. That gives version 1, and no event for the deletion. So the restore brought back the saved value, and exited with 0.
The first attempt to show it failed, perhaps because its range took the page's guard too. Now a deleted key that existed just before its creation counts as a client's.

**A key that came and went.** A model testing the operators' tools ended the lease first, and then put the key with no lease, and deleted it. That was excused as a client's own key.
The node now lists such keys, and the page leaves out any that it has. The count then fails the restore.

**Without the history.** At first, a history that had gone was taken to show no deletion. That took a `Compact`, or a restore that outlasted `retention`.

| option | |
| --- | --- |
| Write the keys, with a `CHECK:` line | The deletion is still undone. Not built. |
| Refuse to go on | A long restore could never end in a cluster whose leases come and go. Not built. |
| A GC pin | It keeps the whole cluster's history while a restore is unfinished, and a `Compact` passes it. Not built. |
| End without those keys, and fail | The store is as if the lease had ended just after the restore. But a restore that was resumed five minutes later lost keys. It remains for keys with no grave. |
| Have the nodes read the history as it is made | A `Compact` can still come first. Not built. |
| **Have a lease's end leave a grave for each restored key** | `ttl/graves.go`. A key with a grave was there, untouched, until its lease ended. |

A restore marks the index rows that it writes, and a client's put with the lease unmarks them. So only the end of a lease with marked rows asks whether a restore is unfinished, which takes one more read.
Earlier releases ignore the mark and the graves, so they need no cluster version. The nodes delete the graves once no restore is left.

The claim records that keys may have been left out. A run that then counts fewer ends, and fails. It also records when all the keys were last counted, and no history before that is needed.
A whole restore compacts only up to there. So one that is interrupted while it starts its leases still writes their keys again, unless that later history has gone too.

A confined key gets no grave, which would name it in other sites. Nor does any before `finalize`. Without the history those are left out, and a second restore brings them back.

**What is left.** A lease that is too large for one transaction loses keys before its header, so once it is sealed every deletion counts as its own.
A key that a client creates and deletes while the restore's is absent leaves no trace but the history. So it is written if that has gone, as it is if the restore had yet to reach it.
A model testing the graves showed that, where the restore used to fail. The tests of it, and of confined keys, are marked in `test/backup/forgotten_test.go`.

**Tests.** `TestARestoreUndoesNoDeletionOfAKeyWhoseLeaseEnds` and `TestADeletionThatARestoreHasSeenIsKeptWithoutTheHistory`, in `test/backup`, and `ttl.TestAClientsDeletionIsToldFromALeasesEnd`.
Also `TestARestoreBringsBackNoValueThatAClientReplaced`, `TestARestoreUndoesNoDeletionWhoseHistoryHasGone`, `TestARestoreThatLeavesKeysOutEndsAndSaysSo` and `TestTheHistoryThatARestoreHidesCostsItNoKey`.
And `TestARestoreUndoesNoDeletionOfAKeyThatWasMadeAnew`, `TestAKeyThatAClientCreatesAndDeletesIsNotWrittenAgain`, `TestARestoreResumesWithAllItsKeysAfterItsHistoryHasGone` and `TestTheEndOfAKeysFirstLeaseExcusesNoLaterDeletion`.
