# Reads that miss the cache

**Summary.** A read that missed the cache went to disk on the node's one event loop, so 12,000 such reads a second
stopped the whole node. We could fetch the key and start again, take a storage snapshot, validate afterwards, or share
the queue for scans. Those lost on paper. Instead the loop pins the store with an open iterator, and a worker makes the
read. At that rate, with the files in the kernel's cache, the mean latency of the cached reads beside them fell from
over 800 ms to about 1 ms, and none failed.

## The problem

A read that missed the store's cache went to Pebble on the node's one loop. We had put that at 45 µs. On 7 GB it was 90 µs
from the kernel's cache and about 200 from the disk, so 3,000 such reads a second took up to 80% of the loop, and 12,000
stopped the node: reads of cached keys failed along with the rest.

## The design

The loop tries a small read on the cache alone (`mvcc.Warm`), which costs what it did before. On a miss it pins the store,
and a worker makes the whole read again (`host/coldreads.go`). What the worker found goes into the cache, unless the key has
been written or its span replaced meanwhile. The read is of the store as it was at the instant when the loop would have made
it, so nothing about leases or locks changes: scans already worked this way.

| option | why not |
| --- | --- |
| Fetch the key into the cache, and start the read again | A value over 4 KB is never cached, and a busy key might never be. |
| Pin with a snapshot, as scans do | Taking and closing one holds Pebble's main lock, and all waiting writes must be given to Pebble first. An open iterator pins as well, with neither. |
| Pin nothing, and check afterwards | It is right only if no collection, install or discarding came between, which is three more rules to keep. |
| Share the scans' queue | A read of one key would wait behind eight long scans. |

These lost on paper. Only the chosen one was built.

## Measured

`cold-reads.yaml` at `--time-scale 0.6`: one node with four threads and `--cache-mib 128`, holding 4 million rows of 1 KB and
60,000 documents. Beside the cold reads go 5,000 a second of keys that are always cached, and the waits are theirs.
For "disk", the store's files were dropped from the kernel's cache every 2 s. Two runs each, on a virtual machine of eight
cores whose p99 with nothing cold varied from 0.7 to 2.6 ms. The second run of "after" also has the change to open files, below.

| cold reads a second | from | | before | after |
| --- | --- | --- | --- | --- |
| 3,000 | memory | the loop is busy | 37%, 44% | 18%, 19% |
| | | p99, ms | 1.3, 4.0 | 3.6, 3.3 |
| 3,000 | disk | the loop is busy | 67%, 82% | 19%, 22% |
| | | p99, ms | 33.5, 27.0 | **2.1, 3.6** |
| 12,000 | memory | mean, ms | 842, 1,209 | **1.0, 0.9** |
| | | failed, of 204,000 | 12,396 and 19,204 | **none** |
| 12,000 | disk | median, ms | 10,000, 10,000 | 2.3, 1.9 |
| | | failed | 115,942 and 132,703 | 22,046 and 7,380 |

The price is a hand-over. The median cold read trailed the median cached one by 0.1 ms from memory and 0.2 from the disk, and
now does by 0.15 and 0.4. The node used about a tenth more CPU over the run from memory.
With only cached keys, the loop's time for a read did not change: 18 to 22 µs before and after.

The last case is more than the node could read from that disk. Past 1,024 waiting reads it refuses, and the door then holds
back ranges without knowing which are cached, so some of those fail too.

## A file for every 8 MB

Values lie in blob files of 8 MB, and Pebble keeps 1,000 files open unless told otherwise. So past 8 GB most cold reads would
open a file first, and a node of Harbourline has 100 GB. With 1,320 files and room for 100, which is that proportion, a cold
read took 127 and 137 µs of CPU, and with room for all 81 and 66. The store may now use half of the process's limit, up to 32,768.

## The simulation

Which keys were cached used to be chance, from a random hash, and now decides what a node does. So a small store has a fixed
hash. Its cache holds some sixty keys, so the simulation misses all the time, and each miss waits for its slow or stuck disk.

That found a mistake at once: `TestHotKeysHoldNobodyUp` had a late scan. A read of busy keys needs a moment in which they are
still, and the first version made every round of it longer. Such keys have just been written, so they are in memory anyway.
A read that is firsthand, or has waited for its keys, therefore stays on the loop (`serve.Urgent`). Over twelve seeds of
`BenchmarkContention/failing-400`, about 129,000 requests, none was late before, two with the first version, and none now. Counts so small
prove little; the median scan took 287, 298 and 288 ms.

Three minutes of `shapeshift chaos --seed 501` at 51c7d43 found no wrong answer. Two requests for shared keys were late around
faults, by 0.3 and 0.4 s, which is [the known gap](bounds.md).

## What is left on the loop

- Applying a write whose key the [prefetch](cpu.md#the-second-round) has not yet found, after [waiting 250 ms for it](scale.md#why-the-prefetch-missed),
  and a comparison of values. At 3,000 cold puts a second, from the disk, the loop was 25 to 35% busy, as it was from memory.
- The other keys of an urgent read, which may be cold.
