# Bounding garbage

**Summary.** Blob files could be 30% garbage and borrowed segments half, whatever had left it. A store now tolerates 3%, and as much again as it has overwritten in the last half hour. A node with 23.5 GB took 1.04 bytes of disk for each.
**A store that is all being overwritten still takes more than 1.15,** on purpose. **So did most of 40 machines,** before the last change below.

## The problem

After five groups of sixteen had left a store, it stayed at 1.42 times its data for good. Each flush writes the values of every busy group to one blob file, so a move leaves holes in nearly all of them. [A hundred nodes](real-size.md) ended at 1.3 to 1.6.

## Options

| option | outcome |
| --- | --- |
| A flat 3% | Lost on paper. Where all keys are overwritten alike, each byte freed would cost about 15 copied. |
| 30% of the groups that are being overwritten, and 3% of the rest | Lost on paper. Documents are overwritten too, though slowly, so nearly every group would count. |
| A blob file for each group | Not built. A night's flush would make dozens of files, and later splits would mix them again. |
| **3%, and what has lately been overwritten** | Built. It needs nothing from the groups. |

To wait pays only if more of a file's values will die meanwhile. That is so under overwrites, and not after a move or a deletion. So a sweep counts the values that it drops from under newer ones, and the count fades in half an hour.
The old shares remain as upper bounds.

There are floors, since copying competes with the log for the disk. Blob files may have 1 GiB of garbage, or a 128th of a smaller disk. Segments may have a quarter of their budget. A node of the benchmark holds about 1 GB, so its limits are the old ones. That is arithmetic: the night's bytes were not measured with this change alone.

Two more changes were needed. Pebble looks for a file to rewrite only when it has finished other work, so an idle store now flushes to prompt it. And rewrites were paced at 16 MB/s, which would take ten minutes for a node of 16 GB. They now go up to seven times as fast, by the excess.

## Measured

One run each, in MB unless a row says otherwise.

| store | data and history | on disk | of which segments |
| --- | --- | --- | --- |
| A lone node, as a load ended. A sixth of it had been written twice. | about 27,400 | 28,943 | 5,286 |
| The same, 30 s after that history had expired | 23,500 | 24,467 | 1,547 |
| A node with a quota of 32 GiB, after a load, in MiB | 4,300 | 5,069 | 2,341 |
| The same, 50 s after a new node had taken 1,980 of them | 2,320 | 2,950 | 0 |

The last two are mostly the log's 330 MiB and the floor of 256, which do not grow with the data. The old rule was not run beside these. In `TestTheValuesOfAGroupThatHasLeftAreRemoved` it leaves 1.25.

## Forty machines filled two disks

A rehearsal with 16 GB on each of 40 machines ended its load at 1.1 to 1.5 times the data, with 1.33 the median. During a repair two nodes ran out of room and stopped, one of them using its reserve of 2 GiB in 6 s. Both started again unaided.
Their file systems were ten times as large as what could be had of them, so the segments' budget and the floors were far too large.

No paced copying is that fast. But the first compaction of an ingested table was made to copy every value that its other tables referred to, and their old files stay until they are rewritten. It now does so only if those lie in at most eight files, and never on a full disk.
Otherwise the snapshot's values stay in tables, where each later compaction copies them.

**That cause is inferred.** `TestASnapshotHasItsNeighboursValuesCopiedOnlyIfThatIsCheap` shows the copying. A drain of 1.5 GB onto a node with as much peaked at 3,513 MiB before and 3,309 after, which is too small to show it. The rehearsal was not repeated.

A lone node with 2.3 GiB of borrowed segments was also loaded until its ext4 disk refused puts. Copying them took 600 MiB of the reserve, and then gave that back. With the rest of the disk filled and the node killed, it started again and served reads. That was by hand, and is no test.

## What is left

- A restart forgets the count, so a store that was being overwritten then copies its way down to 3% once.
- With more than about 5% of its data overwritten in each half hour, a store can pass 1.15. Harbourline's night overwrites about 4%.
- The floors go by the size of the file system, or by `--max-disk-mib`. Set that where most of the disk belongs to others.
