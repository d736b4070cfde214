# Giving space back, and erasing barred data

**Summary.** A quiet node compacts what it has collected, and then replaces its log's files. A node whose site is barred from some keys
rewrites, one table at a time, every file that could share their bytes. That took 19 s for 1 GB, and 190 MiB of extra room.

## The problem

300 MB were written, deleted and compacted away, and the store kept its size. Values from before a `--sites` policy were in the barred
sites' logs 13 minutes later. The cause is the same: Pebble and the log both tidy up only as writes arrive, and the log reuses its files.

## Space

`Collect` notes each span of which it drops over a sixteenth. Every 10 s the node compacts those, if it would take over five minutes to write as much.
Compacting after every sweep was not tried: a busy store would pay for what Pebble does anyway.
With three quarters of 286 MiB deleted key by key, 100 MiB were left 8 s later. With all deleted, the whole directory, log included, fell below a quarter within 42 s of the start.

A sweep that compacted by itself, as the first after a restart does, used to leave no note. So a node that was killed just after a delete kept its log: 269 MB in [the ninth audit](ninth-audit.md).
It now notes the bytes, with no span to compact again. It does not on a full disk, where the log needs the files that it reuses.

The notes were at first only in memory, and [a restart lost them](bug-room-after-a-restart.md).

## Erasure

It is driven by the policies, and not by the removal of a replica. The store records which keys are known to be gone, and the node erases those that are barred,
in none of its replicas, and not recorded. So a crash half-way, a replica that had already moved to a neighbour, and a directory from an older release need no code of their own.

Compacting the span is not enough: with only that, `mvcc.TestErasedKeysAreInNoFileAndTheirNeighboursAreWhole` finds values in a blob file that they share with other keys.
Nor can the span's tables say which files those are, since collected versions are referred to by none. So all shared files are replaced.

One run each: 980 MiB of 1 KB values, with up to 1 MB/s of new writes all over the keys, resting for half of the time.

| how a table is rewritten | time | written | peak size |
| --- | --- | --- | --- |
| compact its range, while every compaction copies values | 51 s | 4,453 MiB | 2,001 MiB |
| only the compaction that reads that table copies | 50 s | 4,397 MiB | 1,973 MiB |
| **merge the levels above without values, cut new tables at its ends, then copy** | 19 s | 1,198 MiB | 1,170 MiB |

The second rested on a wrong guess, that unrelated compactions did the copying. In fact a sparse table of new writes spans the store, and drew all of the last level into one compaction.

Pebble's own rewriting of blob files, with a garbage target of zero, would skip files that have no garbage. It was not built: it takes the emptiest file first and has the lowest priority,
so under overwrites a file with one barred value might never have its turn, and nothing says when it is done.

**Cost.** Each new bar rewrites the values of 256 bytes or more on every node of the barred sites, even if the prefix is empty. Clients' latency meanwhile was not measured; the slowest ten puts into the store took 0.2 ms.
A full disk, or a snapshot that was already being sent, delays it. Files are deleted, and not overwritten.
