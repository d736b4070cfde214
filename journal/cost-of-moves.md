# What a move costs the disk, and why the night collapsed

**Summary.** [The night's collapse](night-with-few-logs.md) came from moving replicas. A byte of snapshot cost the disk nearly four, and dusk moved 3 to 4 GB, mostly to merge groups. That filled a disk of 550 MB/s,
and admission then refused a quarter of the writes while the moves went on. An import now writes its values once, to a segment of its own. On such a disk the night takes 72 to 96 ms and refuses nothing, where it took 1,634 ms and refused 470,000.
It holds down to 430 MB/s. At 340 it still refuses writes: see [what is left](#what-is-left).

Runs have 15 nodes on 32 cores and one disk. A "short" run is `harbourline.yaml` cut to 25, 30 and 55 s, with no morning. A limit on the disk is Linux's `blkio.throttle.write_bps_device`, on a cgroup that holds the whole lab, from dusk on.
There were two kinds of machine. The slower takes a fifth more CPU for an operation. "Withheld" is the seconds that its processors waited for their host. No answer was wrong.

## Finding it

The quicker machine's disk took 900 MB/s, and its whole day was 23.2 ms, with no collapse. But for the first 30 s of the night it wrote 700 to 900 MB/s, against 400 later, and the nodes' logs showed 3.7 GB of snapshots in that time.
With a limit of 550 the collapse came at once, just as it had been described: syncs of 110 ms, and a plateau of 2 to 4 s to the end of the night. The logs then got 210 MB/s of the 550.

A build that counted the bytes written to each kind of file gave this, for a short run on the slower machine with no limit:

| GB | before | after |
| --- | --- | --- |
| snapshots' tables | 8.1 | 0.4 |
| snapshots' segments | | 4.0 |
| **values copied by compactions** | **20.3** | **0** |
| keys written by compactions | 4.6 | 3.9 |
| flushes: values; keys | 2.5; 0.9 | 1.4; 0.9 |
| blob files rewritten for their garbage | 0 | 0 |
| the log, and the file system's own blocks (the remainder) | 26.5 | 27.9 |
| **the disk's counter** | **62.9** | **38.5** |

[The first compaction of an ingested table](versions.md#its-values-stayed-in-the-tree) was made to separate all that it read. That is mostly the neighbours' values, so it wrote 2.5 times the snapshot.
The second run happened to move less. Others with the change moved 5 to 8 GB, and wrote 40 to 43.

## What each change gains

Short runs with a limit of 550 MB/s, one each, in ms:

| | night | failed | snapshots at night, GB | machine | withheld |
| --- | --- | --- | --- | --- | --- |
| 5ead2c58 | 1,634 | 470,007 | 4.6 | quicker | |
| a patient window alone | 1,236 | 322,714 | 3.3 | slower | 161 |
| **segments for imports alone** | **96** | **0** | 3.4 | slower | 50 |
| those, and fewer early merges | 72 | 0 | 1.7 | quicker | |
| all three | 96 | 0 | 1.8 | slower | 98 |
| all three, at 430 MB/s | 104 | 0 | 1.8 | slower | 152 |

With no limit, the slower machine's night was 132 ms before and 128 after. In that second run one loop was full for the whole night, and the disk had room.

**Segments for imports** (`mvcc/spool.go`). The store already [reads values from segments](values-in-the-log.md), frees them and empties them within an hour, so an import only has to write one. It may use three quarters of that budget, and
beyond that its tables hold their values, as before. The one new rule is that its segment is closed only after Pebble has its rows, or a pass would find it empty. That is in `spec/places.pml`, and planted.
Tables with no large values no longer force a separation at all. Pebble 2.1.7 cannot ingest blob files, which would have been the other way.

**Fewer early merges.** Halves that were cut for load were merged again once alike, if the one that moved had up to 48 MiB of live rows. With its history that was up to 196 MB, in each of five sites. The limit is now 16 MiB with the history, until the boundary is ten minutes old.
That halves the night's snapshots. **A gain in latency is not shown by itself.**

**No moves that can wait, while history builds up.** A node under half busy evened out its bytes at night, with large idle replicas. Other replicas' history had made it look heavy, and one group of 169 MB moved in three sites within a minute.
For five minutes after writes become most of its work, a node now counts as busy (`rebalance/load.go`). It still sheds work, and still gives bytes away if its disk is cramped. So a gap in bytes may last five minutes longer.
These runs took turns on the slower machine, with 30, 40 and 80 s and no limit. Both builds had the other changes. The five minutes then began again with each change of the node's work, which no run this short can tell apart.

| | without | with |
| --- | --- | --- |
| night, ms | 107, 97, 160 | 111, **88**, **87** |
| failed | 0, 0, 3,548 | 0, 0, 0 |
| snapshots at night, GB | 1.2, 1.8, 2.5 | 0.3, 0.6, 0.6 |
| withheld | 41, 17, 65 | **463**, 39, 33 |

**A patient window.** Any sync of over 100 ms that seemed due to its bytes held writes to a mean of 450 ms. Now they must first have taken a second. In the simulation, disks that come to take 300 ms under load have nothing refused.
The price is a worse start to a true overload: in its first 12 s, accepted writes take 2.9 s where they took 2.2, and twice as many time out if the clients wait only 1.5 s.

**No pass for a move.** Each replica that came or went made a pass over all rows due, which took 2% of the nodes' CPU at night, by a profile. It now waits until heavy writes end. That was not timed by itself.

## A disk that fills

The first version ran two of forty disks out of room, in a rehearsal of a large load. Their file systems were ten times the size of what could be had, so one held 9.4 GB of imports' segments. Once nearly full, the store went on copying
those to Pebble, which is meant to free their garbage, and they had none. That cause is inferred from the files and the code, and the rehearsal was not run again.

- Imports make segments only while all segments are under a quarter of the free room, and none of over 448 MiB.
- A round copies at most a quarter of the free room, and the next waits until its originals have gone. A long view could keep them.
- A full disk leaves an import's segment alone unless a sixteenth of it is garbage.

A lone node filled a real ext4 of 33 GiB that had 3.7 free, with values of 256 KiB that stayed in the log's segments. It refused puts at its reserve of 2 GiB, and kept 1.5 GiB free while it emptied segments, by samples 4 s apart. After half of the keys
were deleted it took puts again in 24 s. After `kill -9` every other key was right. That is one run, and no test.

With borrowing forced on, the test of a 96 MiB quota still fails, because the node is left with 63 MiB where it expects 48. We take that for the garbage that segments may keep once the disk is no longer full. No node so small borrows.

## The roofline

| a steady night, on the quicker machine | MB/s |
| --- | --- |
| five copies of each value | 230 |
| the rest of the log: keys, IDs, prepares and resolves | 42 |
| keys flushed; compacted | 12; 20 to 55 |
| the block that each sync writes again, and its inode's: estimated from 9,000 syncs | 70 |
| **the disk's counter** | **400 to 450** |

The last item shrinks by itself as a disk slows, since syncs then grow. So a night needs about 330 MB/s with no moves, which is 1.4 times the floor. A sync is three or four requests, one of them a flush, and there are 30,000 a second.

**The log's way of syncing was left alone.** Six processes each synced 30 KB a thousand times, twice over, on a busy machine:

| | CPU, µs | time, µs |
| --- | --- | --- |
| a file that grows, as a borrowed segment does | 114, 129 | 614, 634 |
| after `fallocate` | 96, 116 | 516, 602 |
| with `O_DIRECT` too | 75, 94 | 1,242, 571 |
| over old bytes, which would have to be written first | 57, 75 | 323, 374 |

So the most to gain is half a core of 27, and 0.4 ms of a write. Filling files in advance would double the bytes to get it.

## Wrong guesses

- That the window alone made the plateau. Without its rule the disk was as full, and nearly as many were refused.
- That the donor's blob files, growing segments or discards were the cost. None of them shows in the ledger.

## What is left

- At 340 MB/s, a short night refused 268,000 writes, and 302,000 with segments for imports alone. That was before moves were put off, and the controller still does not look at the disk's queue.
- A whole day on the slower machine took 27.0 ms and wrote 91 GB, before the changes to merges and moves. Its night moved 9 GB, and took 100 to 180 ms until that ended, and 90 afterwards.
- `long-night.yaml` wrote 86 GB against a target of 75, with "late" at 115 ms on the slower machine. On the quicker, cut by 20 s, it wrote as much, and "late" took 80 to 90 ms against a target of 88.
