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

## A node of 23.5 GB

A lone node held 470,000 shipments and as many documents, in a memory cgroup of 4.7 GB with `--memory-mib 2240`, on the real disk. It was given a twentieth of the cluster's day and night, which is 5,000 and 2,700 operations a second.
The node that fits had a fiftieth of the rows. They took turns, and the large one's files were dropped from the page cache before each run. Other work shared the disk. Means in ms:

| | the first 10 s | day | night | restart after a kill, with nothing cached, s |
| --- | --- | --- | --- | --- |
| 23.5 GB | 8.64, 5.13 | 0.32, 0.33 | 0.93, 0.92 | 1.4, 1.4 |
| the same, after 90 s | | 0.29 | 0.89 | 2.0 |
| 0.5 GB | 0.22, 0.24 | 3.27, 0.70 | 1.09, 0.89 | |

The small node's days each had a stall of 0.2 to 0.7 s, which we put down to the disk's other users. Against its undisturbed first 10 s, the large node's day is 1.4 times as slow after 10 s and 1.26 after 90, which is 0.06 ms. Its night is no slower.

That shows less than was asked. The shipments fit in the cache, as a node's share of them would, so only documents miss for good. In two minutes the cgroup reached 2.6 GB, and never had to evict. An hour of night was not run.
All three cold starts had requests of 0.3 to 0.5 s before their caches were warm, which were not traced.

The load itself went at 340 MB/s, for about 6 s of CPU a GB.

## A node of 40 GB

**Its night was as quick as a small node's, but its day and its restart after a night missed their aims,** of 1.25 times the mean and 5 s.

A lone node held 800,000 shipments and as many documents, in a memory cgroup of 8 GB with `--memory-mib 3800`. It took 41.2 to 42.2 GB of disk. The node that fits had the same rows but a hundredth of the documents, and no cgroup.
Both had the traffic of the section above, and shared four cores with their generators. Other work shared the cores and the disk. No request failed. Means in ms:

| | 40 GB | 1.2 GB | ratio |
| --- | --- | --- | --- |
| the day's first 90 s after a start, side by side; only the large node's files were uncached | 0.523 | 0.387 | 1.35 |
| three more days of 30 s, in turn | 0.371, 0.367, 1.074 | 0.315, 0.261, 0.387 | 1.18, 1.41, 2.78 |
| a night of 625 s, side by side | 0.940 | 0.937 | 1.00 |
| one of 390 s, after loading again | 1.104 | 1.065 | 1.04 |

The last day had a request of 415 ms, which was not traced. Side by side, the large node's use of the disk slows the small one too, which flatters the ratio. The night uses no documents, so what it reads fits in memory.

After a kill, with nothing cached, the large node was ready in 2.9 and 1.0 s following a load, and in **5.6 and 5.9 s** following the night.

**An hour of night was not run.** The first was to last 46 minutes, and was stopped when the two nodes together reached the 46 GB of disk that we had for them.
