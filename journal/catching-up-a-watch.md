# A watch that is behind reads in order of key

**Summary.** A watch read old history at 22,000 to 81,000 events a second, and more slowly the more there was. It now reads the rows in order of key, and sorts their events in a scratch file.
That gives 156,000 to 202,000 with values of 200 bytes, and 72,000 to 99,000 with 1,000. The target was 150,000, so it is missed for the night's rows of 1,000 bytes.

## The problem

A profile of three million events, read at 25,000 a second, had two equal parts. Each event cost a seek, with a block read from each level that had its key. And each list of 3 MiB of keys cost a pass over all the history, at 200 ns a row, so that part was quadratic.

## Options

Each row is one run of 1.2 million events of 200 bytes.

| option | events a second | with `prev_kv` |
| --- | --- | --- |
| An index by revision | Not built: each write would pay for a second row. | |
| Sort only the keys in a file, and fetch with three goroutines (4e58cc01) | 57,000 | 53,000 |
| Sort the events, with a seek for each in order of key | 120,000 | 109,000 |
| Step to the next row in place of that seek | 154,000 | 127,000 |
| **Two goroutines share that pass** | 181,000 | 154,000 |

I guessed 13 µs for a seek, and so that three goroutines would do. It was 30. I also let only scans of over 2 s of history sort, which left out a fast burst: 77,000 events a second, against 165,000.

A first pass samples the changes, to find how far a file of 1 GiB reaches, or 1/128 of the disk. A value that lies in the log goes in as its place, and is read in order of revision. Whatever cannot be had from the file is fetched as before.
While a watch has a file, its new changes only widen a range of revisions, so writes copy no value for it.

## Figures

`BenchmarkCatchingUp` in `test/limits`: one node and its client on four cores of a busy machine, with a cache of 64 MiB and files in memory. Each key is written three times in a scattered order. Old and new ran alternately.

| events a second, in thousands | before | after | before, with `prev_kv` | after |
| --- | --- | --- | --- | --- |
| 300,000 events of 200 bytes, three runs | 68, 69, 81 | 181, 202, 187 | 52, 56, 61 | 156, 170, 165 |
| 600,000 of 1,000 bytes, one run | 28 | 99 | 22 | 72 |

## What is left

- Each file still costs two passes over all the history that is left. By the figures above that dominates from about 30 million events a node. Nothing over 1.2 million was timed, nor a real disk, nor a watch beside writes.
- The stream has a pause of 2 µs an event, which keeps feeds to a share of the loop, and moves 1 MiB at a time.
- The files have no names, so `--max-disk-mib` does not count them. A node starts none while it has two, or while its disk is nearly full.
