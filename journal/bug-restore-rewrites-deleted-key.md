# A restore wrote a deleted key again if its lease ended

**Superseded:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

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
| Have the nodes read the history as it is made | That sends all that the restore writes through one more node. It is done only for keys with graves: see below. |
| **Have a lease's end leave a grave for each restored key** | `ttl/graves.go`. A key with a grave was there, untouched, until its lease ended. |

A restore marks the index rows that it writes, and a client's put with the lease unmarks them. So only the end of a lease with marked rows asks whether a restore is unfinished, which takes one more read.
Earlier releases ignore the mark and the graves, so they need no cluster version. The nodes delete the graves once no restore is left.

The claim records that keys may have been left out. A run that then counts fewer ends, and fails. It also records when all the keys were last counted, and no history before that is needed.
A whole restore compacts only up to there. So one that is interrupted while it starts its leases still writes their keys again, unless that later history has gone too.

A confined key gets no grave, which would name it in other sites. Nor does any before `finalize`. Without the history those are left out, and a second restore brings them back.

**A key that came and went after its grave.** A model testing the graves found that they had turned a failure into a wrong result. A client created and deleted a key while the restore's was absent.
That leaves no trace but the history. Once that had gone, the restore wrote the key, and exited with 0.

| option | |
| --- | --- |
| Take the graves out again | Every restore that resumes late would then fail without its leased keys. Not built. |
| Have each put delete its key's grave | Every put would need the leases' group. Not built. |
| **Count a grave only if all the history since it has been read** | `ttl.TendGraves`, and `spec/rewrite.pml`. |

One node reads that history every 5 s, and so does a node that is about to run a client's `Compact`. It deletes the graves of keys that have been deleted again, and records how far it has read, in a row that earlier releases ignore.
The restore reads the rest. No right answer depends on the tending: if history goes unread, the keys are left out, and the restore fails.

In a store that has had leases, that costs one read every 5 s, and one before each `Compact`, which waits for it for up to 3 s. With 3,000 graves in two groups, on three nodes 10 ms apart, a put and a `Compact` took 94 to 184 ms in three runs.

**What is left.** A lease that is too large for one transaction loses keys before its header, so once it is sealed every deletion counts as its own.
A key that a client creates and deletes before the restore has first reached it is written, as if that had been before the restore.

Confined keys are still left out without the history, and the restore then fails. The test of that is marked in `test/backup/forgotten_test.go`. Neither of these was built:

- A grave named by a hash of the key would let a barred site test guesses of the name.
- One named by the key's `create_revision` would not. But keys can share that, and no later deletion could be matched with it.

**Tests.** `TestARestoreUndoesNoDeletionOfAKeyWhoseLeaseEnds` and `TestADeletionThatARestoreHasSeenIsKeptWithoutTheHistory`, in `test/backup`, and `ttl.TestAClientsDeletionIsToldFromALeasesEnd`.
Also `TestARestoreBringsBackNoValueThatAClientReplaced`, `TestARestoreUndoesNoDeletionWhoseHistoryHasGone`, `TestARestoreThatLeavesKeysOutEndsAndSaysSo` and `TestTheHistoryThatARestoreHidesCostsItNoKey`.
And `TestARestoreUndoesNoDeletionOfAKeyThatWasMadeAnew`, `TestAKeyThatAClientCreatesAndDeletesIsNotWrittenAgain`, `TestARestoreResumesWithAllItsKeysAfterItsHistoryHasGone` and `TestTheEndOfAKeysFirstLeaseExcusesNoLaterDeletion`.
For tending, `TestAKeyThatAClientCreatesAndDeletesStaysAwayWithoutTheHistory`, which failed before, `TestARestoreResumesWithAllItsKeysBeyondTheRetention`, and those in `ttl/graves_test.go`.
