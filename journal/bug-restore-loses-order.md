# A restore gave a held lock to its waiters

**Superseded in part:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Fixed,** at first only for `create_revision`. Found by a model checking clients' records against the promises.

**How it showed.** A lock had a holder and two waiters during a backup. After the restore, all three were told that they held it.

**Cause.** A lock's queue is ordered by `create_revision`. A backup did not save that, and a restore creates keys in batches, so they tied.

**Fix.** Each record of a backup has its `create_revision`. The restore ranks those as it checks the backup. Each put then names its own: a base, plus that rank.
The base is above the old cluster's revisions, and is in the restore's note, so a run that resumes gives the same ones. No key is written until the cluster has passed them all.

| option | |
| --- | --- |
| Write the keys one at a time, in order | A round trip for each key. Even the leased keys of one prefix can number 50,000. Not built. |
| Keep the old `create_revision`, as etcd does | A restore promises only higher revisions, and a prefix of a cluster that was ahead would be created in the future. Not built. |
| **Ranks above a base** | Needs a new field in log entries, and so cluster version 12. |

**Cost.**

- About 8 bytes for each key in a backup. Earlier releases skip the field.
- The command holds up to 4 million revisions, and one for each leased key. Beyond that, keys with no lease that were created close together tie.
- A restored key has version 1, and a `create_revision` below its `mod_revision`. So `IsCreate` of etcd's Go client is false for a restore's events.
- The time was not measured.

**What is left.**

- `mod_revision` keeps no order. It is where a version lies in the store's history, so only a write for each key could set it. etcd's experimental `Queue` goes by it.
  A transaction's writes share one revision. So to keep the order takes a commit for each saved revision, one after another. That was tried: see below.
  To have each put name an earlier revision would change a history that reads and watches may already have seen. Only a whole restore, which hides its history, could do that. Full backups would also have to save the revision.
- Full backups of earlier releases do not have the order. Their incremental ones show it for the keys that they create, unless a later piece changes those. A cluster that has not been finalized cannot take it.
  In both cases a restore of leased keys says so on a `CHECK:` line.

**Writing in order of `mod_revision`.** A prototype saved that revision, sorted a page by it, and wrote each key in its own transaction. It restored one page of 2,000 keys, to three sites 10 ms apart, once each way:

| | time | neighbours tied or out of order |
| --- | --- | --- |
| batches, as now | 0.5 s | 1,065 |
| 16 transactions in flight | 2.8 s | 470 |
| one at a time | 28.0 s | 0 |

Only the last is right. At its rate a million keys would take 3.9 hours, and longer between real regions, while the store is out of use. More nodes would not help.
It would also have to sort the whole backup, and pass confined keys through one writer. It was not kept.

**A lock whose order is lost.** Ranking its keys by their leases' IDs was not enough. A waiter could come first, while the old holder kept its lease alive. And before `finalize` the keys tied, so all held it.

| option | |
| --- | --- |
| Leave the lock's keys out | The old holder would not know, and a newcomer would hold it too. Not built. |
| Have `Lock` refuse keys that tie | The `Mutex` of etcd's Go client would not. Not built. |
| **Write its keys in separate batches, under new leases** | `backup/queues.go`. Each member finds that its lease has ended. The keys keep newcomers out for one more time to live. |

A queue is two or more keys named `NAME/LEASE`, with the lease's ID in hex. Other keys that are named so lose their leases too, and so do all the other keys of those leases. A lease that is alive in the cluster is kept.

**Tests.** `TestRestoredKeysKeepTheOrderOfTheirCreation` and `TestOnlyRootMayNameACreateRevision`, in `test/backup`, `TestALockFromAnOldBackupGetsNoSecondHolder`, `TestWithoutAnOrderNoTwoKeysOfALockShareABatch`, `TestKeysKeepTheirOrderInBoundedMemory` and `TestTheKeysOfAnOldBackupTieOnlyWithinALease`. `TestRestoredKeysKeepTheOrderOfTheirLastWrites` is marked.
