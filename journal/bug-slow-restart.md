# A node that was killed at night took 7 to 11 s to open its store

**Fixed.** Found by a model running [fifteen machines at the night's rate](three-times-the-rate.md#hard-cases).

**How it showed.** A node that was away for 6 s was ready 13 s after its start, and most of that passed before it had spoken to anybody.

**The causes.**

- Every write needs its key's last version. A running node has those cached, or fetches them ahead on workers. A replay did neither: it searched the store for each, in the order of the log and on one core. That was three fifths of its time, and more with a cold disk.
- To have its heap at known addresses, a node allocates up to 4 GB once and frees it. Go clears all of a slice if any page of that has been used before. So 5 starts in 100 wrote 4 GB of zeros, which took 4 to 7 s here, where the hypervisor had to find the memory.

**The fix.** The node first looks up all the keys of the entries that it is to replay, in key order and on at least 16 goroutines (`mvcc/preload.go`). The heap is reserved by an allocation that Go does not clear. None of 100 starts then took over 0.8 GB.

**Tests.** `TestAReplayFindsItsKeysInTheCache`, `TestAPreloadCachesWhatAReadWouldFind` and `TestReservingTheHeapTouchesNoneOfIt`.

**Measured.** A lone node was given one node's share of the night for 104 s, and killed with 113 MB of log and 2 GB of store. Seconds until it had replayed that, on four cores of a busy machine, in three runs:

| | before | after |
| --- | --- | --- |
| its files in the page cache | 5.6, 9.8, 10.4 | 3.2, 3.2, 3.5 |
| none of them | 8.2, 8.8, 9.1 | 3.0, 3.1, 3.2 |

The two longest were of starts that cleared the heap. Much of what is left is the first touch of memory, which takes this hypervisor a second for each GB.

The whole night was run on 15 nodes and 32 quiet cores, alternately. After 35 s a node of Genoa was killed, and started 4 s later. Then five to seven nodes were restarted in turn, each once the last was ready.

| | before (c66b8847) | after |
| --- | --- | --- |
| the killed node's log, MB | 142, 122, 131 | 63, 64, 135 |
| it had opened its store after, s | 8.5, 4.0, 4.2 | 1.0, 1.8, 1.9 |
| it was ready after, s | 15.0, 7.0, 15.2 | 3.6, 4.1, 4.5 |
| the slowest request from its start on, s | 6.0, under 1.8, 3.8 | under 1.8 in all |
| a node that was restarted in turn was ready after, s | 1.8 to 4.9 | 1.4 to 6.6 |
| the cores waited for the host's, s in all | 145, 61, 4.6 | 8.5, 6.6, 3.2 |

Only the last pair had like logs and like hosts. Where the kill falls between two checkpoints is chance.

**A rolling restart.** With the fix, none of 21 restarts held a request for 1.8 s or failed one. Without it, one of 17 did, on the busiest host. Nothing is replayed after a graceful stop, so only the second cause can have mattered there, and we have not shown that it was what the fifteen machines met. These runs also had under 90 s of history.
Most of the bytes that were sent as snapshots meanwhile were for [evening out a site's writes](dealing-writes.md), and not for the restarted node. Some were [sent twice](bug-second-snapshot.md).

**Cost.** A start sorts the keys of its log, and has 16 reads of the disk under way at once.

**What is left.** Only half of the cache of versions is filled in this way, which is 600,000 short keys at `--cache-mib 512`. A key that was written again before the store's last flush is still searched for. The [node of 40 GB](beyond-memory.md#a-node-of-40-gb) has not been measured again.
