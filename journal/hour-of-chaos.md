# Another hour of chaos

**Summary.** [The latest hour](#the-hour-on-v030) kept every promise. An hour of `shapeshift chaos` on 614ea296 lost one write, after a `recover`, and broke the 2 s bound 1,359 times. 1,314 of those
came while the machine was out of memory. The other 45 were for contended keys, were all answered, and were at most 2.84 s late; 38 of them fell in a refill.
So did six pins that took up to 14.9 s. **Those delays are not fixed.** [long-runs](long-runs.md) has the earlier hours, and three later runs are [at the end](#the-hour-after-the-last-fixes).

    shapeshift chaos --duration 1h --seed 1

It ran once, with 15 nodes on six cores of their own, of which the default load takes [five or six](long-runs.md#before-snapshot-reads). The disk was shared with heavy work, which saw syncs of
up to 300 ms. Neither CPU nor syncs were recorded. There were 236 faults and 2,460 changes, and 1,739,197 requests: 1,509,295 answered, 62,928 not applied, and 166,974 unknown.

| row | checked | broken | cause |
| --- | --- | --- | --- |
| 1 no acknowledged write is lost | 1,260,920 | 5 | [one write](#the-lost-write) |
| 2 each key is linearizable | 5,304,734 | 1 | the same |
| 2 all is strictly serializable | 1,451,540 | 1 | the same |
| headers are an exact order | 1,509,295 | 5 | the same |
| 5 a switch delays at most 2 s | 392,107 | 1,358 | 1,314 out of memory, 37 in refills, 7 beside silent nodes |
| 5 served within 2 s of a fault | 709,245 | 1 | a refill |
| a change is carried out | 2,090 | 8 | 2 out of memory, 6 in refills |

Every other row was kept.

## The lost write

A transfer's write to `chaos-1/5/0106/a1`, sent just before the `recover-group` of 05:52:13. Clients read it from a healthy group after the loss, and `recover` listed it and rolled it back. That is [fixed in part](bug-read-since-loss.md).

## Out of memory

Other work exhausted the machine's memory. All 31 stalls of the recorder lie between 06:07:43 and 06:08:04, for 17.2 s in all and 5.8 s at most.
The 1,314 requests were sent between 06:07:44 and 06:08:04. They include every one that failed, and every one for unshared keys; the worst was 19.3 s late.
A merge (19.9 s, timed out) and a pin (27.1 s) waited through it. A site was being refilled too.

## Late requests in refills

`chaos` takes a fault to be over once the nodes serve, which is when an emptied node begins to be refilled. Each of these was sent within about 7 s of that.

| sent at | after | late | worst | snapshots installed, and elections |
| --- | --- | --- | --- | --- |
| 05:53:02 | `recover-group` | 1 | 2.39 s | 446 and 130, in 7 s |
| 05:55:53 | `recover-cluster` | 5 | 2.64 s | 1,583 and 430, in 16 s |
| 05:57:01 | `replace-node` | 1 | 2.14 s | 233 and 112, in 7 s |
| 05:57:52 | `power-cut-rollback` | 8 | 2.30 s | 589 and 459, in 8 s |
| 05:58:53 | `recover-group` | 4 | 2.33 s | 596 and 201, in 8 s |
| 06:01:27 | `recover-cluster` | 16 | 2.78 s | 1,826 and 680, in 18 s |
| 06:04:06 | `remove-node` | 1 | 2.16 s | 259 and 199, in 6 s |
| 06:08:59 | `power-cut-rollback` | 2 | 2.20 s | 1,082 and 462, in 15 s |

Everything was slow in those seconds. The quickest tenth of gets took up to 30 to 180 ms, where the hour's figure is 1 ms. The median snapshot within a site took 50 to 390 ms, and not 11,
and the median insert of unshared keys 550 to 1,090 ms, and not 211. A transaction on contended keys waits for several such writes in turn.

The request of 05:57:01 shows it. It needed three keys, in three prefixes that were all being switched, as a site came back. Three older transactions wanted two of
those keys, and ended at 01.9, 02.3 and 03.0. It ended at 03.6.

That the refill is what slowed the nodes is a coincidence in time, eight times out of eight, and not an experiment. Whether they lacked CPU or the disk is not known.
The disk is not the whole cause: with its data in memory, a run of five `recover-cluster` on 37d47dd4 still had two requests late, by up to 2.15 s. Its cores were about 80% busy then, and its longest change took 8.3 s.
A second such run, of two recoveries, had 3,857 requests late or failed (by up to 9.3 s) and three slow pins (up to 23.2 s). The recorder stalled 11 times, nodes' health worsened 633 times in 40 s,
and other work was seen on its cores just afterwards. It was not traced further.

## Late requests beside silent nodes

Seven requests of 05:30:39 to 41 were up to 2.84 s late, with no burst of snapshots. Inserts were already taking 400 ms, just after three pins. Then two nodes in different sites fell silent at the same moment,
a third followed, and readers were evicted. The recorder did not stall. The shared disk is the suspect, but **why they fell silent was not traced**.

## Slow pins

| asked at | after | took, not counting the fault |
| --- | --- | --- |
| 05:55:49 | `recover-cluster` | 12.5 s |
| 06:01:25, 25 and 27 | `recover-cluster` | 12.3, 13.4 and 14.9 s |
| 06:08:48 | `power-cut-rollback` | 11.6 s |
| 06:14:37 | `recover-cluster` | 13.5 s |

All six ended well. Each overlapped a refill of 1,000 to 2,200 snapshots, which went on throughout. After `recover-cluster` nine of the fifteen nodes are empty, and the groups must get voters
and readers there. `chaos` keeps four prefixes pinned, and [pinned groups queue among themselves](bug-refill-burst.md). Replicas were also moved again within their sites, to even those out.
At 06:01:25 one site's uncapped link was [judged full](bug-stuck-switch.md) as well, at 3 Mbit/s. The logs do not say which group a pin waited for last.

These pins covered small groups, and far fewer than those that are slow in the simulation. **No test shows this case.** A script for it was begun, and did not get as far as the refill.

## The hour after the last fixes

It was run once more, on 9dba461d, with eight cores and the disk to itself. **It lost no write and gave no wrong answer, but still exited with 1.** There were 239 faults and 1,757,433 requests, of which 1,528,163 were answered.
The recorder never stalled. Recoveries announced the loss of up to 14,103 writes.

| row | checked | broken | the worst |
| --- | --- | --- | --- |
| 5 a switch delays at most 2 s | 394,190 | 18, in two bursts | 2.63 s; 1.19 s on unshared keys |
| 5 served within 2 s of a fault | 718,266 | 6, in one burst | 2.64 s; 1.73 s on unshared keys |
| a change is carried out | 2,113 | 4 pins | 13.3 s |

All 24 late requests were for contended keys, beside pins that were under way. They were not traced further. An earlier run, on 189291ec, was interrupted within half an hour and left no result.

On that commit 16,000 new seeds of ten families lost no write and gave no wrong answer. [One](bug-woken-leader-voters.md) failed another check. `TestSeeds`, `TestCongested` and `TestGivenUp` did not finish their shares.

## The run that ended after 29 minutes

The same command ran on 74f1ac49, with eight cores of its own. **Other work shared the disk,** and kept the machine's other cores busy. The CPU and the disk were sampled each second.
**It lost no write and gave no wrong answer, but ended early, and exited with 1.** There were 99 faults and 833,041 requests: 720,173 answered, 38,211 not applied, and 74,657 unknown.
Recoveries announced the loss of up to 2,481 writes. The recorder stalled twice, for 66 ms at most.

It ended when `rollback` put back a disk from before a `recover-cluster`. The node refused to start on it, as it should, and `chaos` took that for a crash. [That mistake is fixed](test-changes.md#with-a-rollback-to-a-store-that-was-replaced).

| row | checked | broken | the worst |
| --- | --- | --- | --- |
| 5 a switch delays at most 2 s | 164,210 | 201 | 3.68 s, on unshared keys |
| 5 served within 2 s of a fault | 367,020 | 318 | 3.90 s; 2.95 s on unshared keys |
| a change is carried out | 937 | 2 | 16.7 s |

Every other row was kept. The two changes were pins to `rowaa` during that last rollback, after which the node stayed down with no fault to excuse it. No other change took over 8.9 s.
These are all 519 late requests. Eight of them ended in an error.

| sent at | around | late | worst | cause |
| --- | --- | --- | --- | --- |
| 19:33:08 | `cut-one` | 29 | 2.81 s | the shared disk |
| 19:35:24 | the end of `cut-in` | 1 | 2.03 s | a heal |
| 19:36:15 | the end of `cut-minority` | 193 | 3.68 s | a heal |
| 19:41:36 | a site's return in `replace-node` | 1 | 2.59 s | a heal |
| 19:42:48 | the end of `cut-minority` | 125 | 3.90 s | a heal, by its timing alone |
| 19:44:45 | the refill after `wipe-site` | 1 | 2.19 s | perhaps removed nodes |
| 19:47:44 | the refill after `rollback` | 2 | 2.37 s | perhaps removed nodes |
| 19:50:15 | `pause-site` | 5 | 2.29 s | the shared disk |
| 19:50:38 | the refill after `retire-node` | 162 | 3.74 s | no idle CPU |

**Heals, 320.** Nodes opened seven connections for each that they needed, and took peers to be back too early. That is [fixed in part](bug-heal-storm.md).

**The shared disk, 34.** Other work wrote 1.1 to 1.6 GB/s for four or five seconds, each time as a site failed. The mean write took 15 to 143 ms, and not 0.3. In the first, elections ended 2.5 s after the cut, [as on any slow disks](bug-slow-disk-elections.md).

**No idle CPU, 162.** A new node was sent some 300 snapshots in five seconds, and three pins began. The cores were 2 to 6% idle, where they were usually about 20%, and gets took a second at every node. **This is not fixed, and what used the CPU is not known.**
A smaller refill was profiled, of 300 empty groups on four cores. Pebble's flushes and compactions took a fifth of a core, ticks as much more, and reopening Raft at each change of voters 0.15. No one item stood out.

**Removed nodes, 3.** These were for contended keys, while a new node was waiting on nodes that had been removed. An old descriptor named those, and each took a second to be found Down. Its own first gets took up to 4 s, which `chaos` does not judge.
The router now passes over removed nodes (`route/testdata/removed`). That this made the three late is a guess. Nor does it explain the node of 19:50:38, which logged no such wait and held every request for 5 s.

### After those fixes

`chaos --seed 8` ran on the same cores with only cuts, pauses, refills and recoveries, and its data in memory. It had the store's fixes but not that of `chaos`, so it ended at such a rollback too, after ten minutes and 43 faults.
It kept every row. The longest delay was 1.53 s, and the longest change 4.6 s. Its cluster was younger and its disk quicker, so it does not show that an hour would pass.

### A wrong guess: the lab's relay

On eight cores one goroutine carries every link, and about 100 of its sockets had unread bytes whenever they were sampled. So it seemed to be saturated throughout. Measured in that later run, it was 1 to 8 ms late by the minute, and 44 ms in its worst second.
In two runs of 80 s, one relay was 2.0 ms late on average and three were 0.2. Both kept every row, with longest delays of 1.09 and 0.99 s. So the lab is unchanged.

## The run that a crash ended after 45 minutes

The same command ran on 0c3342fa, with eight cores of its own. An audit shared the disk, and the machine's other cores were busy.
**It lost no write and gave no wrong answer, but a node crashed, and it exited with 1.** There were 161 faults and 1,292,516 requests: 1,105,056 answered, 53,557 not applied, and 133,903 unknown.
Recoveries announced the loss of up to 7,555 writes. The recorder never stalled.

| row | checked | broken | of those, failed | the rest |
| --- | --- | --- | --- | --- |
| 5 a switch delays at most 2 s | 232,820 | 661 | 661 | none; the longest delay was 1.18 s |
| 5 served within 2 s of a fault | 558,206 | 490 | 71 | 413 on contended keys, by up to 4.04 s, and 6 on unshared ones, by up to 2.46 s |
| a change is carried out | 1,472 | 5 | 1 | four took 12 to 24 s, while that node was down |

Each failure that the checker printed was a connection that the crashed node refused.

**The crash** was the index out of range in `control.enrolment.leave` that [100 nodes also showed](real-size.md#what-broke). This build was made just before that fix. **No hour has been run since it.**

**The worst delays** fell in the refill after `retire-node`, as in the run before. In 15 s the nodes logged 371 snapshots and 224 elections, and found a peer's health worse 108 times.
The other late requests were not traced one by one. The cost of a refill is the thing to profile next.

## Two runs with the data in memory

Both were of 87ac63d7, and had seed 1, every kind of fault and eight cores, on a machine whose other cores were busy. **The lab was on a tmpfs,** so they say nothing about slow syncs.

**A run of 15 minutes exited with 0.** There were 66 faults and 437,362 requests: 371,595 answered, 17,920 not applied, and 47,847 unknown. The recorder never stalled.
The longest delay was 0.72 s away from faults, and 1.38 s around them. The longest change took 13.1 s, which the checker allows only to a pin whose site has failed repeatedly.

**The second was of an hour.** Its CPU was sampled each second. In its first 46 minutes it had two episodes of slow requests:

| sent at | around | took over 1.8 s | idle CPU |
| --- | --- | --- | --- |
| 10:41:43 | the start of `cut-one` | one, on contended keys: 2.36 s | 6 to 18% |
| from 10:50:14 | a site's return in `replace-node` | 68, of which one took 3.16 s | 1% or less, for five seconds |

In eight seconds of the second episode the nodes logged 360 installed snapshots and 138 transfers of leadership.
The cores also grew busier as the run went on: about 40% idle in minutes 2 to 12, and 29% in minutes 32 to 42.

**It exited with 1.** In 221 faults and 1,757,262 requests, no write was lost and no answer wrong. Forty requests for contended keys were delayed by over 2 s: 4 in switches alone, by up to 2.29 s,
and 36 around faults, by up to 3.00 s. Of those, 26 were during one `cut-two-links`. Unshared keys were delayed by 1.63 s at most. None of this has been traced, and nothing was fixed.

## Short runs on an aged store

Those late requests have since been traced. [Waits for locks add up](bug-lock-backlog.md) when commits are slow, and they were slow because the cores were full.
[Watches' polls](bug-wide-watch-polls.md) and [a refill's compactions](bug-refill-compactions.md) were the largest items. Only the polls are fixed.

**Why there were 617 groups.** That hour's logs have 708 splits for traffic, and no merge but the 330 that `chaos` ordered. Neighbours merge after ten minutes with no request, and the load scans each old range every 90 s or sooner.
Moving a replica, or recovering its group, also starts the ten minutes again. That is [the rule as designed](splitting.md#load-size-and-merging), and it is unchanged.

All these runs had seed 1, eight cores, their data in memory, and every node profiled. The first was of d7c60b98, with every kind of fault. It was interrupted after six minutes, as its store was too young to show anything.
Its longest delay was 1.16 s, and it kept every row.

The others lasted about three minutes. In their first minute a script split off 600 groups, and put 512 keys in each, or 256 in the first run. The checker rightly objects to those keys, so it was let finish only in that run.
The table has the answered writes of contended keys after the first minute, in ms. Faults were `wipe-site`, `replace-node`, `retire-node` and `cut-two-links`.

| build | p99 | slowest |
| --- | --- | --- |
| d7c60b98, with cut links alone; a pin took 11.0 s during the script's splits | | delayed by 1,410 |
| d7c60b98 | 1,027 | 2,220 |
| with the polls fixed | 1,056 | 2,753 |
| and compactions that wait for eight flushes; not kept | 771 | 1,480 |
| or compactions at six sublevels, twice; not kept | 832, 653 | 1,751, 1,295 |

The slowest of the second row came in a refill, and that of the third while two links were cut. So the fix does not by itself keep the bound, and single runs cannot rank these builds.

## The hour on twelve cores

It ran once, on 5fd3f82f, with the polls fixed, twelve cores of its own and **its data in memory**. The machine's other cores were busy, and in the last twenty minutes the host often withheld a sixth of these.
**It lost no write and gave no wrong answer, but exited with 1.** There were 230 faults and 1,782,293 requests: 1,512,415 answered, 77,100 not applied, and 192,778 unknown.
Recoveries announced the loss of up to 16,030 writes. The recorder never stalled.

| row | checked | broken | the worst |
| --- | --- | --- | --- |
| 4 a minority refuses within 2 s | 13,392 | 815, in four cuts | not refused 4.35 s after the cut |
| 5 a switch delays at most 2 s | 294,777 | 12 | 2.45 s; 2.23 s on unshared keys |
| 5 served within 2 s of a fault | 733,093 | none | 1.59 s; 1.06 s on unshared keys |

Every other row was kept. The longest change took 14.0 s, which the checker allowed. The bound around faults was kept, but with half as many cores again, so that says little about the fix.

**The minority's requests** are a new failure. The cut-off nodes refused requests at first, and then held all of them until the cut ended. It is put down to [a wait for the system group after a recovery](bug-screen-waits-in-a-cut.md),
which a fix to leases had just added.

**The twelve late requests** were sent in the first second of the load. Every request that took over 2 s then went to one node, which had joined the new cluster and begun to serve 0.1 s before the load.
Plain gets were among them, and all ended within 0.3 s of each other, so they are unlike a chain of locks. Four pins were splitting and moving the first group. **This was not traced.**
The short runs above were of earlier code, and the two that were checked did not show it.

### An attempt to repeat the twelve

It failed, so there is no test.

- **A wrong guess:** that the node was ready before it had read the users and roles, which every request waits for. In the two whole logs that were read, it had those 2 to 3 s before the cluster was founded.
- Four new labs of fifteen nodes were given four pins as soon as they were ready, and a get at each node. In the three whose results were kept, the slowest took 96 ms.
- The simulation founded 43 such clusters, with nodes that started up to 3 s apart. Each at once had four random pins, and 600 gets and puts in 3 s. The slowest took 0.54 s.

Nodes of a new cluster all begin to serve as its founding ends, which is just before the load. So that does not set the slow node apart.

## An hour that kept every promise

It ran once, on 4579a0be, with seed 1, unchanged limits, twelve cores and **its data in memory**. **It exited with 0.** No hour has been run on later fixes.
There were 230 faults, and 1,498,518 requests were answered, 82,432 not applied and 182,758 unknown. The checker excused 15,505 writes for the losses that recoveries announced.
The longest delay was 1.87 s in a switch and 1.42 s around a fault. A minority's last answer came 1.22 s after its cut.

## The hour on v0.3.0

It ran once, on 6c345ff4, with seed 1, unchanged limits and **its data in memory**, on twelve cores that other work used at the lowest priority. **It exited with 0.** A few fixes came after it.
There were 212 faults, and 1,516,126 requests were answered, 71,196 not applied and 172,417 unknown. The checker excused 12,037 writes for the losses that recoveries announced.
The longest delay was 0.83 s in a switch and 1.38 s around a fault, and the slowest change took 7.0 s. Judging the record took five and a half minutes, on one core and with 6.5 GB.
