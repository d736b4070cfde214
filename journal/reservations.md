# Reserving a site before moving there

**Summary.** When traffic changes, every leader sees the same figures and moves to the same site, whose nodes then fill
up and refuse work. Leaders could go on guessing what the others are doing, ask the node that would take the load, or
leave it to one central planner. They now ask, and a group that is refused takes its next best plan. On 15 machines kept
about 90% busy, the old build failed 148,474 and 39,296 operations in two runs, and the new one none, though the builds
differ in more than this. Twice the benchmark's rate is still missed: those machines cannot carry it under any plan.

## The problem

At twice the rate of `harbourline.yaml`, nine groups once switched to `owner@rotterdam` while its loops were 95 to 98% busy. Each leader
kept a guess of what it had lately sent to a site, multiplied by the number of sites, and compared that with the *median* node there.
It knew nothing of its own site's other nodes, or of the node that would in fact lead.

## The design

`control/reserve` is the two ends, and `control/reservations.go` ties them to the controller.

- A **claim** is a share of a node's capacity, and bytes a second in and out of its site. It goes to the node that holds the group's replica there.
- That node grants it if its expected use, its recent grants and the claim stay under 90%. A switch that saves less than a tenth must leave
  12% more, so small gains do not take the room that relief needs. A node that refuses requests grants no CPU.
- **Nothing is released.** A grant counts in full for 1.5 s and fades over 1.5 s more. Load that is slow to arrive, as a
  handover that waits or a replica's snapshot, is claimed again meanwhile. So there is no state to lose.
- A site's nodes tell each other at once what they have granted of its link, if that has a known capacity.
- **Most switches wait for no answer.** Each load report offers its receiver a share of half the sender's room, which slight claims take
  without asking. A plan that saves a tenth is asked for while it earns its credit. A tick's requests share one message for each node.
- **A refused plan earns no credit** for 2 s, so the next best wins. At night that is mostly Genoa, at 3% more latency.
- Failover, policies, pins and evacuation never ask. A plan that keeps its leader claims no CPU, so there is always a way off `rowaa`.
- **Both sides look ahead.** The claim is priced from the traffic that is expected in 2 s, with the reads that the new plan would bring.
  The node adds its own rise over the last 2 s, since every replica's work grows with the writes.

This replaced the guess, its limit on switches, spill's own accounts, and the rule that no leader moves while the cluster is overloaded.

One planner for the cluster was rejected on paper: it would need every group's traffic, and would be one more thing to elect.

## Busy is not used

The first build took a loop's busy share for its utilization. At the plain rate it made 40 refusals while Rotterdam's loops were 40 to 90% busy,
and at twice the rate a saturated node found nobody to take its leaders. A loop with time to spare spends it on small batches. One node, in two runs:

| work, thousands of reads' worth a second | 69 | 108 | 155 |
| --- | --- | --- | --- |
| busy | 62 to 66% | 86% | 100%, and refusing |
| a turn, ms | 0.5 | 2.3 | 8 |

The others were alike, so utilization is taken as **the square of the busy share**. That is a fit to one kind of machine. On a loop with no
such economies it is too hopeful, and spilling has to put that right. The length of a turn shows saturation better, but cannot price a claim.

## Spilling sooner

A node used to spill leaders only at 98% busy, 6% of its time a second, and only if no neighbour had room for its replicas. But a replica moves by
snapshot, and one node refused work for 6 s while it waited for that. It now spills when it *expects* to be full, in proportion to the excess, its larger groups
first, and at any cost in latency once it refuses work. On the tests' sketch a steep rise leaves it full for 1.6 s, against 5.8 s.
It overshoots there: it keeps 1 leader of 20 where 8 would fit, and the rest must earn their way back.

## What held requests in a switch

We logged every step of each handover. The median stopped its group for 0.3 s, saturated or not. The long ones had three causes.

- **Voters deposed the heir.** They learned who had won from its first entries, which crossed an ocean on connections that had been idle. After about
  0.45 s they held another election: 2.1 s in all, *by day*. An heir now announces itself on the control lane.
- **The heir gave up on its own votes.** An election round allowed 50 to 150 ms beyond the distance, and with turns of 100 to 300 ms the votes took
  longer. That cost 2.6 s, on five nodes that shared two cores. In a handover the round now grows with the lateness of heartbeats. Failover is as it was.
- **A saturated leader waited 2 s for a quiet moment** that never came, with its queue growing. It no longer does.

The rest of what the report calls a switch's delay is the overload's own queue. Switches that moved no leader, and took 0.2 to 0.4 s, were charged up to 2.4 s.

## CPU

Searching queues for overdue work took 15% of a saturated loop. Each queue was held to a twentieth of the time, but a node has dozens. They are now searched up to eight times more rarely
while it is saturated, young locks that nobody wants are passed over, and a group looks for a request among its newest records first. None was timed alone, and the cost of an
operation at the plain rate did not change (361 and 362 µs). `FullReplicas` did not show in the profile. All decoding of entries is 5 to 7% of a loop, mostly as a follower, so the leader's was left.

## Measured

15 virtual machines of 8 cores and five generators, with the delays of `five-regions.yaml`. The workload is `harbourline.yaml` with all its rows, cut to 12 s of day, 14 s of
closure and 28 s of night, which falls in 5 s. We had three sets of machines. The first was the quickest, and within a set they differed by up to twice. Every run is here, and no answer was wrong.
"Stop" is the longest time from an invitation to the heir's first entry being applied. "Delay" is the report's, at night.

| machines | rate | build | failed | night's mean, ms | delay, s | stop, s |
| --- | --- | --- | --- | --- | --- | --- |
| third | 1 | 654249d | 5,930 | 155 | 1.5 | |
| | 1 | **final**\* | **0** | **97** | 0.9 | 0.8 |
| | 1.25 | 654249d, seeds 1 and 2 | 148,474; 39,296 | 893; 316 | 4.0; 4.7 | |
| | 1.25 | **final**, seeds 1\* and 2 | **0; 0** | **111; 112** | 1.1; 0.9 | 1.0; 1.0 |
| | 1.5 | final\* | 220,418 | 1,068 | 2.5 | 1.0 |
| | 2 | final | 722,016 | 2,272 | 3.4 | 0.9 |
| second | 1.5 | 654249d | 318,046 | 1,422 | 8.5 | |
| | 1.5 | before the rarer searches, and stricter grants under overload | 421,078 | 1,801 | 9.2 | 1.8 |
| | 2 | the same | 1,166,372 | 3,208 | 5.6 | 1.7 |
| first | 1 | the first build\* | 0 | 84 | 1.1 | 0.9 |
| | 2 | 654249d | 576,334 | 1,860 | 10.4 | |
| | 2 | the first build, and again\* | 355,269; 380,973 | 1,024; 1,282 | 2.2; 4.4 | 1.2; 2.1 |

\* With link capacities ignored. During the bulk load these builds took busy tunnels for full links, which in three runs failed 16,000 to 58,000 operations as the day began.

At 1.5 times the rate nearly every loop of the third set was 90 to 100% busy, Singapore's too, and some of the fullest led nothing. Every replica applies every write, so only
more cores for a node, or more nodes, can carry that. The machines on which 654249d once failed only 14,152 operations at twice the rate must have been far quicker than any of these.

## Not known

- The whole of `harbourline.yaml` was not run, nor 100 nodes, nor a lab whose nodes share one machine. Where all loops look 95% busy because they share cores, leaders now stay where they are.
- The old and new builds differ in much besides reservations, so the table does not divide the gain.
- A replica that is moved inside its site is counted by its receiver, but does not ask.
- With these changes, seed 67 of `TestCutLinks` once held a read across groups for 2.135 s. No leader changed meanwhile. A split restarted the read, the cut lost its
  delegate's answer, and it then took several rounds over a detour of 254 ms. That is the kind of miss that [cut links](cut-links.md) leaves open, and it is **not mended**.
