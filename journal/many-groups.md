# Thousands of groups on busy nodes

**Summary.** With free CPU, 3,000 groups cost 4% more latency than a few dozen. The rest of the gap in [runs.md](runs.md) appears when loops fill at nightfall,
and two rules of the controller then kept them full. Those are mended. Planning stays on the loop, since with 1,000 replicas it is about a tenth of the night's work.
A restart with thousands of replicas had three costs that grew with the square of the groups, and iterations so long that the node was suspected again and again.
A cluster with a quarter of a core for each node still collapses when thousands of groups switch.

Real processes here shared four cores of a machine whose load average was about 100, so their times differ by up to twice from run to run.
The simulation's figures are deterministic.

## Lag or CPU?

Harbourline at 0.3 of its rate and a quarter of its length, on the sketch, which has real controllers and free CPU. Mean ms:

| groups | whole | day | closure | night | morning | switches |
| --- | --- | --- | --- | --- | --- | --- |
| 39 | 20.46 | 6.07 | 6.97 | 69.5 | 15.1 | 111 |
| 3,003 | 21.30 | 6.19 | 6.97 | 71.4 | 18.4 | 10,059 |

Five real nodes at 0.03 of the rate, which is a third of what each of 15 has at 0.3. Seconds of CPU in 8 s of the night, one profile each:

| | 18 groups | 1,000 |
| --- | --- | --- |
| the loops | 8.53 | 12.31 |
| loading replicas into the processor's cache; partly within the other rows | 0.43 | 1.42 |
| the controller's tick | 0.43 | 1.14 |
| ticks of replicas, without the flushes that follow | 0.24 | 0.78 |
| starting consistency checks | 0.03 | 0.35 |
| counting the replicas | 0.10 | 0.28 |

The controller's work is bounded, and hardly grows with the rate. Another thread would need a copy of each replica's state, and reading that is much of the cost. It was not built.

## A busy nightfall

In one real run every loop was over 84% busy, and the night stayed between 226 and 368 ms to its end, with most groups under `rowaa` or `subset`.

- **A run asked for room at one place after another.** A refusal barred one plan of about 85, for 2 s, and the next had to earn its verdict afresh. So the plan that
  drops the readers and keeps the leader, which needs no room, seldom had its turn. A verdict that saves a tenth now lists **fallbacks**: the best plan under each other leader,
  if that has a quarter of the gain. A group that is refused takes the next at once.
- **Spills went round.** Hundreds of groups followed each dip in a peer's load, each spill under `subset` added a reader, and the runs were broken into pieces too small to judge.
  A node that leads over 16 groups now spills only to one that is under 80% busy, adds no reader, and keeps a group whose run is about to switch.

The night's mean in the simulation, with five nodes, 300 groups and 0.02 of the rate, after a shortened day. At a cost of 0.35 it is 82 ms.

| `-cpu-cost`, seed | before | spills alone | fallbacks alone | **both** | and doubled claims | and no spill under `rowaa` |
| --- | --- | --- | --- | --- | --- | --- |
| 0.45, 1 | 107.0 | 103.9 | 90.9 | 93.3 | 92.5 | 90.4 |
| 0.45, 2 | 164.2 | 153.2 | 127.6 | 120.4 | 116.6 | 162.8 |
| 0.55, 1 | 218.0 | 173.3 | 162.0 | 140.9 | 144.3 | 140.3 |
| 0.55, 2 | 123.4 | 116.0 | 124.3 | 121.0 | 118.1 | 132.3 |
| mean | 153.2 | 136.6 | 126.2 | **118.9** | 117.9 | 131.5 |

The last two were not kept. At 0.65, where every loop stays full, one seed got worse, from 167 ms to 177. Leaders can still overfill the second site for a few seconds, because they claim room while the writes are rising.
`hover.yaml` with 301 groups makes 530, 719 and 703 switches on three seeds of the sketch, as before.

Four changes were tried against the lag, on the sketch, and are on the branch `runs-experiments`. With 2,200 groups and a shortened day, the mean was 32.32 ms.

| change | mean | |
| --- | --- | --- |
| 512 switches at once, and not 128 | 31.68 | mostly at dawn; real loops cannot afford it |
| a run drops its credits when its traffic changes | 32.17 | within what seeds differ by |
| runs are hurried as single groups are | 32.23 | likewise |
| a run ignores partners that are its own members | 33.45, against 33.45 | five nodes, 700 groups, three seeds |

## A starved cluster still collapses

**Not mended.** Fifteen nodes with 5,000 groups shared four cores. Idle, their loops were about 7% busy. A load of 10,000 rows made thousands of groups switch, and every loop then
stayed full under 450 operations a second. Leader transfers timed out, nodes suspected each other, and each suspicion had readers dropped and added again. A switch costs
some milliseconds of CPU over its five replicas, and 15 nodes begin up to 1,920 at once. It is probably the open part of [bug-election-storm.md](bug-election-storm.md).

| a minute of `nightfall.yaml`, one run each | mean, s | failed, of 23,714 | transfers abandoned |
| --- | --- | --- | --- |
| 74f1ac49 | 1.2 | 41 | 401 |
| the changes here, but with ticks in the middle of a round of packets | 1.8 | 487 | 1,855 |
| and fewer switches at once while they are late (branch `congested-switch-slots`; not kept) | 5.8 | 9,058 | 349 |

A like run of the second build failed 12,133 of 30,026. So that build may have been worse than the first, though the machine's other load differed too. Its short iterations hid the
backlog from the pacer, so ticks now wait for the end of a round, as they did when a round was one iteration. In later runs on a busier machine, the load itself failed with 74f1ac49 and with the second build.
Of two runs with the final build, one was cut short after 45 s, and one had a mean of 2.0 s and failed 61 of 7,174. Those runs cannot rank the builds.

**A policy that switches many groups has since been mended.** It counted as a failure does, so its switches waited for no slot. In `sim.TestASwitchOfManyGroupsHoldsUpNoWriteOnSlowProcessors`, slow nodes with 200 groups answer writes in 0.25 s, and all the groups are pinned.

| switches under way, on eight seeds | the slowest write, s | until the pin is in force, s |
| --- | --- | --- |
| all | 7.1 to 11.0 | 20 to over 34 |
| 32, while the loop's work queues | 1.7 to 8.4 | 9 to 18 |
| 16, likewise | 0.9 to 6.5 | 10 to 15 |
| **16 at first, two more with each tick at which the loop keeps up, and half of those fewer when it does not** | **0.8 to 1.4** | **8.5 to 12** |
| the same, with four more | 0.9 to 1.7 | 8.5 to 10.5 |
| 8 at first, and two more | 0.6 to 1.1 | 9.5 to 11 |

A limit that waits for the queue comes too late, since a node begins all 200 before its loop has reported one. The window opens fully in 1.4 s, which a wide pin may lose. A node whose work always queues switches some 25 groups a second for a policy.
Switches that are made for latency still have their 128 slots, and the real collapse above was not run again.

## Smaller savings

None was timed alone. Each figure is the share that the work had in a profile before the change.

| change | share |
| --- | --- |
| Reads from other sites earn no permit, since none serves them. | publishing was 7.5% of the central leader's loop at night |
| A busy node waits up to 5 s more between its checks of small groups. Each check has five loops commit their store's backlog. Large groups were paced by their bytes already. | 3% of the loops |
| A follower changes its voters without making the Raft library afresh. | 9% of the loops at nightfall with 6,700 groups, leaders' changes included |
| The library's log lines are not formatted. | 5% of a failover |
| On a crowded node, a follower with no requests waits up to 225 ms longer for a routine tick. Slack begins at 48 replicas in a tick, and not 96. | all ticks were 6% |
| News of a node wakes no sleeping follower that it does not lead. Elections that wait for answers are ticked less often while there are hundreds. | all ticks were 10 to 17% of a failover |

The slower checks have a cost. A node that leads 1,000 small groups and is half busy takes about 50 minutes to go round them, and not 10.

## Restarts

- **An iteration took every waiting packet,** and each could have a message for every group. Iterations lasted up to a second, the peers suspected the node six times, and each time
  they sent everything again. An iteration now takes about 512 messages from each lane, and all heartbeats (`loop/intake.go`). Ticks and requests wait until the packets that were queued have all been taken.
  In the next two restarts it was suspected once, and never.
  The simulation's loop does not model that.
- **Replicas were opened in order of their IDs,** and each moved half of two sorted slices: about 0.5 s for 6,700. They are opened in key order.
- **A neighbour's introduction** did the same to the directory: 177 ms for 20,000 groups, and now 11.
- **Accounting for other nodes' keys** copied what was left for each group. With 20,000 dealt in turn to three nodes, which is the worst case, one call took 8.9 s, and now 5 ms.
- **A stale count said that every replica was stuck,** so the node took a roll call of the whole cluster before it was ready. Such a count now lasts 0.5 s.

Five nodes with 6,700 groups have as many replicas each as 15 with 20,000. The builds took turns on copies of one lab, in seconds:

| | 74f1ac49 | after |
| --- | --- | --- |
| all five start together | 11.7, 9.1 | 7.2, 5.8 |
| one that led nothing restarts | 8.1, 4.5 | 6.4, 4.7 |
| `groups`, whose table was written a cell at a time | 1.15 to 1.45 | 0.80 to 1.00 |

## Failover

No gain was shown. On those four cores the slowest put took 2.2 s before, when the node led about 1,800 groups under `rowaa`. Afterwards it took 2.5 s, with 2,200 under `owner`, where two voters do all the work.
With only the first savings, such a failover had taken 3.7 s. The profile is flat. With 3,000 groups, of which the node led 1,288, it took 1.5 s, the restart 3.0 s, and all but one had switched 10 s after nightfall.
Holding back the controller while elections wait is the next thing to try.
