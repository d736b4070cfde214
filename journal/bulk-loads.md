# Bulk loads

**Summary.** A load that nobody had split for went to one node of each site, and either crawled at a fixed 8 MiB/s or left the far sites
behind. Now the group at its front has the ranges ahead split off and dealt round each site while they are empty. New keys are paced by the
slowest working replica, and idle replicas are evened out by bytes. **The aim of four times the rate for 1 kB rows was missed:** on the same cores a load is bound by CPU.
A load at random is [now cut and dealt early](#a-second-attempt), and the balancer leaves a load's groups alone.

## The problem

With 376ec710 on 15 nodes and 8 busy cores, batches of 1 kB rows loaded at 20 MB/s in order and 28 at random, and the fullest of three nodes had 53 to 57%.
Single puts of 49 kB escaped the pacing. They were answered at 99 to 127 MB/s, but when 2.45 GB had been, three sites had at most 1 GB. One node had 87 to 100%, for two minutes.

## Where the rows go

| option | outcome |
| --- | --- |
| Split at the front, and move the half that is being written | Lost on paper. A move takes a second or two, and so does filling a group, so most rows would be written twice in each site. |
| Let the balancer spread empty groups | Lost on paper. It allows 18% of the mean, which is 130 groups on a node of Harbourline, and then moves full ones as readily. |
| Pass a plan of splits from leader to leader | Lost on paper to the next, which needs no state. |
| **Cut on a grid, and deal by the cell's number** | Built. |
| Split a group early while it is loaded at random | Left out at first, since splitting for load seemed to give each node a group. That was [wrong](#a-second-attempt). |

Each replica keeps one new key for every 128 KiB. If those rise steadily, the part that varies is read as a number in the smallest alphabet that fits, and cut at
multiples of a power of two that hold 88 to 176 MiB. Every group works out the same cuts, so orders can be repeated. Cell *n* goes to node *n* of each row. A restore uses the same order, through `/api/scatter`.

A group begins this at 128 MiB, or at once if it is a cell. No range of `harbourline.yaml` is that large. The first version let noise alternate between two grids, so a cell now keeps its own if that is within a factor of two.

It costs 2 to 16 empty groups at the end of a load, until they merge. Keys that fall, or that are not of one width, are not predicted; nor are two fronts in one group. They are split by size, and moved afterwards.

For that, a node that is not busy gives idle replicas away until the gap is within 18% of the mean or 64 MiB. Before, it waited for 1.35 times the mean and 256 MiB more. If all are too large for the gap, an idle node has one halved.

## How fast they go

Only a group that gains 1 MiB of new keys a second is paced. In the simulation, 120 MB of single puts, with one replica of three that can take about 20 MB/s:

| | took, s | its worst lag, s | rows that it lacked a second after the end, of 1,875 |
| --- | --- | --- | --- |
| before | 1.4 | 0.96, and rising | 1,220 |
| free until a follower is 150 ms late, then seven eighths of what it acknowledges | 3.9 | 1.3 | 509 |
| **always a credit, which grows while the follower is on time** | 6.0 to 6.4 | 0.47 | 0 |

The second was a wrong guess. Each free spell let through 20 MB, and the slow node took so long over those that it was suspected. After two it counted as degraded, and set no pace at all.

The credit is [the throttle for full links](link-scheduler.md), with another rule for earning. Nothing is earned while a store has three memtables unflushed or 24 tables to read, which heartbeats report.
The price is that a load runs at the speed of the slowest healthy site, and nearly stops for the 0.4 s that a dead one takes to be suspected. Other writes of over 1 KiB to the same group wait in line with it.

## On real nodes

Nine nodes in three sites shared four cores of a busy machine with their client, for up to 25 s. One run each; the later build has all the other work of its time.
The shares are the fullest node's, of three, in the worst site.

| load | build | MB/s | errors | share at the end | 20 s later |
| --- | --- | --- | --- | --- | --- |
| single puts of 49 kB, in order, 980 MB | 376ec710 | 47.2 | none | 73% | 42% |
| | now | 46.7 | none | 50% | 36% |
| batches of 1 kB rows, in order, over 600 MB | 376ec710 | 23.6 | none | 62% | |
| | now | 26.0 | none | 50% | 43% |
| the same at random, about 300 MB | 376ec710 | 9.8 | 18 timeouts, 1 with no leader | 58% | |
| | now | 12.3 | 430 refusals | 65% | 57% |

So at random one site still had an empty node after 20 s, and why was not found. The simulation does not show it: 300 MB in larger rows ended within 3% of even on nine seeds. A second such run shared its cores with another lab by mistake, and loaded 4.3 MB/s.

`harbourline.yaml` on 15 nodes and those four cores, at 0.02 of its rate and 0.2 of its length. Both runs were starved, and nodes kept suspecting each other:

| | groups | moves for evenness | mean, ms | failed |
| --- | --- | --- | --- | --- |
| 4f66d3cf2, stopped after 50 of 60 s | 20 | 174 | 78 | none |
| now | 19, none from the new rules | about 175 | **2,389** | **11,811 of 116,974** |

**That is not explained.** The later build has the new admission and link scheduler too, and the machine's other work varied. This change alone was not timed on that workload. In [later runs](full-rate.md#the-night-seems-bound-by-the-disk) on four cores it was an earlier build that collapsed.

In the simulation 780 MB in order was within 8% of even as it ended, and 600 MB at random within 12% after 16 s. Before, neither was within 20% after 40 s.

## What a row costs

Five nodes on four busy cores spent 27 µs on each 1 kB row at each replica. About ten copies and three checksums should take 3. The profile is flat:

| flushes and compactions | applying | the log | prefetches | the memtable | receiving | measuring sizes |
| --- | --- | --- | --- | --- | --- | --- |
| 21% | 13% | 9% | over 4% | 6% | 4% | 3% |

No one change would gain more than a fifth. Four times the rate needs a path that writes a sorted batch straight into a table, past the cache and the memtable. That was not tried.

## A second attempt

The nodes' logs showed why loads of 1 kB rows ended uneven. The changes were not timed one by one.

| cause | change |
| --- | --- |
| The balancer took a load for lasting work. It halved and moved groups that were being filled, and a move then took 7 to 18 s. | A replica whose work is over a quarter new keys is not split for load, and moves only to a node with 256 MiB less. |
| Halves do not divide among three nodes. | A load that passes a runs test for randomness is cut at 28 MiB, at the quantiles of about 900 samples, and dealt. It must be over 1.5 times the mean node's bytes. |
| With 32 MB in flight, a trail of 32 MB did not look ordered. | The trail covers up to 128 MiB. Its steps vary, or batches of 128 kB would all be sampled at one place. |
| Cells were split for traffic, since each batch comes from one site. | A cell that is being loaded is not, nor are the keys round a front. |
| Empty cells waited 4 s to be measured. | That skips the collector's pause. |
| The first group took two cells, and the next might go to its node too. | Turns count from that node. A load that is most of a site's data begins at 64 MiB. |

Three versions failed on the way. A new leader cut a random load a second time. A load ended 6% from even, and 10 s later was 94% from it, because its averaged work
outlasted the mark of a load. And a donor counted replicas that were leaving it, and gave away the one that it was to keep. In that run a node ended empty.
It lost each replica that it was sent, so it was probably being suspected for want of CPU. That can still happen.

Nine nodes in `three-coasts.yaml` shared four cores with their client and proxy, with `--cache-mib 64` and their files in memory. The client sent 600,000 rows of 1 kB through all nodes,
128 to a transaction and 256 transactions at once. Distance from even is the worst node's, counts the rows in its replicas' ranges, and counts a replica that is moving at both ends.

| load | build | MB/s | from even at the end | 15 to 20 s later |
| --- | --- | --- | --- | --- |
| in order | 376ec710 | 27.0, 26.8, 20.6* | 122%, 180%, 164%* | |
| | 74f1ac49 | 25.8, 40.8, 33.0* | 20%, 150%, 107%* | 12%* |
| | now | 37.1, 39.2, 25.3 | 34%, 34%, 34% | 17%, 17%, 3% |
| at random | 376ec710 | 10.3, 3.1 | 62%, 25% | |
| | 74f1ac49 | 22.0, 16.6, 11.5* | 69%, 42%, 106%* | 12%, 21%, 23%* |
| | now | 19.6, 18.5, 17.0 | 1%, 52%, 7% | 1% (the first) |

Runs with a star were made earlier, and not read back. The others alternated, and had every acknowledged row right. The machine's other work changed one build's rate by up to 1.5 times.
The run at 3.1 was stopped at 342,016 rows. The 52% was one replica whose move had not ended; its three groups were within 4%.
Three more runs of 74f1ac49 shared their cores with other work: 11.9 and 16.5 in order, and 8.5 at random.

**In order, a load this small is not within 20% as it ends.** It is 4.6 cells on three nodes. By arithmetic that needs about 3.3 cells a node, which was not run. Of two more runs of this build, one split ahead late, ended at 69%, and was at 8% after 15 s.
Sites of more than three nodes were not run either. With 20, chance alone puts a random load's parts 14% apart.

Loading `harbourline.yaml` made the same cuts with the first of these changes as before, and one more in `tariff`. Its phases were not timed.

### A second model's reading

- Large rows that are soon deleted pass for a load that never ends. A simulated group with 1,000 such rows of 8 kB a second was first split after 7.6 s, where 74f1ac49 took 2.9.
  It was left so: history counts towards a split for size, which bounds the wait.
- `FuzzCutsOfALoad` found nothing in 210,000 inputs.
- Simulated means on 74f1ac49 and now, on one seed at a twentieth of the rate: `saturate` 49.2 and 49.6 ms, `hover` 62.1 and 62.1, `three-ways` 54.4 and 54.4.
- `harbourline` now ends its load with 53 to 65 groups, where it had under 45. Split beforehand into about 30 and 60, its simulated means were 25.5 and 26.1 ms, and 78 and 82 at night.

### The rate is still missed

It is 1.4 times 376ec710's in order, and 1.8 times that of its one complete run at random. Against 74f1ac49, no gain could be told from the noise, in order or at random.

**Roofline.** Four times is 100,000 rows a second, which leaves four cores 40 µs for a row. The client and the proxy take 20, so each of three copies would have 7.
A copy takes 25 to 37 µs in order, and 60 to 67 at random. On three nodes of one site it takes 13 to 26, of which:

| applying | flushes | prefetches | the memtable | the log | the client's port | the transport | compactions | garbage |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 14% | 13% | 12% | 9% | 9% | 8% | 7% | 5% | 4% |

`memmove` alone is 13%, spread over ten copies. At random, lookups of absent keys in Pebble are 16%, most of that in the memtable.

| tried | nodes' CPU over the client's, in three runs |
| --- | --- |
| before | 6.17, 5.94, 6.08 |
| **Expected keys by hash, buckets loaded ahead, no sorting of long runs, one allocation for a draft** | 6.15, 5.76, 5.72 |
| and huge pages for memtables | 6.38, 5.99, 5.88 |

That is about 3%, near the noise. Not built: keeping a load's values out of the cache (2.5% of the profile), and a filter in front of the memtable (12% at random), whose mistakes would give wrong versions.
Writing batches straight into tables would save under half, so it would not reach four times either.
