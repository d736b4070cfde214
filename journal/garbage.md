# Bounding garbage

**Summary.** Blob files could be 30% garbage and borrowed segments half, whatever had left it. A store now tolerates 3%, and as much again as it has overwritten in the last half hour. A node with 23.5 GB took 1.04 bytes of disk for each.
**A store that is all being overwritten still takes more than 1.15,** on purpose.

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

## What is left

- A restart forgets the count, so a store that was being overwritten then copies its way down to 3% once.
- With more than about 5% of its data overwritten in each half hour, a store can pass 1.15. Harbourline's night overwrites about 4%.
- A snapshot's values beyond the segments' budget, and a restore's, are ingested in tables. Their first compaction copies their neighbours' values too.
