# How versions are stored

**Summary.** Every put needs its key's previous header, on the node's one event loop, and values run from 64 bytes to 49
KB. We compared layouts for multi-version data in Pebble: the header in the value or in the key, several thresholds for
keeping values in separate blob files, and two caches. We chose the header in the key, blob files from 256 bytes, and a
cache without pointers. That took 27.6 µs of CPU an operation against 38.6 with no blob files, and wrote 1.12 bytes for
each byte put against 3.98. Later sections cover range deletions, garbage collection and snapshots.

## The problem

Each put is applied on the node's one event loop, and first needs the key's previous header (its
creation revision and version), though not its value. Values run from 64 bytes to 49 KB. Many nodes may
share a machine, so both the loop's time and the total CPU count.

`BenchmarkMixed` is one such node: each second 20,000 puts (each after a `Head`) and 10,000 checked
reads, over 400,000 keys with mild skew; four fifths of them 1 KB, one in 500 49 KB, the rest 64 bytes;
all incompressible; with flushes, compaction and collection running, and 256 MB of cache. Runs took
30 s on a 32-core machine that was busy with other work (load average 7 to 23). The same build gave
24 to 30 µs of CPU at different times, so trust only large differences, and rows run side by side.

## Layout, value separation and cache

| Header | Blob files from | Cache of keys | CPU, µs an operation | Loop, µs | Bytes written for each put |
| --- | --- | --- | --- | --- | --- |
| in the value | 2 KB | Go maps | 47.7 | 25.3 | |
| in the value; large values in a second row | 256 B | Go maps | 38.4 | 22.6 | |
| *side by side:* | | | | | |
| in the key | never | rings | 38.6 | 19.4 | 3.98 |
| in the key | 2 KB | rings | 36.3 | 19.5 | 3.25 |
| **in the key** | **256 B** | **rings** | **27.6** | **18.5** | **1.12** |
| *side by side:* | | | | | |
| in the key | 256 B | none; all memory to Pebble | 31.7 | 23.4 | |
| in the key | 256 B | rings | 25.0 | 16.6 | |

The first two rows are the commit "Benchmark the store with each version's header in its value". It
gave a large value a second row, so that `Head` need not fetch it.

**Our wrong guess was that value separation is for large values.** It pays most at 1 KB. With the values
gone the tree is tiny, so compaction has little to rewrite. But then nearly every put needed two rows.
Moving the header into the Pebble key's suffix made it one again, and `Head`, `Changed` and `Collect`
now never touch a value. It relies on a repeated write having the same header, which replay guarantees.
Over 150 s, once blob files were being rewritten, the figures rose to 34 µs and 1.44 bytes, and the
process peaked at 1.0 GB. No run stalled a write. The slowest single call took 5 to 84 ms, depending on
the run; we did not separate the store's share of that from the scheduler's.

The cache holds each key's newest header, and separately the values that have been read. It is filled
only by reading Pebble, never by a put: during replay Pebble may already hold something later. The first
version, two generations of Go maps, hit 39% of the time at the 2 KB threshold; values and headers
shared its memory. Two rings without pointers hit 77%. We changed the layout and the cache together, so their
shares of the gain are not known.

In the profile, a put is now mostly the memtable's skiplist (about 5 µs). More than half of the loop's
time goes to reads that miss the cache, at roughly 45 µs each. Opening iterators is about a tenth of
that, so we did not build iterator reuse.

Tried, with no gain worth having: blocks of 2 or 4 KB (28.7 and 28.1 µs, against 26.8 at 8 KB); no
compression (25.0 against 25.0: it costs nothing on noise, so it stays on for real data); compacting L0 at
2 or 12 sublevels (25.1 and 22.6, against 23.9 at 4); 256 KB write buffers (29.2 against 30.5); twice the
cache (26.6 against 27.6). A 16 MB memtable was worse than 64 MB (35.0 against 26.8).

## Deleting a span

*The range keys described here proved quadratic for a queue, and [were replaced](range-deletes.md).*

`Delete` gives up to 64 keys tombstones of their own. Beyond that it records the span and revision, as a
Pebble range key in a table that no read visits, and in an immutable tree in memory that every read
consults. Pebble does the splitting that clearing or importing part of a span needs.

Five million 16-byte values, a 64 MB cache (`BenchmarkMillionsOfKeys`):

| Step | At first | Now | Peak memory now |
| --- | --- | --- | --- |
| scan | 1.1 s | 1.0 s | 269 MB |
| `Changed`, with no change | | 0.3 ms | 269 MB |
| export and install | 5.9 s | 5.1 s | 309 MB |
| `Delete` | 0.7 ms | 0.4 ms | 309 MB |
| 10,000 reads of other keys, before and after | 48, 45 ms | 46, 46 ms | 309 MB |
| scan the deleted keys | **2.7 s** | 0.2 ms | 309 MB |
| `Collect` | 4.0 s | 11.8 s | 445 MB |
| scan the collected keys | **2.9 s** | 0.4 ms | 445 MB |

We had thought a constant-time `Delete` was the whole job; the two scans show that it only moved the cost.
Now Pebble notes the range of revisions in each block, and a scan skips blocks that lie wholly below a
deletion. `Changed` uses the same notes. And a large `Collect` compacts its span before it drops the
deletion. That must be asked for twice: the first time, Pebble left five million tombstones one level
above their rows. Keys deleted one at a time are still stepped over one at a time until collected.

A scan of 100 keys with 5,000 versions each takes 0.5 ms: it seeks past them.

## Steady state

`BenchmarkSteadyState`: 1.28 GB of 49 KB records, ten times the cache, with 1,000 overwrites and 1,000
reads a second, and about 0.5 GB of history not yet collected.

| Put so far, GB | 0.7 | 1.4 | 2.8 | 4.2 | 5.6 | 7.0 | 8.4 | 11.9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Disk, blob files rewritten after 60 s | 1.9 | 2.6 | 3.0 | 3.3 | 3.3 | 3.9 | 4.2 | 3.5 |
| Disk, after 15 s (chosen) | 1.9 | 2.6 | 2.5 | 2.5 | 2.6 | 2.6 | 2.6 | 2.6 |

The shorter wait costs a tenth more CPU (308 against 280 µs an operation), and holds garbage at its target
of 30%. Compaction debt stayed near or under 200 MB, memory under 720 MB, and no write stalled. Each byte
put was written 1.48 times, by the kernel's count. Pebble's own counters misled us twice: they count a
flushed blob file both as flushed and as compacted, and do not count its rewriting at all.

## Installing a snapshot

A small one is a single batch. A large one is ingested as tables. Reading Pebble's ingestion showed a trap
for a store without Pebble's log: tables that overlap no memtable become durable *before* earlier writes,
and hold later ones up while the manifest is synced. So `Install` flushes, then writes a row that its
tables also contain, which queues them behind the memtable. A test cuts the power before every write to
the file system during an install. While installing 262 MB/s beside 20,000 puts a second, the loop's
slowest call took 6 ms (20 ms on a busier machine). Each install empties the cache of keys, which is simple
and costs speed while a node is being rebuilt.

### Its values stayed in the tree

A profile of the night had compaction at an eighth of all the CPU in use, writing values, which it should never touch. A
snapshot's tables hold their values themselves. Pebble separates those only if no input of a compaction is separated already,
and after the first flush one always is. Nearly every copy has been moved at some time, so the layout chosen above was hardly ever
the one in use. The benchmarks had missed it, since they load their rows by puts.

Pebble 2.1 cannot ingest blob files, and a manual compaction does not rewrite the last level. So the first compaction that reads an
ingested table is told to separate everything (`separation.go`). `BenchmarkMovedCopy`, both builds at once:

| | bytes written for each put, over 30 s | CPU, µs a put |
| --- | --- | --- |
| before | 2.01 | 40.3 |
| after, the one rewrite included | 1.42 | 37.2 |

In a lab at night, compaction fell from 9% of the machine to 2%, at a quarter less load. The rewrite still comes when writes
begin, which is the worst moment.

## Testing

`TestAgainstModel` runs every operation in random order, with crashes and replay, against a plain model. Of
eight bugs planted in the store and the log, one survived: a cache that let a replayed put replace a later
one. The test had looked only after the replay ended, when the cache was right again. It now looks midway.
