# Writing a large value once

**Superseded:** the heap described here was never kept. [Values now stay in the log](values-in-the-log.md).

**Summary.** A large value is written to disk twice, once in the Raft log and once in the storage engine. We built the
alternative, a heap file that both point into, and measured the two. In steady state the heap halved the bytes written
for each byte stored, from about 2.5 to 1.25, and it saved up to a twelfth of the CPU. It is the better design for large
values, but it was left out. It puts a garbage collector of our own under acknowledged data, that collector was neither
tested nor scalable, and no gain was shown on the main benchmark.

A large value goes to the log, and again to Pebble's blob files. We had [estimated](large-values.md#bytes-written-for-each-byte-stored)
that the second write was not worth avoiding. Then we built it. **It is the better design for large values, and it is not in the
product, because it is not finished.** It is the commit "Write a large value once, in a heap that the log and the versions both
point into", of about 500 lines.

## The design

An entry of 16 KB or more goes into a **heap**, which is one file of 4 KB blocks. The log's record holds its place and checksum.
The two files are synced side by side, and a last batch whose entries are not whole counts as torn. When the entry is applied, Pebble
is given a 32-byte pointer to the value inside it. A pointer starts with the file's secret salt, so no client's value can pass for one.

Nothing in the heap ever moves. After each checkpoint, the blocks that no log in memory and no version points to are freed, once the
store has flushed and older views have closed. They are then written over.

That last step is what the estimate had missed. It assumed that the store would point into the log's segments, which could then not be
reused, and would need their live values copied out. A heap needs neither.

## Measured

Five cores, with the lab on a loop device of its own, whose counter gives the bytes. The builds took turns, the heap first, with three
seeds. Nothing failed, every answer was checked, and every row was read at the end. Other work shared the disk beneath, so small
differences in waits mean nothing.

`documents.yaml` with one node a site, in the phase with documents. No version is old enough to be collected.

| | written twice | heap |
| --- | --- | --- |
| disk bytes for each byte stored | 2.57, 2.46, 2.47 | **1.82, 1.69, 1.58** |
| the nodes' cores | 2.88, 3.08, 3.07 | **2.61, 2.84, 2.81** |
| space at the end, GB | 4.0, 4.0, 4.0 | **2.9, 2.9, 2.9** |
| a small read: mean, ms | 1.7, 3.2, 3.2 | 1.0, 2.0, 2.1 |
| its p99 | 9.5, 17.8, 22.1 | 7.1, 15.9, 13.2 |
| a small write: mean | 64.5, 70.8, 71.8 | 62.8, 67.9, 73.2 |
| its p99 | 136, 151, 159 | 132, 146, 155 |
| reading a document: mean | 2.1, 3.9, 3.9 | 1.4, 2.6, 2.8 |
| writing one: mean | 63.9, 71.7, 72.8 | 63.2, 69.4, 74.7 |

A small `archive.yaml`: three nodes, 8,000 documents, 200 written and 300 read a second, and 150 small reads and as many writes
beside them. With `--cache-mib=64 --retention=20s`, the second minute is a steady state.

| | written twice | heap |
| --- | --- | --- |
| disk bytes for each byte stored | 2.53, 2.62, 2.49 | **1.23, 1.27, 1.28** |
| the nodes' cores | 1.61, 1.82, 1.80 | 1.54, 1.37, 1.75 |
| space for 1.2 GB of live data, GB | 4.1, 4.1, 4.1 | **2.6, 2.6, 2.6** |
| a node's memory, MB | 411, 444, 431 | **254, 245, 248** |
| a small read: mean, ms | 0.75, 0.85, 0.87 | 0.82, 0.62, 0.93 |
| a small write: mean | 4.0, 3.7, 3.6 | 4.4, 2.7, 4.5 |
| its p99 | 17.8, 13.9, 11.3 | 21.1, 8.0, 16.1 |
| its p99.9 | 57, 34, 70 | 49, 19, 28 |
| reading a document: mean | 1.15, 1.37, 1.37 | 1.19, 0.95, 1.40 |
| writing one: mean | 4.4, 4.2, 4.2 | 5.1, 3.2, 5.4 |

Much of the space saved is the log's recycled segments, which is a fixed amount for each node. The cores were three quarters busy under
`documents.yaml`, so its quicker reads are probably just the CPU that was saved.

`harbourline.yaml`, with rate, time and rows scaled by 0.05, 0.2 and 0.2, had means of 29.2 and 26.7 ms, and with the heap 27.4 and 26.0.
By day it wrote 9.4 MB/s, and with the heap 7.3. Both pairs favour the heap, but by less than the two runs without it differ.

One more run of the archive killed a node, emptied another's disk, and then killed all three at once. No answer was wrong and no row was
lost. The 43 operations that failed were writes whose connections had been cut.

## Why it was not kept

It puts a collector of our own under acknowledged data, where a block freed too soon is a lost value on every copy alike. It lacks:

- **Tests.** The simulation's small stores have no heap, and neither the log's test of failing calls nor the store's test against a
  model reaches it. It has never lost power, and never run under `shapeshift chaos`.
- **Giving space back.** The file never shrinks, nothing is freed on a node that is not being written to, and the metric of the store's
  size leaves it out. Values of mixed sizes would fragment it, and ours were all of one size.
- **A collector that scales.** Each checkpoint reads every row of the store. That is fine for these runs, and hopeless at 2 TB.
- **Every way in.** A snapshot's values still go into Pebble, and so do those of a transaction across groups.
- **An upgrade.** The log's format changes, and old data directories are neither read nor refused plainly.

Half the disk's bytes and a twelfth of the CPU would pay for that work in a store of documents. Harbourline's waiting is distance, and
the gain there was not shown.

With Harbourline's 1 KB values it could save at most [4% of the night's CPU](sorted-backlog.md#not-built), so it stays out.
