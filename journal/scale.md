# Scale

**Superseded in part:** a quiet group's borrowed trend was deleted in favour of [runs](runs.md), and groups are now [far fewer](ranges.md).

**Summary.** The aim is 100 nodes, 2 TB and 150,000 operations a second, with a design that holds at 1,000 nodes. This
entry records measurements and what they broke, not one choice. With 63 GB in each site, 100 nodes held the full rate
with no failures, at a mean of about 32 ms against an ideal of 21. That is an estimate, as most of those reports were
lost. They did not hold twice the rate. A lightly loaded cluster of 1,000 processes served and switched protocols. But
connections for each node still grow with the cluster, and one that is starved of CPU can still collapse.

The aim is 100 nodes, 40 million shipments in 2 TB and 150,000 operations a second, with a design that holds at 1,000 nodes.
**With 40 million rows in 63 GB, 100 nodes now hold the whole day at the full rate, at about 1.5 times the reference wait. They do not
hold twice the rate. 1,000 processes serve and switch, but a cluster that is starved of CPU can still collapse.**
[The third round](#the-third-round) has the latest figures; the rest is how we got there.
Everything here was measured; what is extrapolated is in [the sizing guide](../docs/sizing.md).

All runs were on virtual machines, joined by a software tunnel that added the delays of `five-regions.yaml`. Under load the
tunnel took about one core of each machine, and a local read took 3 to 5 ms. The machines' speeds differed by up to twice.
A machine's own speed changed by as much within the hour.
Each figure is from one run, and from the first round unless it names a commit. [Benchmarking](../docs/bench.md#large-clusters) has the commands.

## What a node costs as the cluster grows

![Heartbeats, connections, descriptors and memory for each node, at 15, 100, 250 and 1,000 nodes](scale.svg)

`footprint.yaml`, with six groups and the same load for each node, 20 to 45 s into the night. The 15 nodes had a machine of
3 cores each. The 100 had 50 such machines, and so had the 250, with one thread and `--cache-mib 64` for each node.
Memory at 15 nodes is left out, since with the default settings a process takes 1.1 GB from the start.

- **Heartbeats and memory level off**: from 100 to 250 nodes, −16% and +3%.
- **Connections do not (+34%).** A node forwards a request to whichever node of its site has the key, so it ends up with three
  connections to each of them. A relay would bound that, at the price of a hop on most reads. The count includes
  those opened while groups spread, which then closed after five idle minutes, and now do after 20 s.
- **Nor does directory traffic (+90%)**, since here every node's clients use every group. It is small: while all the
  groups switched, it was 48 descriptors a second at 100 nodes and 75 at 250.

Nothing failed in these runs, but at 250 nodes one read took 3.4 s. We blamed the search for a key, wrongly. The simulation, which a throwaway script ran with 250
nodes, had the same stalls, and a trace showed a [bug in the directory](bugs.md#found-in-large-clusters). There the slowest operation went
from 2.8 s, with two failures, to 0.53 s and none. With 1,000 simulated nodes it was 0.85 s.

Telling nobody of a change of readers would have levelled off the directory's traffic ("Take in a descriptor key by key, tell only
of changes of route, and pace a storm of switches"). It was undone: a read across groups is sent to where they are all read, so it
must know. Only changes of voters now go untold. The relay was not built, and the figure above was not measured again.

`test/faults/membership_test.go` kills a majority of the system group's copies. Requests go on, and a group switches protocol.

### 1,000 processes

Ten on each of 100 machines, started at once. Within 25 s each had its 16 peers, and an idle one used 4% of a core and 60 MB.
They then served `footprint.yaml` as written (9,300 operations a second by day, 3,900 at night) on 1,000 groups, and all
of those had left `rowaa` 30 s into the night. No answer was wrong. But:

- 4 of 594,632 operations timed out, all batches across groups while the groups were switching.
- Reads averaged 48 ms in the first half of the day and 9 ms in the second, and the slowest took 5 s.
- One batch of the load waited 40 s, while the groups were still spreading.

**At e84cbf2 the same test collapsed.** The processes formed a cluster and made 900 groups within 80 s, and an idle one used 6% of a core.
But reads took 100 to 500 ms from the start, and after 30 s nearly everything failed. No answer was wrong. The hosts took a fifth of
each machine and the tunnel a third, which left a process a tenth of a core. That is no excuse for what followed:

| the median node | idle | 50 s into the load |
| --- | --- | --- |
| peers watched | 23 | about 250 |
| connections dialled | 105 | 2,543 |
| heartbeats a second | 258 | 893 |

A node watches any other whose answer is late, and tries the group's copies abroad if that one seems down. Each peer watched costs
six connections. So when all are late, everyone comes to watch everyone, which makes them later still. Inquiries about locks are
limited to eight for just that reason, and these [now have a limit too](#fewer-watches-and-fewer-connections). The simulation cannot show it, as nothing there costs time.

## 10,000 groups on 15 nodes

`nightfall.yaml` with `--groups 10000`; three processes on each of five 8-core machines.

| | before | after |
| --- | --- | --- |
| An idle node, % of a core | 9.4 just after the load; 33 while groups spread | 6.0, and 7.5 at most |
| Groups switched after nightfall | half at 35 s, 99% at 60 s (15,000 operations a second) | 83% at 21 s, 97% at 29 s, 99.9% at 45 s (12,000) |
| The slowest operation meanwhile | 0.8 s | **4.0 s**; no switch held a request more than 0.73 s |
| A restart with 3,233 copies, until serving | | 1.6 s |

Idle copies are now dormant, and a group that sees little more than one request a second borrows the trend of its node's other
groups (`decide/trend.go`).

The 4.0 s was overload: three nodes led everything. The second round repeated that night, of 12,000 operations a second:

| build | Rotterdam's loops by day | switched | failed, of 0.8 to 1.3 million | slowest operation |
| --- | --- | --- | --- | --- |
| 24cbe79 | 28% busy | 99% at 32 s | 0 | 0.65 s |
| bbfc3cc, on the same machines, grown slow | 55% | | 15,928, in four sites | 10 s |
| about f2f2853, which [scatters leaders](placement.md#when-a-whole-site-is-saturated), as slow | 33% | 91% at 36 s, 99% at 48 s | 0 | **1.18 s** |

We took the second row for a regression, until the two builds cost the same side by side. A node now also has at most 128 switches
under way, which was not measured by itself. **30 s is still missed**: a group with one write a second needs 15 s to show anything,
and starts again if its leader moves. An idle node used 5 to 13% of a core on these machines, before and after, and its loop 2%.
At 15,000 operations a second the slow machines were overloaded, and at 21,000 the quick ones. Neither was run with scattering.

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

Gifts now favour the copies that leave the leaders even. In the second round two joined three under 24,000 operations a second, mostly
writes. Within 8 s all five had 20 to 27 copies and loops 84 to 95% busy, and nothing failed. Leaders were even only at times
(12 to 15 each, and at worst 2 to 12), because that build moved them between sites. On the sketch they end within 20%.

## 100 machines

`harbourline.yaml --rows-scale 80` at the full rate, on 100 machines of 3 cores: 63 GB in each site, in 700 groups.

| mean wait, ms | day | closure | night | morning | whole run | failed, of 29 million |
| --- | --- | --- | --- | --- | --- | --- |
| first run | | | | | 106 | 85,384 |
| after fewer acknowledgements, sweeps and moves | 11.1 | 14.5 | **307** | 40.3 | **76.4** | **45,871** |
| at e84cbf2 | 23.6 | 24.2 | **424** | 75.7 | **112** | **90,752** |
| reference | | | | | 21.0 | |

No answer was wrong, and the accounts' total held. Nearly all the failures were at night, when the machines ran out of CPU:
a node's loop was 98% busy while its process got 44% of a core. An operation cost 786 µs over all nodes. Moves went on through
the overload, which cannot have helped. Twice the rate was not tried, nor were larger machines.
The machines are not the whole reason: with a million rows and a later build, they held more than twice the night's rate (below).
That build fetches keys ahead of the loop and moves less. It was not run with 40 million.

**The second round was worse.** No answer was wrong, but the accounts' total was not read. An operation cost 853 µs. The hosts took
a tenth of the machines' time, and over a quarter of one in ten. At night Rotterdam's median loop was 89% busy, yet one that we profiled ran for 38% of
the time, a third of that in Pebble for keys that were not cached. How much of the loss is theirs we cannot say, for two faults were ours:

- **Placement is blind to bytes.** The load is work, so it moved copies: nodes ended with 8 to 63. Two filled their 8 GB disks and
  stopped, and the day began with 98. The day and the closure then took 560 snapshots, and the night 580.
- **A starved loop is busy whatever it holds.** One gave away all but 4 of its copies. See [placement](placement.md#at-100-nodes).

Twice the rate was again not tried, since the rate itself was not held.

**Losing a site.** Rotterdam's 20 nodes were killed for 25 s at the closure's peak, at e84cbf2. Afterwards each generator read back the rows
that it had written, 508,797 in all, and none was wrong. Genoa, Newark and Singapore had no failures, p99s of 183 to 226 ms, and a slowest
operation of 1.6 s. Long Beach, a node short, refused 10,573 operations, nearly all just before the kill.
Rotterdam's own clients failed until 6 s after the restart. The first round was alike, with a slowest operation of 1.2 s.

**`saturate.yaml`.** In the first round Singapore's clients were not served even before the flood, and 741,193 operations failed.
Twenty nodes behind links with real queues showed [two bugs](bugs.md#found-in-large-clusters) that the lab's links had not:

| | flood's mean, ms (reference 56) | failed in Singapore |
| --- | --- | --- |
| 20 nodes, 6% of the rate and of the link | 463 | 29,948, and it never recovered |
| about the same, at a44e9d0 | **66** | 0 |
| 97 nodes, full rate, 40 million rows, at e84cbf2 | **343** | 0, with a mean of 145 ms |

The last still misses, for the night's reason: 97,733 operations were refused in the flood, nearly all in Long Beach and Newark.
Each of Singapore's four links had 150 Mbit/s to itself there, since we could not make them share one.

### 25, 50 and 100 machines

`night-ladder.yaml` raises a mix of two thirds writes in steps of 15 s, with 10,000 rows and 8 groups for each node.

| nodes | highest rate with no failure | mean wait, ms | cores, median and busiest node | loop busy, median and busiest |
| --- | --- | --- | --- | --- |
| 25 | 40,000, the top step | 111 | 0.79 and 1.09 | 38% and 92% |
| 50 | 80,000, the top step | 124 | 0.84 and 1.07 | 42% and 94% |
| 100 | 130,000; at 160,000, 6% failed | 119 | 0.84 and 1.09 | 45% and 99% |

The last two columns are all at 1,300 operations a second for each node. An operation cost 915, 924 and 946 µs.
So 100 nodes held 81% of four times what 25 did, though 25 might have held more. One node in Rotterdam had the busiest loop
at every step sampled, from 71% to 99%, and yet led the most groups until the last: 44 of 800. Placement should have relieved it,
and [now tries to](placement.md#the-third-round-a-node-that-is-saturated). The ladder was not run again.

`ladder.yaml`, which has the day's mix, found no limit: 100,000, 200,000 and 400,000 operations a second without a failure.
One step lower, the median and busiest nodes used 0.8 and 0.9 cores at all three sizes.

## The third round

All at 37dc33d, after the two changes below and [one to placement](placement.md#bytes). The machines were larger, and shared: 50 of 6 cores,
each with two nodes and a generator. Nine generators in ten called only their own machine's nodes, which spares a request one trip through the
tunnel, so the waits do not compare exactly with the earlier rounds'. Steal time was 0 to 5% on the 25 machines whose record we have.

**We lost the reports of most of these runs.** They were gathered on one machine, whose copy failed, and we gave it up before we had looked.
What is left of the runs with 100 nodes and with 1,000 is a line of progress for every 10 s, summed over the generators, and their exit statuses.
So the means are estimates from a fifth of the seconds, and there are no p99s. The ladders of 20 and 100 nodes were lost altogether.

### 100 nodes

`harbourline.yaml --rows-scale 80`, loaded in 150 s into about 690 groups. The range of the samples, in ms, leaving out the ramps:

| | day | closure | night | morning | whole run | failed |
| --- | --- | --- | --- | --- | --- | --- |
| full rate, `--time-scale 0.6` | 9 to 15 | 12 to 17 | **100 to 114** | 10 to 11 | **about 32** | **none**, of 17 million |
| twice the rate, `--time-scale 0.2` | 12 | 17 | 159, then 556 | 355 in its ramp | over 100 | 126,801, of 12 million |

The reference is 21.0, so **the target of 1.25 times that is missed**. Twice the rate is held by day and in the closure, at 300,000 operations a
second, and not at night. Every answer was checked, but **the verdict on the first run was among what we lost**, and so was the accounts' total.
In the second, 49 generators found no wrong answer, and we stopped the one that reads that total. We cannot say how much of the night's gain is from the code,
and how much from the machines.

**Losing a site.** Rotterdam was killed for 20 s at the closure's peak. Ten seconds in, the other sites were serving their 119,000 operations a second
at a mean of 12 ms, as before. Ten seconds after the restart all five were, at 15 ms. 469,231 operations had failed by then; Rotterdam's own clients
sent 600,000 while it was down. All 50 generators read back the rows that they had written, and none was wrong.
For the stall and the p99 there is only [the second round](#100-machines).

**`saturate.yaml`**, at `--time-scale 0.32` and with links as before: the flood's two samples were 100 and 88 ms, against 343 in the second round and a reference
of 56, so 1.5 times that is **still missed**. Nothing had failed by 60 s of the 64. A few operations then took 5 s, and one generator had to be stopped.

**50 nodes** on the night's mix held 50,000 operations a second. At 65,000, 0.3% failed, and at 155,000, 7.6%. At 50,000 the median node used 0.96 cores and the
busiest 1.52, and their loops were 40 and 89% busy. That is **less than the first round's 80,000**. The limit was again a node in Rotterdam, with 44 of the 400
leaders. The steps were shorter and steeper, which leaves placement less time; its new bounds may also have held that node back. We do not know which.

### 100, 255 and 1,000 processes

`footprint.yaml`, with a third of a core for each process. The median node, 20 to 30 s into the day:

| | 100 | 255 | change | 1,000, with a tenth of the load each |
| --- | --- | --- | --- | --- |
| peers watched | 22 | 20 | | 21 |
| heartbeats a second | 243 | 223 | −8% | |
| memory, MB | 143 | 155 | +8% | |
| connections dialled | 69 | 96 | **+39%** | 262 |
| descriptors a second | 3.9 | 6.5 | **+67%** | |

Connections are now about 50, and one for each other node of the site. That is far fewer than before, but it does not level off, and will not without a relay.

**1,000 processes** served 9,300 operations a second by day, at 15 to 20 ms, and 3,900 at night, at 103 to 173. Nothing failed and no answer was wrong.
All but 7 of 1,000 groups had left `rowaa` 20 s into the night. A process used 7 to 8% of a core, and the most that any watched was 39.

**The 255 collapsed at night**, with ten times the load for each process. The 100, with that same load, did not: none failed, and the night's mean was 171 ms.
Half of the 255 no longer answered a survey. Of the rest, the median had a loop 69 to 81% busy on 19% of a core, 85 peers, 400 connections,
and most of its copies without a leader. It sent 800 descriptors a second, as many as heartbeats. So the watching was bounded, as meant, but a node that has
lost its leaders still asks 50 times a second where they are, of every peer in its site. We suspect that next. **It is not mended**, and the run was
stopped before its answers were judged.

### Adding nodes again

Two joined three in one site, on one machine, under a light 2,000 operations a second on 61 groups. Nothing failed. After 45 s, with the clients spread too, copies were within 11% of
the mean, CPU within 11% and loops within 9%. Leaders were 10 to 15, or 18% under the mean to **23% over**.

### Fewer watches and fewer connections

- A node watches at most 16 of its own site for late answers, and 16 abroad. When the first 16 are taken and heartbeats at large are late too, it stops trying other
  copies merely because an answer is slow. Both are needed: with punctual heartbeats, many silent nodes are really down, and going abroad is right.
- Any heartbeat used to open the lanes for requests and logs as well, in case of an election. Now only a shared group does. A node that is only watched costs one connection, not three.
- A link that forwards requests inside a site closes after two idle minutes, not 20 s. At 1,000 nodes each is used every 10 to 20 s, so by arithmetic a sixth to a third
  of them closed in each period, and each reopening delayed an answer. Whether that fed the collapse was not measured.

Nothing bounds how many nodes may watch one slow node.

### Why the prefetch missed

Of ten loops profiled in the second round, five spent under 5% of their time in Pebble, and two a fifth and a third. The prefetch works until a node falls behind. Then
its entries come already stable and are applied in the same turn, so the loop looks up every key, and the prefetch does it again. And a prefetch dropped any key that shared one of 4,096
slots with a recent write, which in a long turn is many.

Now an entry waits up to 250 ms for its keys, and a key is dropped only if it was itself written. The night alone, on 15 nodes with `--cache-mib 64`, five loops profiled in each run:

| | rate | the worst loop's time in Pebble | mean, ms | p99 |
| --- | --- | --- | --- | --- |
| before | 0.45 | 18% | 142 | 963 |
| followers wait; four prefetches of 128 keys at once | 0.45 | **50%** | 130 | 502 |
| **all wait; a turn's prefetches take all its keys** | 0.5 | **3%** | 107 | 363 |

The second ("Let a follower's entry wait for the prefetch of its keys, and keep prefetches short") was a wrong guess. A prefetch ends only in a later turn, so it could fetch 512 keys a turn, and a
loop that is behind takes few turns. The waits prove less than the profiles: the first two runs had 4 million rows and began before all were loaded, so reported some as missing, and the last had 3 million.

## A stress test of 376ec710

Nodes and clients shared 8 cores of a busy machine, unless a row says otherwise. Most figures are of one run. No write was lost, and no answer was wrong.

| limit | what followed |
| --- | --- |
| Batches of 128 keys fell from 18 a second to 2 or fewer, with 120 in flight. | [one-admission](one-admission.md) |
| One dead node and a cut of 40 s stopped the cluster. | [membership-lease](membership-lease.md) |
| A value of 100 bytes took 224 in the log alone, and 3,500 in a batch of 128. | [one-key-list](one-key-list.md) |
| A restore ran at 27 MB/s. | [parallel-backups](parallel-backups.md) |
| A load left 87 to 100% of a site's data on one node. | [bulk-loads](bulk-loads.md) |
| With 3,000 groups, on 32 cores at 0.3 of the rate, the mean was 46 and 186 ms, against 23.6 with a few dozen. | [runs](runs.md) |
| A drain ran at 31 to 54 MB/s, under a fixed cap. | [snapshot-rate](snapshot-rate.md) |
| By the code, the 81st member could stamp only 7,629 writes a second. | [pool-of-revisions](pool-of-revisions.md) |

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
