# Runs of like groups, and what else many groups cost

**Summary.** At 2 TB a node has 1,000 replicas, most with a few requests a second. Each group judged its own traffic, which took it half a minute, and the
judging took a quarter of a loop. A node now prices **runs** of neighbouring groups with like traffic as one. With free CPU, 1,000 groups then cost 2% more
latency than a few dozen. On real nodes the mean with 3,000 groups fell from 66 ms to 27.7, together with other work on CPU. **That is about 17% above a few
dozen groups, and the aim was 10%.** A later build was measured [with 20,000 groups on 15 nodes](results.md#with-thousands-of-groups).

## The problem

A group needs about sixteen operations to rule out chance, however great the gain. A node evaluated 1,000 groups a second, and priced some 85 plans for each.
*Trends* lowered the evidence needed once two dozen groups had gone the same way, but those had to go first. With 3,000 groups, 831 were under `owner` 36 s into the night.
The rest were mostly under `rowaa`, which costs more CPU, so the loops filled as well.

## Options

| option | result |
| --- | --- |
| Plan on another thread | Not built. It moves the cost, and each group still lacks evidence. With runs, little is left to move. |
| Show each group's ledger its neighbours' counts | Not built. It gives the evidence, and keeps the cost. |
| Follow partners' switches | [Tried before](shared-transactions.md): unlike groups lead each other in circles. |
| **One ledger for a run** | Chosen. It needs no new message, since a leader's node has the reports already. |

A run is the groups of one leading node that have the same plan and policy, cut wherever their traffic changes (`cut.Step`). A group that is unlike the rest is priced alone,
as before, and so is every group of a node that leads 16 or fewer. The others are evaluated every few seconds, for splits and hot keys. Each still reserves its own room. Trends are gone.

## What runs gain by themselves

Mean ms on the sketch, with the switches in brackets: half rate, 14 groups for each site's rows of each table, one seed, first version.

| workload | a few dozen groups | many, alone | many, in runs |
| --- | --- | --- | --- |
| `caravan` | 13.3 | 17.6 (513) | 14.5 (566) |
| `clearing-house` | 22.1 | 24.8 (505) | 22.9 (729) |
| `couriers` | 60.7 | 70.0 (595) | 68.9 (641) |
| `depots` | 39.8 | 45.1 (696) | 44.4 (955) |
| `exchange` | 39.0 | 45.4 (570) | 41.8 (788) |
| `hot-accounts` | 7.8 | 8.7 (174) | 8.1 (167) |
| `flash-sale` | 9.3 | 10.17 (47) | 10.24 (57) |
| `harbourline` | 19.7 | 19.7 (524) | 19.6 (567) |

`follow-the-sun`, `storm-track` and `three-ways` moved by under 0.5%. With a few dozen groups, all these and `hover` give exactly what they gave before.
At 0.15 of its rate, over three seeds, `hover` with 71 groups makes 191 to 201 switches, against 175 to 187. With 301 it makes 530 to 719, against 394 to 411, and takes 57.9 ms, against 59.4.
In a trace of an earlier version they came at the three lasting changes, and hardly any in the swings.

**The cost is more switches.** Quiet groups used to sleep through a ramp, and now take the plans on the way, as busy ones do. Where neighbours each belong to a different site, they first take a
compromise together: 829 switches for 500 groups, against 499. A few groups at the edge of a range can go the wrong way, until their own ledgers bring them back.

In the simulation with free CPU (`TestPlay -groups 1000`, five nodes, 0.04 of the rate, a quarter of the length), Harbourline took 22.8 ms, against 22.3 with the groups that it makes itself.

## What failed

- **Pooled evidence makes 1% certain.** 111 leaders went to one node for that, and spilled again. A run now needs 2%, and for under 10% its leaders go in portions.
  At first each portion had to earn its verdict afresh, and the simulation's night stayed at 80 ms in place of 77.5. They now follow 1.5 s apart, which was not measured by itself.
- **Comparing the two sides of a cut** hardly shows a range in the middle: on one seed of six, 15 of 100 read groups followed their written neighbours. The range is now compared with all the rest.
- **A hot key passed for a range,** at up to 39 deviations, though a group's weight was capped. Each count is now capped near its mean.
- **Skipping the plans on a ramp.** On the sketch, 1,000 groups gave 21.16 ms and 3,363 switches, and on another seed 21.22 and 3,245. Waiting until one plan had been best for 0.35 s gave 21.35 and 3,157, and for 0.75 s,
  21.71 and 3,170. Asking that it be within 3% of the best for the present rates gave 21.29 and 3,340. Looking 4 s ahead gave 21.12 and 3,283. None was kept.
- **Collapsing the heap into huge pages** (`MADV_COLLAPSE`) took a dependent cache miss from 420 to 230 ns in a test program, but each page took 10 ms. It was not put in a node.

## Work in proportion to all the replicas

Seconds of CPU in 10 s, on an idle node with 6,700 replicas that leads a third. One profile each, on a busy machine.

| | before | after | change |
| --- | --- | --- | --- |
| reviewing ceilings | 0.37 | under 0.08 | once for each set of voters, and not for each group |
| the controller | 0.33 | 0.19 | it reads fields of one struct, and follows no pointers |
| finding the replicas to tick | 0.21 | under 0.08 | their times are in one array |
| the whole loop | 1.35 | 0.73 | |

The first was wrong for a while: its key left out a term of the ceiling that was added at the same time. The key is now a record of what `Terms.Ceiling` asks.

While hundreds of replicas are in use, each is ticked up to 75 ms later. That delays retries, the release of a late reader and the feeding of learners by as much, and is off while elections wait.
It was not measured by itself. Choosing the next consistency check (0.10) and the controller's round still visit every replica.

## On real nodes

Harbourline at 0.3 of its rate, on 15 nodes and 32 cores. One run each, and each build also has all the other work of its time.

| | mean, ms | night |
| --- | --- | --- |
| 3,000 groups, alone | 66.0 | about 290 |
| in runs, with fewer ticks; every closing still republished every permit | 42.7 | about 185 |
| with that mended, and replicas prefetched; a quarter of the length, and not 0.4 | 27.7 | 95 |
| 39 groups, with the second build | 23.6 | 84 |
| 3,000 groups with 9bb7da7e7, a quarter of the length, on a starved host | 33.4 | 118.5 |
| a few dozen groups, likewise | 24.6 | 80.9 |

In the last pair nothing failed, the p99 was 305 ms against 210, and an operation cost 552 µs against 512. The 3,000 groups made 11,893 switches.

In the second, a leader's loop was 84% busy, and groups went on switching all night. A later set of runs, with 20,000 groups too, gave nothing: its host was starved, and none reached a first phase.
In the last of them two nodes then refused connections, and why is not known.

Five nodes with 6,700 groups have as many replicas each as 15 with 20,000. They shared four cores at first, and three after the changes of the last section.

| | aim | four cores | three cores |
| --- | --- | --- | --- |
| slowest put in a failover, s | 2 | 1.8 | 2.3 |
| restart until ready, s | 5 | 4.7 | 6.3 |
| `groups`, which now asks each node, s | 1 | 0.6 to 0.9; 1.3 with a node down | 0.7 to 0.9 |

Nothing was done for the first two but to save CPU. With `nightfall.yaml` at 0.18 operations a second for each group, 85% had left `rowaa` 12 s into the night, and all but four at the next count, at 40 s.

## When every node is busy

`TestPlay -cpu-cost 1.3` to `1.8`, a few dozen groups. Groups leave `rowaa` in the first seconds, unless the cluster has collapsed. Then leaders stay in far sites, while the central ones are 85 to 99% busy.
On one seed at 1.7 the run to dawn took 32.7 ms. Without spilling it took 31.5, and without reservations too, 36.0. So those rules are not the harm.

**Moving replicas at dusk may be.** These are the night's means, if a node that is over half busy gives replicas away as today, only when that is urgent, or never.

| cost, seed | today | if urgent | never |
| --- | --- | --- | --- |
| 1.3, 6 | 119.7 | 112.8 | 99.0 |
| 1.5, 3 | 94.1 | 85.3 | 83.9 |
| 1.6, 5 | 105.6 | 101.9 | 87.4 |
| 1.7, 2 | collapse | collapse | collapse |
| 1.8, 4 | 108.7 | 109.3 | 110.7 |

Neither was kept: these nights last 25 s, and both rules would keep a node that is added under load from being given work. Putting moves off for the first seconds after the load has changed is the next thing to try.
