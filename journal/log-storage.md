# Where the Raft log lives

**Summary.** Every write waits for a disk sync, and a node has thousands of Raft groups, so all their entries must share
one sync. They could go into Pebble, as in CockroachDB, or into a flat file of our own. We built both and chose the flat
file, since a node reads its log only when it starts and has no use for an index. It won every measurement. With batches
of 80 KB it used half the CPU, 631 µs against 1,209, and its p99 latency was 2.6 ms against 13.0.

## The problem

Every write waits for a sync on several nodes, and a node has thousands of groups. So a node must
put all its groups' entries into one sync. The question was what receives that sync: Pebble, as in
CockroachDB, or a flat file of our own.

Pebble would have given us random access to old entries, and no new file format. But the node keeps
its logs' tails in memory and reads the disk only when it starts, so it would pay for an index that it
never uses.

## Both, measured

Fifteen processes on one disk, each syncing a batch of 1 KB incompressible entries every 4 ms, 3,000
times. The Pebble log had one row for each entry, under 100 groups, and was truncated early enough
that most entries died in the memtable, which flatters it. Each cell is the mean over the processes.
The machine (32 cores) was busy with other work, so both runs are shown: load average 17 to 32 in the
first, 12 to 15 in the second.

| Batch | Log | CPU a batch, µs | Median, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 4 KB | flat | 638, 591 | 0.45, 0.41 | 1.3, 2.3 |
| 4 KB | Pebble | 832, 753 | 1.42, 0.69 | 14.1, 4.2 |
| 80 KB | flat | 949, 631 | 3.77, 0.63 | 18.2, 2.6 |
| 80 KB | Pebble | 1,963, 1,209 | 5.99, 1.24 | 27.0, 13.0 |

The CPU includes the benchmark's own sleeping and waking. In the first run neither log kept the pace
at 80 KB (4.8 and 7.4 ms a batch). The flat log won every cell, and at heavy load took half the CPU.
Note how little of the cost depends on the batch's size: syncing less often is the lever that remains.

The Pebble log is in the commit "Test the log, and measure it against a log kept in Pebble".
`go test ./internal/storage/wal -run '^$' -bench Write` runs the winner.

## The format

Pebble's `record` package was the obvious part to reuse, and was not tried: it marks a recycled file's
records with the file's number, which anybody can predict. A file that we write over holds clients'
values, and a value could be made to look like a record of a later file. Our segments carry a random
salt, in the name and in each frame. The name also holds the first batch's number, so a rename is all
that it takes to turn a retired file into an empty segment, and a missing batch or segment shows as a
gap in the numbers.

The salt also tells a tear from damage. Only the last batch can be torn, so after a bad frame the rest
of the file is searched for the salt; a later frame means damage, and the node refuses to start. A test
flips every byte of a small log in turn. Damage to the very last batch cannot be told from a tear in that way,
so [a second file](bug-log-cut-short.md) says how far the log had been synced. We also assume
that a torn write of a sector does not harm the bytes in it that were not being changed.

A new file has no old contents to write over, so small batches push 256 KB of zeros ahead of them.
Writing whole segments in advance would cost 128 MB for each node at its first start.

## What the tests found

A test fails one random call to the file system, then restarts the process or cuts the power, 4,000
times. It found two bugs, neither in the format:

- A start that died between creating `data/` and syncing its parent left a directory that the next
  start took for durable. A later loss of power took the whole log. Now the deepest directory that
  already exists is synced too (`internal/storage/durable`).
- A crash in the middle of a rename left both names, so one spare file was listed twice, and a later
  rotation failed.

It also fails if `Open` does not sync what it has replayed. After `kill -9`, a batch may be readable
from the page cache without being on the disk, and the node is about to act on it.
