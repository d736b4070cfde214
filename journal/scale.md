# Scale

The aim is 100 nodes, 40 million shipments in 2 TB and 150,000 operations a second, with a design that holds at 1,000 nodes.
**With 40 million rows in 63 GB, 100 nodes held the day and the closure, but not the night.**
Everything here was measured; what is extrapolated is in [the sizing guide](../docs/sizing.md).

All runs were on virtual machines, joined by a software tunnel that added the delays of `five-regions.yaml`. Under load the
tunnel took about one core of each machine, and a local read took 3 to 5 ms. The machines' speeds differed by up to twice.
Each figure is from one run. [Benchmarking](../docs/bench.md#large-clusters) has the commands.

## What a node costs as the cluster grows

![Heartbeats, connections, descriptors and memory for each node, at 15, 100, 250 and 1,000 nodes](scale.svg)

`footprint.yaml`, with six groups and the same load for each node, 20 to 45 s into the night. The 15 nodes had a machine of
3 cores each. The 100 had 50 such machines, and so had the 250, with one thread and `--cache-mib 64` for each node.
Memory at 15 nodes is left out, since with the default settings a process takes 1.1 GB from the start.

- **Heartbeats and memory level off**: from 100 to 250 nodes, −16% and +3%.
- **Connections do not (+34%).** A node forwards a request to whichever node of its site has the key, so it ends up with three
  connections to each of them. A relay would bound that, at the price of a hop on most reads. The count includes
  those opened while groups spread, which close after five idle minutes.
- **Nor does directory traffic (+90%)**, since here every node's clients use every group. It is small: while all the
  groups switched, it was 48 descriptors a second at 100 nodes and 75 at 250.

Nothing failed in these runs. At 250 nodes one read took 3.4 s.

`test/faults/membership_test.go` kills a majority of the system group's copies. Requests go on, and a group switches protocol.

### 1,000 processes

Ten on each of 100 machines, started at once. Within 25 s each had its 16 peers, and an idle one used 4% of a core and 60 MB.
They then served `footprint.yaml` as written (9,300 operations a second by day, 3,900 at night) on 1,000 groups, and all
of those had left `rowaa` 30 s into the night. No answer was wrong. But:

- 4 of 594,632 operations timed out, all batches across groups while the groups were switching.
- Reads averaged 48 ms in the first half of the day and 9 ms in the second, and the slowest took 5 s.
- One batch of the load waited 40 s, while the groups were still spreading.

The causes were not traced. We suspect the search for a key whose holders have all moved: it asks the nodes of a site four at
a time, which is slow when there are 200.

## 10,000 groups on 15 nodes

`nightfall.yaml` with `--groups 10000`; three processes on each of five 8-core machines.

| | before | after |
| --- | --- | --- |
| An idle node, % of a core | 9.4 just after the load; 33 while groups spread | 6.0, and 7.5 at most |
| Groups switched after nightfall | half at 35 s, 99% at 60 s (15,000 operations a second) | 83% at 21 s, 97% at 29 s, 99.9% at 45 s (12,000) |
| The slowest operation meanwhile | 0.8 s | **4.0 s**; no switch held a request more than 0.73 s |
| A restart with 3,233 copies, until serving | | 1.6 s |

Idle copies are now dormant, and a group that sees little more than one request a second borrows the trend of its node's other
groups (`decide/trend.go`). Faster switching has its price: the three nodes that lead everything had their loops 95% busy.
At 30,000 operations a second an earlier build collapsed, and that was not run again.

## Large data

`archive.yaml` on three machines of 3 cores in one site: 10.8 GB of 49 KB records each, a cache of 1 GiB, and `retention` of a minute.
For ten minutes of 400 writes and 600 reads a second, nothing failed, the mean was 4.6 ms and the p99 16 ms. Memory stayed under
1.2 GB, compaction debt under 0.5 GB, and the disk level at 17 GB. The machines had 12 GB, so the kernel cached much of the data.
A wiped node was rebuilt under that load in 100 s, or 110 MB/s, and then wrote about 50 GB in compactions.

With `small-keys.yaml`, counting five million keys took 3.4 s, and deleting them 2.8 s. Asking for them all at once was
refused as too large. The slowest of the 5,000 other operations a second took 44 ms, and memory reached 1.6 GB.

## Adding nodes

Two nodes joined a site of three, under 12,800 operations a second on 120 groups, mostly reads. Within 20 s each had 21 to 27
copies, and later 23 to 26. Nothing failed. CPU ended between 21% below the mean and 24% above it, with the clients still on the
old nodes. Leaders were not even: the new nodes had 7 and 9, the old ones one each. An earlier run, from three nodes to six,
left 16 to 26 copies and 4 to 17 leaders on each.

## 100 machines

`harbourline.yaml --rows-scale 80` at the full rate, on 100 machines of 3 cores: 63 GB in each site, in 700 groups.

| mean wait, ms | day | closure | night | morning | whole run | failed, of 29 million |
| --- | --- | --- | --- | --- | --- | --- |
| first run | | | | | 106 | 85,384 |
| after fewer acknowledgements, sweeps and moves | 11.1 | 14.5 | **307** | 40.3 | **76.4** | **45,871** |
| reference | | | | | 21.0 | |

No answer was wrong, and the accounts' total held. Nearly all the failures were at night, when the machines ran out of CPU:
a node's loop was 98% busy while its process got 44% of a core. An operation cost 786 µs over all nodes. Moves went on through
the overload, which cannot have helped. Twice the rate was not tried, nor were larger machines.
The machines are not the whole reason: with a million rows and a later build, they held more than twice the night's rate (below).
That build fetches keys ahead of the loop and moves less. It was not run with 40 million.

**Losing a site.** Rotterdam's 20 nodes were killed for 30 s at the closure's peak. The other four sites had no failures, means
of 14 to 15 ms and p99s of 169 to 206 ms (436 in the worst two seconds). Their slowest operation took 1.2 s. Rotterdam's own clients
failed until 5 to 7 s after the restart. The generators saw no wrong answer, but the rows were not all read back.

**`saturate.yaml`** at its full rate missed badly. The flood's mean was 131 to 340 ms in four sites, against a reference of 56, and
Singapore's clients were not served even before the flood: 741,193 operations failed. The cause was not found. The cap was
imitated by giving each node a fixed share of each link, which is harsher than one shared link.

### 25, 50 and 100 machines

`night-ladder.yaml` raises a mix of two thirds writes in steps of 15 s, with 10,000 rows and 8 groups for each node.

| nodes | highest rate with no failure | mean wait, ms | cores, median and busiest node | loop busy, median and busiest |
| --- | --- | --- | --- | --- |
| 25 | 40,000, the top step | 111 | 0.79 and 1.09 | 38% and 92% |
| 50 | 80,000, the top step | 124 | 0.84 and 1.07 | 42% and 94% |
| 100 | 130,000; at 160,000, 6% failed | 119 | 0.84 and 1.09 | 45% and 99% |

The last two columns are all at 1,300 operations a second for each node. An operation cost 915, 924 and 946 µs.
So 100 nodes held 81% of four times what 25 did, though 25 might have held more. One node in Rotterdam had the busiest loop
at every step sampled, from 71% to 99%, and yet led the most groups until the last: 44 of 800. Placement should have relieved it.

`ladder.yaml`, which has the day's mix, found no limit: 100,000, 200,000 and 400,000 operations a second without a failure.
One step lower, the median and busiest nodes used 0.8 and 0.9 cores at all three sizes.

## What broke on the way

- **Retries of large writes fed on themselves.** Behind a 4 MB TCP window, a leader received 115 MB/s of duplicates and finished
  almost nothing. Retries are now rationed by bytes, and wait while their lane is backed up.
- **Loading in order beat placement.** One node had 15.7 of the first 25 GB. Bulk writes are now paced while a copy lags. With
  6.3 GB that evened out within 40 s of the end; the large load was split first instead, and took 200 s.
- **Everyone watched everyone.** A node exchanged heartbeats with each node that it forwarded to, or whose transaction held a lock
  on it: all 99 at night. It now watches those only when an answer is overdue.
- **Ticking thousands of copies in one turn** held the loop for up to a second, which set off elections, which made more work.
  A turn now ticks 384 at most.
- [Placement](placement.md#the-second-round) has its own list.

Three runs reported missing rows: `ladder.yaml` at 50 and 100 nodes, and the earlier one that added nodes. We had started them by
the clock, before their loads had ended. The counts stopped rising when the loads did.
