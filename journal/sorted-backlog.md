# Cheaper inserts and compactions

**Summary.** At night Pebble took 16% of the nodes' CPU. Its dearest parts were finding each row's place in the memtable, and rewriting keys in compactions. Neither is about values.
The store now hands Pebble a thousand rows at a time, in key order. Compacting six flushes together was tried and undone. Writing a value only once would save less than those two together, so it is still not built.
It has since come to [list its values, in larger batches](full-loop.md#a-cheaper-write).

## Inserts

A batch of 64 KB is 56 rows. Each began on a cold core, and searched the skiplist from its top. `BenchmarkNight`, 300,000 operations, all five at once on five cores, one run:

| rows in a batch | sorted | inserting, s | flushing, s | µs of CPU an operation | the slowest call, ms |
| --- | --- | --- | --- | --- | --- |
| 64 | no | 3.00 | 1.36 | 25.5 | 3.7 |
| 512 | yes | 1.89 | 1.19 | 20.4 | 6.1 |
| 2,048 | no | 1.50 | 1.17 | 20.7 | 12.3 |
| 2,048 | yes | 1.31 | 0.83 | 20.2 | 10.8 |
| 8,192 | yes | 1.08 | 0.92 | 18.9 | 25.8 |

Size gives most of the gain. Sorting costs a copy, and helps the flush too. An earlier prototype had sorted batches save only 6%, but it wrote flat out, which presumably kept the skiplist in the cache.

**The cost** is that a scan, or a read of an uncached key, may first have to insert the batch itself. So it is 1,024 rows or 1 MB, which is about 3 ms of work. Where such reads are common they keep it small.

## Compactions

We had taken `L0CompactionThreshold: 4` for four sublevels. Pebble doubles the count, so it meant two. `BenchmarkNight`, 700,000 operations at twice its rate, one run of each:

| | compacting, s | flushing and writing files, s | inserting, s | all samples, s |
| --- | --- | --- | --- | --- |
| two sublevels | 2.01 | 3.09 | 4.12 | 16.4 |
| eight | 0.78 | 3.30 | 4.48 | 16.1 |
| two, with values of 32 bytes | 1.29 | 1.49 | 3.57 | 13.5 |

The totals of the first two differ by less than the noise. We chose six, since an uncached read must try each sublevel's filter and a scan must merge them all. That cost was not measured.
It is two again. We blamed six for [a slow night](full-rate.md#the-night-seems-bound-by-the-disk), but the night slows with two as well.
The two settings were never timed on one machine with the whole workload. Six is in b7160a1b.

## Not built

**[Writing a value once](value-once.md).** The last row is the most that it could save with 1 KB values: about 3 µs a version, which is 0.8 of the night's 20 cores. Inserts hardly gain. That does not pay for a collector of our own under acknowledged data.

**No compression.** It is 0.9% of a node's CPU on values that do not compress, and part of that is keys, which do.
