# Bulk loads

**Summary.** A load that nobody had split for went to one node of each site, and either crawled at a fixed 8 MiB/s or left the far sites
behind. Now the group at its front has the ranges ahead split off and dealt round each site while they are empty. New keys are paced by the
slowest working replica, and idle replicas are evened out by bytes. **The aim of four times the rate for 1 kB rows was missed:** on the same cores a load is bound by CPU.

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
| Split a group early while it is loaded at random | Not built. Splitting for load already gives each node a group, and more would stay for good. |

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

So at random one site still had an empty node after 20 s, and why was not found. A second such run shared its cores with another lab by mistake, and loaded 4.3 MB/s.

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
