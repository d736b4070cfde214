# Data beyond memory

**Summary.** With 6.6 times as much data as memory, one node's mean for the day's mix rose by 0.6 and 1.7 ms, from 2.7. The loop still read the disk for some entries, which now get
a job. The indexes of imported tables would not have fitted in the cache at 100 GB, and now do. **Five regions with ten times their memory were not run.**

## Measured

One node and its clients shared four cores of a busy machine. It had `--cache-mib 128` and 5.9 GB: 2.5 million shipments and accounts, and 60,000 documents. It was given 5,700 operations a second of the
day's mix, about five times the share of one node in 100, for 25 s. A memory cgroup of 850 MiB then left it 200 MB of page cache. This was before the changes below.

| | mean, ms | p99 | gets | puts | read from the disk |
| --- | --- | --- | --- | --- | --- |
| all in memory | 2.66 | 15 | 1.78 | 6.83 | 1 MB |
| 850 MiB, just after the limit was set | 4.33 | 41 | 3.19 | 9.69 | 914 MB |
| 850 MiB, five minutes later | 3.23 | 15 | 2.25 | 7.67 | 866 MB |

Nothing failed. That is 1.63 and 1.22 times. Across five regions the day's mean is 9 ms or more, most of it distance, so the same delays would be at most 1.19 times; that is arithmetic, and no run.
The disk was virtual, and its host may have cached it. The process alone took 670 MB, so a ratio of ten needed more disk than there was.

In a profile of the last run the loop made no reads. Cold gets took 45% of the CPU, and indexes and filters 3%.

## What the loop read

| it read the disk for | now |
| --- | --- |
| an entry whose prefetch was 250 ms late | The entry gets a job of its own. |
| a comparison of a value that was not cached | Likewise. So a compare-and-swap of a value over 4 KiB always costs a hand-over. |
| any key past the 16,384th that waited for a prefetch | The bound is 131,072. |

Merely waiting longer lost on paper: one group that is catching up would hold up every other's entries behind its keys.

It can still wait for the disk: for a key that is evicted between its prefetch and its entry; for a range that is deleted or briefly compared; for `ignore_value`, and a value that a nested transaction compares;
for the other keys of an urgent read; and while Pebble stalls writes.

## Indexes and filters

Scaled from 20,000 rows of 1 kB to 100 GB, beside the 896 MiB of blocks that a 16 GB machine caches:

| tables | MiB |
| --- | --- |
| written, with values in blob files | 164 |
| imported from a snapshot, with values in 8 KiB blocks | 1,085 |
| **imported, with 32 KiB blocks** | 366 |

A node that has just been rebuilt has only imported tables. A cold get there now reads one block of 32 KiB; what that costs was not measured.
