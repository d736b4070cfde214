# Backups that the nodes write and ingest

**Superseded in part:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Summary.** A backup passed through one client, and every batch of a restore through one group, so more nodes made neither faster. Now the
command only gives out tasks, and each node writes, checks or ingests pieces of 16 MiB. The tasks are made of ordinary reads, feeds and
transactions. With three nodes on three cores a backup is about twice as fast, and a restore only 1.2 times, since those cores were already full.
**The aim of a restore half as fast as a backup was missed:** it is a sixth to a third. No run had more cores, so the scaling is unmeasured.

## The problem

On 20 cores, 376ec710 backed up at 214 MB/s and restored at 41; on 8 it restored at 27, which is 21 hours for 2 TB. The restore did not split first,
and each batch compared one guard key, which made it a transaction across groups. It needed an empty cluster, and could not resume.

## Options

| for | option | |
| --- | --- | --- |
| export | Copy each replica's tables | Needs its own rules for locks, splits, merges and moves. Not built. |
| | **Read at the revision, on a node that has a voter** | Any node gives the same answer, so a task that fails goes to another. |
| ingest | Log a reference to a file, which each replica ingests as a table | Skips the log, the memtable and the cache: probably the only way to the aim. But applying an entry would depend on an outside store, and feeds, checksums and permits would each need a case. Not built. |
| | **Conditional batches at the leader** | Watchers, history, leases and admission control need nothing new. Each byte costs what a load's does. |
| increments | Merge a range's files, and write each key once | A hot range's task has no bound on its time. Not built. |
| | **Replay in rounds** | Every task is one piece. A key is written once for each piece that changes it, and watchers see those steps. |
| credentials | Each node's own | Any operator could then use them. |
| | The caller's, sent with each task | Built first. Without TLS the secret key crossed the network in clear. |
| | **URLs that the caller presigns for each task** | A node can use only those files, for 30 minutes. Nothing is stored. A node writes only beside a file that the caller has made, which also finds a directory that is not shared. |

The S3 library is minio-go. Given static credentials and a region, it looks nothing up.

## What kept a restore right

These rules, and the replay in rounds, were not enough. [Others](restore-protocol.md) have replaced them.

- Each page has a guard key beside it, so its batches stay in one group. Each attempt puts the guard anew, which fences a node that was only paused.
- Guards are raised only while the restore's claim has its present value. The claim records the rounds that are done, and a second run takes it over.
- Each change carries a fingerprint of the value that it replaced. A key that has neither that nor the new value is a client's, and ends the restore.
  A count at the end finds keys that clients added. A client's deletion cannot be told from a key not yet written, if its page is tried again.
  That stays: the result is the backup's keys, as if the deletion had come first. To tell would take one more visible key for each batch.

The rule has no Spin model. `test/backup` tries late writes, interruptions, clients' writes and lost nodes on real processes, and catches three planted bugs, `restore-*-unfenced`.

## History for the next backup

At first each backup left a GC pin for 2.5 hours, so that hourly ones could miss a turn. By calculation, the main workload's night then keeps 450 GB in each site in place of 15,
even if no incremental backup follows. A voter's snapshot carries 30 times the history, and writes that need the voter wait for it: for a group that takes 1 MB/s, 9 GB, or 72 s
at 1 Gbit/s in place of 2.4. A bound on each group's history would fail every incremental backup of a cluster with one hot group. So the pin is left only with `--keep-history`,
which an incremental backup inherits. Those who give it still pay that price. Comparing with the last backup's files would need no history, but would cover no moment between; it is not built.

The pin gives way to a full
disk and to a `Compact`. At first 16 such pins would have refused every further backup; now the oldest gives way. While one stands, voters' snapshots are larger, and learners' gaps do not expire.

## What a second reading found

- **No incremental backup after a large deletion.** A feed ends, as if compacted, at a revision with over 38 MiB of events and previous values. The backup asked for a full one, so
  the writes between the last backup and a mistaken deletion could not be saved. Such a revision is now found by comparing the keys before and after it, 16 MiB at a time.
- **A piece with over 52,000 ended leases could not be restored.** The admin API's decoder had its own limit of 1 MiB.
- **A moment between two backups lost its protection.** A key written after its prefix was confined went to a barred site, and Auth that only the later backup had stayed off.
- **A time before a jump of the clock** would have restored the writes up to the jump. It is refused, with the two revisions that it may mean.
- **Replayed keys had versions above 1.** Each is now deleted and put in one transaction.

Sound as they were: times 50 ms from a write; an incremental backup after a recovery that lost writes, which is refused; and files between version 10 and 11, both ways, before and after `finalize`.

## Measured

Three nodes of one site and the command, all on **three cores** of a busy machine, with three copies. One run each. A restore includes its check, placing and count.

| MB/s | backup: 5bc627cc, to a file | to a directory | restore: 5bc627cc, from a file | from a directory | while it writes |
| --- | --- | --- | --- | --- | --- |
| 404 MB of 1 kB | 65 | 165 | 23 | 28 | 44 |
| 784 MB of 49 kB | 113 | 211 | 43 | 52 | 66 |

With five regions on those cores, 152 MB took 3.2 s to save, and 9.5 s to restore as a prefix while one site was down. Another client's 50 puts a second took at most
35 ms before, 55 during the backup and 671 during the restore.

**Roofline.** A backup reads, hashes and writes a byte once. A restore has each of its copies received, logged, put in a memtable and flushed. So on shared
cores or disks it cannot pass a third of a backup's rate with three copies, or a fifth with five, unless a copy costs less than an export. While it writes, a core takes a copy at 44 to 66 MB/s,
and exports at 55 to 70. Between regions the links bound it too: each site must receive 80% of the data, which for 2 TB at 1 Gbit/s is 3.6 hours.

A node's profile with 1 kB rows: the core full, the loop 51%, applying 19%, the log 9%, compaction 6%, reading and hashing the piece 6%, and the lookups of the
per-key conditions 4%. So little is left in this package, and the next step is the ingestion of tables. One condition on a batch's range would save those lookups,
but such writes are admitted one at a time in a group.

On four cores, with files in memory and [cheaper batches](bulk-loads.md#a-second-attempt), 404 MB of 1 kB rows took 8.3 and 9.4 s to restore, and 1.0 and 1.1 s to back up: **an eighth.** 74f1ac49 took 8.9 and 9.1 s,
so nothing was gained. Every row was read back. The cores were idle for 1.3 s, while the restore waited out the old cluster's clock and placed groups. Filling the cache of values was 2.5% of the CPU,
and the rest is spent on each row and not on each batch. So larger batches were not tried.

**Not measured:** more than three cores, real machines, more than 1 GB, the rate of incremental backups, or of S3. A manifest for 2 TB would list 125,000 pieces.
