# Leaving values in the log

**Summary.** Under heavy writes a value is now written once. The store takes a hard link to the log's segment, and gives Pebble the value's place in it.
A shortened long night writes 49 GB where tuned Pebble wrote 77, and its last phase takes 153 ms where that took 829. At one node's real size it writes 37% fewer bytes for the same CPU, and takes 40% more room.
The night's targets are still missed: see [what is left](#what-is-left).

## The problem

Fifteen nodes share one disk in the benchmark, and [the night asked 600 MB/s of it](night-disk.md), of which 230 were values written for the second time. [Tuning](store-tuning.md) does not touch those.
[An earlier heap](value-once.md) was dropped for its untested collector, and a later prototype lost data by freeing a segment on a count. So the conditions were set beforehand: a model first, nothing freed
without a look at the rows, power cuts, planted early frees, and a win at one node's real size.

## The design

| question | choice | what was not chosen |
| --- | --- | --- |
| How does the store learn where a value is? | After each sync the log shows it the batch. It finds the puts by their field numbers, and remembers them by a secret hash, their CRC and length. The backlog looks each value up as it drains, and any miss is written as before. | Passing places along with entries would touch Raft, transactions and the saved states. A prepared value is put by a later entry. |
| Where is the place? | In Pebble's value, 20 bytes that do not fit the row's sum. | In the row's key, as [planned](row-checksums.md#the-format): a replay would then make a second row for one revision. |
| Whose is the file? | Both have a link. The store's folder is whole without the log's, and without hard links it just borrows nothing. | Moving it at retirement: the newest places would point into the log's folder. |
| What becomes of the values that live on? | They are copied to Pebble, after an hour at most. At rest a store has no segments, and its values are in order of key. | Copying them to new segments keeps a second collector under all data for good. A file system layer that makes blob files from the log's bytes saves no CPU, and turns one read into eight. Neither was built. |
| When? | While batches average over 8 KiB, on a disk of 32 GiB or more, up to a sixteenth of it or eight times the cache. | Always: a light log would lose its reused files and its padding, for bytes that nobody misses. |

Only rows with sums have places, so none is made before `finalize`.

**Freeing.** A count of collected bytes says only when to look. A pass over all rows tallies the closed segments. If some are worth emptying, a second pass copies their values, and a third counts again.
A segment goes if the last pass found no row in it, the store has flushed since, and every reader from before has ended. A copy is written under a lock that excludes whatever drops rows, and only if the row is still there.

## Measured

**The benchmark,** on 32 cores with one disk: `long-night.yaml` at its full rate, cut to 5, 45 and 40 s, with a retention of 20 s. The builds took turns. The host was starved in all but one run, and no answer was wrong.

| | tuned Pebble | values in the log |
| --- | --- | --- |
| written, with the load, GB | 75, 77, 85 | **57, 48, 49** |
| the phase "late", ms | 1,077, 526, 829 | **131, 153, 178** |
| the phase "night", ms | 1,083, 157, 350 | 315, 107, 456 |
| failed | 131,272, 30,423, 49,252 | 24,684, 0, 40,184 |
| node CPU, µs an operation | 341, 339, 354 | 340, 326, 329 |
| a node's peak memory, MiB | 1,937, 1,982, 2,010 | 1,724, 1,733, 1,725 |
| space at the end, GB | 26, 28, 29 | 29, 26, 28 |
| seconds that the processors waited for the host | 504, 100, 35 | 135, 208, 156 |

Two runs of each collapsed for about 10 s at dusk. In one run with values in the log the disk took only 360 MB/s for 20 s, and syncs took 100 ms.

**One node's real size:** 2 million rows of 1 KB and 58 minutes of night, played 30 times as fast into a log and a store in memory. The passes' rests were shortened to match. Other work shared the machine. These are the second halves, and reads that miss the store's caches.

| | tuned Pebble | values in the log |
| --- | --- | --- |
| a put: CPU, µs | 33.7, 33.0, 35.0 | 34.0, 32.9, 30.5 |
| its bytes | 2,977, 2,999, 2,802 | **1,855, 1,868, 1,862** |
| space, in multiples of the live rows | **2.8, 2.8, 3.4** | 4.0, 4.0, 4.0 |
| a get, µs | 84, 49, 65 | 50, 32, 29 |
| a scan of 10 | 225, 161, 189 | 131, 87, 69 |

The log alone takes 1,187 bytes. Every batch was offered here. A real node at that rate may have batches too small for that.

Keeping the segments two thirds full, and not half, took 3.5 times the live rows, but 2,269 bytes and 38 µs: the copies are rewritten again in Pebble. With passes that rested in real time, and so fell behind, the store reached its budget and wrote to Pebble, as it should.

## How it was checked

- `spec/places.pml` has eleven rules, and fails without each.
- `TestAgainstModelWithBorrowedSegments` mixes it with everything that a store does, and cuts the power amid passes. `TestBorrowedSegments` has it in whole clusters under the usual faults. They and three scripts catch eight planted bugs.
- A lone node on ext4 wrote 2.7 GB while its file system was shut down ten times with nothing flushed, five of them just after a segment went. Every key was right after each, and it served within 2 s. A build that freed a segment before the flush failed at the first cut.
- Five real nodes played a tenth of that night while two were killed and restarted in turn. No answer was wrong, and every row was read at the end.
- With borrowing forced on for every batch, four tests of erasing on real nodes pass. The test of a 96 MiB quota then fails, though the node does take writes again: forced so, its budget is 8 GiB. No such node borrows.

## Wrong guesses

- That the CPU would fall with the bytes. A store alone saves a third at the benchmark's size, but at the real size the passes and copies cost as much as was saved, and busy nodes spend what they save on more iterations.
- That many entries would be applied before their sync, and miss. A follower applies only what it has synced. About an eighth of the values that are stored are in Pebble, and those include the load's first and the snapshots'.
- The first version borrowed any segment, even one with no values. It now needs a batch that is half values.

## What is left

- The full long night was not run. At these rates it would write about 80 GB, against a target of 75 and a floor of 45. Calm stretches took 100 to 115 ms, against a target of 88.
- A snapshot's values were still written several times, which [has since been measured and mended](cost-of-moves.md).
- No test fills a disk that is large enough to have borrowed segments. It was [done once by hand](cost-of-moves.md#a-disk-that-fills).
- A pass reads every row, even in a store whose rows are mostly small or old. It takes at most a quarter of a core.
- A scan or a snapshot of values in segments that have left the page cache reads the disk once for each. That was not measured, nor was the sync of a growing file on a file system with a journal.
- `chaos` writes too little to have segments borrowed.
