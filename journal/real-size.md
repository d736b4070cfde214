# Real size, on separate machines

**Summary.** 100 machines served the full rate on 236 GB in 15,000 groups once, with nothing failed and a mean of **38.3 ms, where the aim was 32.3**. Three later runs were worse: one had planned faults,
and in two the small disks filled. Fifteen nodes of 8 cores hold three times the rate by day, but **not even twice at night**. No answer was wrong in any run. 2 TB was not tried.
The runs found a crash and three other bugs that are now fixed or lessened, and one that is not. The questions were written before the runs.

## What one machine cannot answer

A machine of 32 cores is 85 to 90% busy with the main workload on 15 nodes and a few dozen groups, at a mean of 25.8 ms. With 3,000 groups, at 0.3 of the rate,
it takes 33.4 ms against 24.6. So it can run neither more traffic nor the real number of groups, and its nodes share one disk.

1. **Do 100 nodes serve the full rate with all 40 million shipments in 15,000 groups,** and a tenth of the documents? The aim is nothing failed or wrong, and a mean within 1.25 times 25.8 ms, or 32.3.
   Does that hold when a node is destroyed, a site loses power at the peak, and a clock steps?
2. **Do 15 nodes of 8 cores hold three times the rate,** 450,000 operations a second? An earlier build failed at twice.
3. Only if the first passes: **does it hold with all 2 TB on disk?**

Three things were meant to hold on one machine first. All are built, and all miss their figures: [many groups](runs.md) cost 36% more and not 10%,
[data beyond memory](beyond-memory.md) was tried at 6.6 times and not ten, where it already cost over 1.25 times, and [a load](bulk-loads.md) of 1 kB rows is hardly faster than before.

## Method

Each node had a virtual machine of its own, with 4 GiB for each core and 25.7 GB of free disk. Ten or fifteen generators had others, and called all the nodes of their site, as [the manual](../docs/bench.md) describes.
chrony kept the clocks. A software tunnel added the delays of `five-regions.yaml`. It also took about a core of a busy machine, and 2 ms or more for each round trip inside a site.
So a local get's median was 5 ms on 15 nodes and 7 on 100, against 0.9 on one machine. Hosts withheld 0 to 20% of a machine's time. Each row is one run, and times are means in ms.

A generator checks answers only against what it has itself seen. Each read back the rows that it had written, and one checked the accounts' total. The runs took 610 core-hours.

## Fifteen nodes of 8 cores

`harbourline.yaml` with 74f1ac49, on a new store each time. A first run was abandoned, as two generators had missed its start.

| rate | flags | whole run | p99 | day | closure | night | failed | µs an operation | longest switch, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | none, so 16 GB | 32.2 | 245 | 14.9 | 16.6 | 94.2 | 0 | 280 | 1.4 |
| 1 | `--memory-mib=2048` | 30.5 | 226 | 13.2 | 14.6 | 91.3 | 0 | 273 | 1.0 |
| 1 | `--clock-error=5ms` | 28.2 | 249 | 10.6 | 11.3 | 92.3 | 0 | 291 | 1.0 |
| 2 | none | 99.8 | 1,303 | 14.0 | 19.6 | **416** | **191,768**: 1.6% of the night | 188 | **3.2** |
| 3, at half the length | none | 594 | 10,000 | 18.9 | 26.2 | **2,788** | **1,960,668**: 22% of the night | 135 | **5.4** |

- **The event loop is the limit.** At the plain rate Rotterdam's three were 92 to 97% busy at night. At twice, all fifteen were 95 to 100% busy, those that led nothing too, while a node used 3.1 to 3.7 of its 8 cores.
  In a leader's profile at the plain rate, the loop's own thread did 5.6 s of the forked steps, and its six helpers 2.5 s together.
- **A large cache neither helped nor made the night climb,** as it had seemed to [on one disk](memory-size.md). Each node wrote 30 to 65 MB/s at night.
- Loading 0.8 GB took 36 to 50 s. In the one whose logs we read, three sites took their links to be full.

## 100 nodes of 4 cores

`harbourline-2tb.yaml` with 4 million documents. The keys were split first, where 2 TB would be, and `--no-merging` kept them so. Shipments then have about 310 groups of full size, and documents 14,700 of 13 MB.
**So the night writes to only some 330 groups,** as it would at 2 TB. Groups of equal size would have given it 2,600, which was not tried.

| run | build | whole run | p99 | day | closure | night | failed, of 29.2 million | longest switch, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1: no faults, a minute after a restart | 65bcdd4c, with the crash fixed | **38.3** | 264 | 17.1 | 17.6 | 116 | **0** | **2.7** |
| 2: planned faults | the same | 277 | 10,000 | 14.0 | 581 | 196 | 460,884 | 2.6 |
| 3: after another restart; 98 nodes, then 97 | fca55351, with a first rule against false limits | 66.1 | 553 | 84.4 | 38.6 | 120 | **6,088** | 4.4 |
| 4: after a new load; 97 nodes, then 96 | 8e09408b, with restarts fixed | 69.0 | 586 | 23.1 | 17.9 | 254 | **5,187** | 2.2 |

Run 1 misses by 6 ms, which is about what the tunnel adds to a get. That is no proof that a real network would pass. It also began with nearly every group under `owner`, and suffered from two of the bugs below.
Runs 3 and 4 were meant to show it without those, and failed to. Most of their failures were puts refused for a full disk. Three machines were also lost by accident: in run 3, before the second load, and during it.

| | measured, in run 1 unless it says otherwise | aim |
| --- | --- | --- |
| splitting; loading by 90 writers in order | 142 s; 538 s, and 602 s the second time, apart from writers that gave up | |
| replicas on a node, as the load ended | 283 to 1,050, and 592 to 1,109 the second time | within 20% of 750 |
| cores of the median node | 0.9 by day, 1.2 at night; 1,051 µs an operation | |
| loops at night | median 54% busy; the busiest, which also led the system group, 96% | |
| memory | median 7 GB, and at most 9.1, against a limit of 8.4; at most 10.1 in run 4 | |
| disk, for 11.8 GB of data | median 15.6 GB, and at most 21.7 | |
| between sites | 1,612 bytes an operation. Into each, 0.1 Gbit/s by day and 0.5 at night; out of Rotterdam, 1.7 at night | |
| `groups` | 1.5 to 1.8 s, and 2.6 to 3.0 with nodes down | 1 s |
| restarting a whole site, until a node is ready | median about 2 s. Four of 100 took over 5 s, and one of those, which had been down for minutes, over 40 | 5 s |
| 30 s after nightfall, by the logs | of 333 written groups, 314 were not under `rowaa`, and 224 were under `owner`; 309 after 60 s | all |

The busiest node's profile was flat. Its loop ran for only 4.2 s of 8, on a machine that the tunnel shared.

### The faults of run 2

| second | fault | what clients saw |
| --- | --- | --- |
| 32 | a machine in Genoa destroyed | 60 of Genoa's writes had no answer. Elsewhere nothing failed, and the slowest took 1.3 s. Rebuilding began after 20 s, and made 390 of 750 replicas in a minute: about 100 MB/s. |
| 117 | Rotterdam's power cut, for 20 s | 460,824 of its own operations failed. The other sites failed none, but waited up to **2.4 s**. Its nodes were ready 5 to 14 s after they started. |
| 202, 222 | a clock stepped 60 s forward, and back | Nothing failed. |
| 277 | another slewed by 8%, for 20 s | Nothing failed. Some requests took 7 s then, when a disk in Rotterdam was also down to its reserve. |

The cut dropped the unsynced writes of the logs, but not of the stores, which were too large for the volume that can do that. The night after it was much slower, and placement had not settled by its end.

The total held, and twelve generators read back all that they had written. **Rotterdam's three could not finish that,** while one of its nodes refused reads for its backlog.
One more generator played all five sites on tables of its own, at a hundredth of the rate, so it knew of every write. It found no wrong answer in 292,000, nor in any row at the end.

### What broke

- **A node crashed during the first load.** When two [runs of groups](runs.md) were joined, the emptied one could admit a group for the rest of that tick. The next join then left the members out of order, and one was not found when it left.
  It is now removed at once. `control.TestAGroupEnrolledJustAfterAJoinKeepsTheKeyOrder` failed before.
- **[Sites took their links to be full,](bug-fleet-load.md#the-false-limits)** which caused 4,200 of the 8,900 logged switches in run 1. With the rule that was kept, it was still 859 of 7,000 in run 4.
- **[Two writers gave up on a batch](bug-fleet-load.md#the-batches)** after 120 s. One cause was fixed, yet five gave up in the second load, all in the site that lost a machine during it. That was not traced.
- **[A node that had restarted seemed empty.](bug-restart-seems-empty.md)**

### Repairs fill the neighbours' disks

**This is not fixed.** A lost node's replicas go to its two neighbours in the site's row (`place.pickNode`), and so do those of one that has been degraded for 20 s. Each neighbour thus gains half as much again.
Space also came back slowly: for 1.18 TB of replicas, the disks held 1.5 TB after the load and 1.8 TB in run 3.

Our disks were 2.2 times a node's data, and that was too little. In the second load and run 4, thirteen nodes reached their reserves. Two others ran out altogether, and stopped.
They could not start again either: `MANIFEST create failed: no space left on device`. Their earlier logs were lost, so we do not know what used up the reserve of 2 GiB. That repairs filled those two is inferred:
one of them had been given at least 179 replicas of other nodes. Spreading repairs over the site by free space is the thing to try. It should also make them faster.

## All 2 TB

It was not run, since the first question was not passed. Nor were the machines to be had. At 1.35 bytes of disk for each of data, five copies need 575 such machines with no room to spare, and 850 at the density that failed above.
Half an hour of 575 with 4 cores is 1,150 core-hours, which is more than we were allowed in all. The figures for 2 TB in [the sizing guide](../docs/sizing.md) are extrapolated.
