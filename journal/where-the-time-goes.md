# Where the time goes

**Summary.** On one machine the main job's mean is **24.7 ms, which is 1.3 times the limit** of these protocols. The work on capacity did not change that.
Fifteen machines of 8 cores now [hold twice the rate, and not quite three times](three-times-the-rate.md). 380 small ones [held 2 TB, but failed 0.9% of the requests](two-terabytes.md). Those entries have their own tables.
The sections here are newest first.

To repeat a table, run `shapeshift bench workloads/harbourline.yaml`, and read "where the time goes" in [its report](../docs/bench.md#reading-the-report).

## After the fixes for slow machines and hot keys

c66b8847 and 10c587b4 took turns at the full rate, on seed 8419, on a quiet machine of 32 AMD EPYC cores. Nothing failed, and no answer was wrong. Each cell has the three runs.
10c587b4 still had the bound on deep buffers, which was then reverted. It lacks the later changes to the admission of floods and to long lock queues.

| | c66b8847 | 10c587b4 |
| --- | --- | --- |
| **mean, ms** | 31.10, 43.34, 24.35 | 25.34, 24.54, 24.94 |
| day | 10.7, 7.42, 6.91 | 7.59, 7.88, 7.92 |
| its slowest 0.1% | 226, 212, 165 | 255, 289, 387 |
| night | 105.7, 171.2, 83.3 | 87.2, 83.1, 84.7 |
| CPU, µs an operation | 172, 160, 167 | 172, 167, 173 |
| the machine's cores waited for their host, s | 830, 847, 11 | 150, 12, 9 |

The first two runs of c66b8847 were starved by their host, so **no gain is shown.** Against its one calm run, the mean is 0.2 to 0.6 ms worse, and the day 1 ms. The day's tail is longer in every run. **The cause was not looked for.**

## After the work on capacity

0b4a8d48 and a3f917d5 took turns at the full rate, on seed 7301, with 15 nodes on a quiet machine of 32 AMD EPYC cores. Nothing failed, and no answer was wrong. Each cell has the three runs.
a3f917d5 has [one pass](one-pass.md), [the dealing of writes](dealing-writes.md), [cheaper replicas](cheaper-replicas.md) and [the rules for short cores](short-of-cores.md). It also has a rule for huge pages that was then reverted.

| | 0b4a8d48 | a3f917d5 | limit |
| --- | --- | --- | --- |
| **mean, ms** | 27.98, 24.84, 24.87 | **24.66, 24.83, 24.14** | 19.3 |
| slowest 1% | 220, 206, 200 | 200, 198, 198 | |
| day | 7.02, 7.82, 6.84 | 7.22, 9.04, 6.92 | 5.4 |
| its typical request | 0.78, 0.72, 0.72 | 0.75, 0.74, 0.73 | |
| closure | 9.03, 8.87, 8.81 | 8.98, 8.76, 8.83 | 7.8 |
| night | 100.0, 84.4, 85.7 | 84.5, 83.3, 82.5 | 75.3 |
| morning | 17.1, 16.1, 16.6 | 15.5, 15.5, 15.7 | 5.4 |
| CPU, µs an operation | 181, 171, 171 | 170, 171, 170 | |
| peak memory of a node, MiB | 1,591, 1,651, 1,663 | 1,631, 1,634, 1,653 | |
| the machine's cores waited for their host, s | 17, 3, 5 | 8, 7, 7 | |

The medians differ by less than the runs do, so **no gain is shown here,** and the aim of 23 ms is missed. The day was slower in each pair, by 0.1 to 1.2 ms; its cause was not shown.

| the last run's night | median node | 90% | last |
| --- | --- | --- | --- |
| mean latency at a node, ms | 77 | 133 | 133 |
| computing; in the kernel, cores | 0.82; 0.36 | 1.44; 0.49 | 1.44; 0.52 |
| threads waiting for a core | 1.0 | 1.3 | 1.3 |
| its loop is busy, % | 52 | 87 | 87 |
| a packet waits for the loop, ms | 0.25 | 0.70 | 0.78 |
| its log is syncing, %; one sync, ms | 49; 1.5 | 58; 1.6 | 59; 1.7 |
| it writes; it sends to other sites, MB/s | 21; 6 | 24; 68 | 26; 69 |

**What stands in the way.** Of the 5.4 ms above the limit, the simulation has 1.5 with free CPU and disks. No queue is long: a write waits a little at each of its hand-overs between threads, and for syncs.
A replica's row [costs about four times the least that we could count](cheaper-replicas.md), with a flat profile, and nearly half of that comes with each wake-up. At three times the rate, [every loop is full on under half of its cores](three-times-the-rate.md#where-the-time-goes), since [a step lasts as long as its slowest task](one-pass.md#what-stands-in-the-way).

The new build was not run at the full rate on the slower cores below.

## On slower cores

2befe177 at the full rate, seed 6101, with 15 nodes on 32 Xeon cores of 2.1 GHz and one disk. It is one run, and nothing failed. Cells are as in [the next table](#one-machine), and so are the limits.

| | day | closure | night | morning | whole run |
| --- | --- | --- | --- | --- | --- |
| **mean, ms** | **7.1** | **8.4** | **114.3** | **14.4** | **30.3** |
| typical request; slowest 1% | 0.36; 155 | 0.40; 194 | 91; 602 | 0.36; 175 | 0.43; 342 |
| measured, once settled | 6.0 | 8.3 | 84.9 | 6.3 | |
| **limit** of these protocols, settled | **5.4** | **7.8** | **75.3** | **5.4** | **19.3** |
| mean of the median site; of the last | 6.2; 9.3 | 8.4; 8.8 | 115; 169 | 12; 22 | 30; 43 |
| a node's CPU in the store's code, cores | 0.56, 0.65, 0.67 | 0.66, 0.71, 0.74 | 0.93, 1.40, 1.58 | 0.75, 0.89, 0.90 | 156 µs an operation, with the kernel |
| in the kernel | 0.26, 0.28, 0.29 | 0.29, 0.33, 0.33 | 0.21, 0.28, 0.29 | 0.26, 0.31, 0.32 | |
| its threads that wait for a core | 0.05, 0.06, 0.06 | 0.07, 0.08, 0.09 | 1.11, 1.31, 1.33 | 0.21, 0.25, 0.26 | |
| its loop is busy, % | 19, 22, 23 | 22, 29, 32 | 58, 86, 92 | 24, 34, 35 | |
| a packet waits for the loop, ms | 0.01 | 0.01 | 1.7, 5.1, 7.2 | 0.02, 0.05, 0.10 | |
| one sync, ms | 0.6, 0.7, 0.8 | 0.5, 0.7, 0.7 | 1.2, 1.3, 1.3 | 0.7, 0.8, 0.8 | |
| it writes, MB/s | 5, 8, 9 | 5, 8, 8 | 20, 27, 28 | 7, 15, 24 | |
| it sends to other sites, MB/s | 2, 6, 7 | 1, 5, 12 | 8, 54, 64 | 4, 12, 12 | |
| the machine is computing; in the kernel, % | | 37; 19 | 57; 15 | 38; 17 | |
| idle, for the disk; for anything else, % | | 3; 38 | 6; 21 | 5; 40 | |
| withheld by its host, % | 3 | 1 | 1 | 0 | |
| switches | 18 | 2 | 89 | 50 | 159 |

**Over half of the 11 ms above the limit is the first 40 s of the night,** which take 145 to 240 ms where the rest take 85. The cores are then short: some thread waits for one 43% of the time.
**A build ran beside those seconds by mistake,** and took about five of the 32 cores. So they show a small shortage, and not a quiet machine.
Singapore is the last site because it is far, and Rotterdam's nodes are the busiest because they lead. The night moved 0.9 GB in 23 snapshots.

The machine was never under a fifth idle, even with 17 threads waiting for a core, and it has no quota. We suppose that waking an idle virtual core is slow, at 200,000 to 300,000 switches a second. That was not shown.

So the machines were busy, and the work is to give each less to do, to even it out, and to find what makes dusk dear.

## One machine

This run's mean of 23.2 ms is 1.2 times the limit of these protocols, and 2.1 times that of any. Of the 2.4 ms that the machine adds, 1.95 come at night.

5ead2c58 at the full rate, seed 3001, with 15 nodes on a quiet virtual machine of 32 cores and one disk. It is one run, and nothing failed. The nodes' metrics were read every 10 s, and `/proc` every second.
Three figures in a cell are the median, the 90% and the last node. A phase has a fixed length, so "last" means slowest or busiest. Rows below the sites leave out each phase's ramp.

| | day | closure | night | morning | whole run |
| --- | --- | --- | --- | --- | --- |
| **mean, ms** | **6.4** | **8.5** | **80.2** | **14.2** | **23.2** |
| typical request; slowest 1% | 0.37; 155 | 0.44; 196 | 65; 255 | 0.34; 173 | 0.46; 196 |
| simulated, with free CPU and disks | 6.0 | 7.9 | 70.6 | 13.4 | 20.8 |
| measured, once settled | 5.95 | 8.4 | 82.5 | 6.0 | |
| **limit** of these protocols, settled | **5.4** | **7.8** | **75.3** | **5.4** | **19.3** |
| limit of any protocol, with perfect clocks | 2.9 | 3.4 | 45.9 | 2.9 | 11.1 |
| ms of the whole run's mean, above the simulation | 0.11 | 0.24 | 1.95 | 0.10 | 2.4 |
| mean of the median site; of the last | 6.5; 7.0 | 8.5; 8.9 | 76; 138 | 12; 22 | 22; 36 |
| the last site | Singapore | Rotterdam | Singapore | Singapore | Singapore |
| a node's CPU, cores | 0.73, 0.93, 1.01 | 0.94, 1.06, 1.16 | 1.20, 1.74, 1.95 | 1.04, 1.27, 1.30 | 161 µs an operation |
| its loop is busy, % | 16, 22, 24 | 22, 27, 36 | 49, 83, 85 | 15, 22, 23 | |
| a packet waits for the loop, ms | 0.02, 0.03, 0.03 | 0.02, 0.04, 0.05 | 0.17, 0.60, 0.73 | 0.04, 0.06, 0.06 | |
| its log is syncing, % | 31, 45, 48 | 36, 54, 57 | 68, 77, 79 | 30, 41, 47 | |
| one sync, ms | 0.9, 1.4, 1.5 | 0.9, 1.2, 1.2 | 2.0, 2.1, 2.2 | 0.9, 1.2, 1.3 | |
| it writes, MB/s | 11, 15, 16 | 8, 12, 13 | 28, 38, 44 | 12, 30, 55 | |
| it sends to other sites, MB/s | 1.8, 5.5, 5.5 | 1.5, 7.9, 9.8 | 4.4, 73, 80 | 3.1, 4.5, 5.5 | |
| the busiest node | singapore-2 | newark-1 | rotterdam-2 | genoa-2 | |
| the machine is computing, % | 27 | 34 | 53 | 40 | |
| in the kernel, sending and writing, % | 14 | 18 | 16 | 15 | |
| idle, waiting for the disk, % | 6 | 5 | 9 | 7 | |
| idle, waiting for packets, % | 45 | 33 | 19 | 38 | |
| withheld by its host, % | 8 | 9 | 3 | 0 | |
| some thread waits for a core, % of the time | 5 | 12 | 26 | 5 | |
| the disk: MB/s; flushes a second; busy, % | 248; 4,550; 82 | 227; 4,940; 89 | 524; 3,190; 95 | 387; 4,150; 78 | |

**How the limits were counted.** They count only the delays between sites. The first gives each slice of keys its best plan at once, with three hops for a write. The ramps raise it from 19.3 to 19.8.
The second solves a linear programme for each slice: a write takes at least the round trip to the nearest other site, and a write and a later read elsewhere together take at least the way between them.
The simulation is `TestPlay` at 0.03 of the rate and rows, with one node a site. It includes the ramps, the time to adapt, and syncs. Its settled night is 77.7.

**Why the last were last.**

- **Singapore is last because it is far.** At night the written groups are led from Rotterdam, 150 ms away. The simulation gives it 123 ms, and the machine adds 15, against 7 or 8 in Rotterdam, Genoa and Newark.
- **Rotterdam's nodes are busiest because they have more work.** They lead the night's groups, and send each entry to four sites. No store stalled, and no node was slow by itself.
- **The slowest 1% are writes, and nearly all their time is distance.** By day a put waits for the farthest reader, 150 ms.
- **Dusk costs 0.8 ms.** Seconds 170 to 190 have a mean of 100 ms, against 78 simulated. The first 40 s of the night have 39 switches, and 56 snapshots of 3.9 GB that move replicas between the nodes of a site.
- **The rest of the night costs 0.9 ms:** 84.8 against 77.7. A put waits for part of one sync and all of the next, on a disk that is 95% busy, and crosses several loops.

So the nodes mostly wait, and for the speed of light. Making them cheaper can gain at most 2.4 ms here, and `--clock-error` gains 4.6 in the simulation. Cheaper nodes are worth more as capacity.

## What one machine cannot answer

At night this machine has a fifth of its cores idle and its disk full, so it cannot play twice the rate. These questions were written before the runs.

1. **Do 15 machines of 8 cores hold three times the rate,** with a night of 110 ms and nothing failed? [An earlier build](real-size.md) failed at twice. What limits a leader, and what breaks first beyond that?
2. **Does losing Rotterdam at night,** at the full rate, fail nothing elsewhere and hold no key for 2 s?
3. **Do 40 machines hold 16 GB each,** of values that do not compress, through a destroyed machine and a site that is cut off? That is 640 GB, and this machine has 70.
4. **Do 380 nodes form a cluster?** This machine lacks the cores for their heartbeats.

[The rehearsals](rehearsals.md) answer the last two. All these runs took 307 core-hours.

## Fifteen machines of 8 cores

023b18e1, on a new store each time, with a generator of 6 cores in each site, and [the same tunnel](real-size.md#method) as before. Each column is one shortened run, and no answer was wrong.
**The hosts withheld up to half of some machines' time,** and not always the same machines', so these figures are worse than the earlier ones and cannot be compared with them. The limits are as above, plus about 5 ms for the tunnel.

| rate; length | 1; 0.6 | 2; 0.3 | 3; 0.6 |
| --- | --- | --- | --- |
| **mean, ms** | **52** | **249** | **1,241** |
| typical request; slowest 1% | 8.5; 586 | 10; 4,293 | 13; 10,000 |
| day; closure; night; morning | 18; 25; **167**; 25 | 24; 27; **719**; 669 | 22; 620; **3,873**; 1,585 |
| failed: in all; of the night | 0 | 161,928; 2.9% | 1,571,811; 14.5% |
| CPU, µs an operation | 211 | 138 | 108 |
| *at night:* mean of the median site; of the last | 154; 229 | 677; 1,369 | 4,234; 8,661 |
| computing, cores | 1.2, 1.6, 1.6 | 1.8, 2.2, 2.2 | 2.1, 2.5, 2.5 |
| in the kernel, cores | 0.7, 0.7, 0.8 | 0.7, 0.8, 0.8 | 0.7, 0.7, 0.7 |
| threads waiting for a core | 0.8, 1.4, 1.6 | 1.0, 1.6, 1.6 | 1.3, 1.8, 1.9 |
| withheld by the host, % | 10, 38, 46 | 8, 26, 39 | 7, 30, 57 |
| loop busy, % | 71, 91, 92 | 92, 97, 97 | 97, 99, 99 |
| a packet waits for the loop, ms | 0.7, 7, 31 | 9, 25, 42 | 22, 61, 103 |
| one sync, ms | 1.3, 4.1, 6.3 | 1.7, 4.0, 6.7 | 2.5, 6.2, 24 |
| sent to other sites, MB/s | 8, 58, 65 | 17, 95, 110 | 34, 95, 98 |

**The last were on slower machines.** At the plain rate the longest queue was on a leader that lost 46% of its time, and at three times on a follower that lost 57%. That site failed first, and already in the closure.
But machines that lost 2% also had queues of 25 to 67 ms at three times the rate, so calm hosts would not have met the aim.

**Losing Rotterdam.** It was cut off for 22 s, after 45 s of night at the full rate. The other sites failed nothing, and every written row was read back. Their slowest requests took **2.0 to 3.9 s**, where the aim is 2; the second before, they took 0.5 to 1.2.
Some took over 2 s in each of the four seconds after the cut, and one took 2.3 s around the healing. The cause was not traced.

## The same machines again

0424cc24, with a cheaper loop, on the 15 calmest of 25 such machines. Their hosts were crowded again within minutes. Each column is one run of 0.6 times the length, and no answer was wrong. **Both failed.**

| rate | 2 | 3 |
| --- | --- | --- |
| day; closure; night; morning, ms | 31; 33; **1,240**; 696 | 39; 345; **4,079**; 1,400 |
| failed: in all; of the night | 843,265; 9.2% | 1,203,639; 10.7% |
| CPU, µs an operation | 132 | 106 |
| withheld by the host at night, %: median, 90%, most | 9, 30, 54 | 10, 26, 30 |

At twice the rate the longest queue, 102 ms, was on the machine that lost 54%. At three times every loop was 95 to 100% busy, on 2.3 to 3.5 of the 8 cores.
**The longest queues were then on followers.** In four sites a node that led little had a queue of 58 to 70 ms, and wrote the most: 142 MB/s in Genoa, against 41 and 24, on a machine that lost nothing. A minute of night did not even that out.

**Losing Rotterdam** at the plain rate was worse than before: 57,335 requests of other sites were refused, in the seven seconds after the cut, until the generator's allowance for retries was spent. Every written row was read back.
The median machine lost 12% of its time, and [one successor 57%](losing-the-hub.md). The night before the cut took 111 ms.

## What limits a node of 8 cores

One node in each of five sites, at the plain rate, has the load of fifteen at three times. That was run five times, on builds from d54c8792 to 85cb2f74. Two runs lost over half of a machine, and show nothing.

- **Following costs four fifths of what leading does.** In the calmest run a node that led little used 3.2 cores, and the busiest leaders 4.0, of which about 0.4 was an experiment's spinning. The tunnel and the kernel took about 1.3 more. So spreading leaders gains little, and they did spread over three sites.
- **The loop is full at half of the machine.** A third of its time is not forked. Inputs take 0.38 of it, of which the longest task is 0.22, and applying takes 0.29, of which the longest is 0.23. So unlimited threads could add about a third.
- **Calm stretches took 113 to 140 ms,** but the steady night took 246, because leaders drifted back to Rotterdam until it was saturated again. `shapeshift_loop_load` supposes that more threads would shorten a step in proportion, so a full loop seems to have room.

| tried, none kept | result |
| --- | --- |
| helpers that spin for 0.4 ms between steps | They start in 10 to 70 µs, not 150 to 300. The steps took as long, and their tasks a fifth more CPU. |
| the longest task first | no change |
| three times the threads for a step | steps about 5% shorter, which is within the noise |
| two nodes on each machine | 292 µs an operation against 222 to 246, and more failures. One run, with one machine a quarter withheld. |
| a load that allows for the longest task, and no new leaders for 30 s after a spill | not judged: these were the two runs that show nothing |

The first three alternated every 4 s within one run. Their patches, with the switches that alternated them, are in commit de899781. **What stands in the way** is the cost of applying a night's writes, on every replica, behind one barrier for each step. We expected wake-ups or the collector, which marks for 25 ms every 4 s.
