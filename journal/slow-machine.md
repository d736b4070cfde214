# One slow machine

**Summary.** One node that lost two thirds of its CPU at night made over 550,000 requests of the other sites fail in 24 s. A node now finds for itself that it is slow, and gives up its roles as it does [for a slow disk](ailing.md).
None of those then fails, and their mean is 158 to 294 ms where it was about 6 s. The 2 s bound was still missed, by requests of 3 to 5 s. [A node that is starved of CPU](#a-starved-node) now knows within a second, and **under a CPU quota the bound holds in every site.**

Found by a model that ran the benchmark [on separate machines](where-the-time-goes.md#fifteen-machines-of-8-cores), where some host always withheld half of one.

## The cause

A slow node sends its heartbeats on time, since those go first, so it counted as healthy. The requests for its groups filled every node's window for admission, and all then refused requests for any key.
It could have spilled its leaders, but [three rules kept it from that](short-of-cores.md#the-evidence). In 28 s it spilled two. It lost its roles only if it was so late as to be taken for down, twice.

## Options

| option | |
| --- | --- |
| Price each replica's queue in the model | Not built. The ledger takes seconds, runs on the slow leader, and changes no routing. |
| Count a slow node's site as backlogged, for its groups | Not built. It would move votes and readers, but leads, routes, relays and elections would each need a rule. |
| **The node calls itself degraded** | All of those follow from that state already, and so does a quarantine of 3, 9 and 27 s. |

## Slow, or only busy

A node with too much work has a queue too. If it gave up all its roles, they would take the queue to the next site, and that to the next.

| the node is slow if its queue stands out, and | result |
| --- | --- |
| two nodes with at least 0.8 of its work have no such queue | In a simulated overload, eight verdicts on equal machines. In a real one on shared cores, 21 in two minutes. |
| two nodes with 1.2 times its work have none | None in three such simulations. But a slow leader of all the groups holds the others' work down too, and was never found. |
| **most nodes do 1.33 times as much for each second that their loops work** | None in two, and that leader is found. A loop does better the more it has to do, so the error is on the safe side. |

The queue must exceed 15 ms and three times the median of the sites' longest waits, in eight reports of the loop. So a queue that most sites have is held against nobody, and a cluster of one site gives no verdict.
Nor is there one under a bulk load, or with under about 500 writes or 1,000 reads a second at the node, where speeds say little. Peers of an older release hear of a slow disk, and act alike.

## Measured

Fifteen real nodes played the night at its full rate, with half of the rows, on a separate machine of 32 cores. One node of Rotterdam was held to a third of the CPU that it had been using, for 22 s.
The builds took turns, and differ only in the changes of this entry and [the other](short-of-cores.md). Figures are for the 24 s from the onset.

| | 2befe177 | with those |
| --- | --- | --- |
| other sites: mean, ms | 6,271; 5,706; 6,042 | 175; 158; 294 |
| longest, s | 10; 10; 10 | 5.0; 3.0; 4.5 |
| failed | 626,100; 554,777; 608,885 | 0; 0; 0 |
| Rotterdam: mean, ms | 6,949; 6,922; 6,590 | 925; 659; 811 |
| failed | 177,131; 176,860; 168,165 | 4,965; 4,237; 398 |
| switches | 54; 25; 46 | 18; 6; 37 |
| verdicts | | 1; 1; 1 |
| withheld by the host in the whole run, s | 48; 15; 11 | 57; 11; 49 |

No answer was wrong. Earlier, fifteen real nodes on 14 cores played a night at a quarter of the rate. One node of Rotterdam, which used 0.7 to 1.0 cores, was held to a fifth of one for 28 s, by stopping and continuing it every 20 ms. One run each:

| | 2befe177 | with the verdict | and with missed ticks made up |
| --- | --- | --- | --- |
| other sites meanwhile: mean; longest, ms | 5,533; 10,000 | 149; 3,193 | 118; 2,152 |
| Rotterdam: mean; longest | 4,487; 10,000 | 163; 4,310 | 187; 4,491 |
| failed, in the whole run | 191,193 | 0 | 0 |
| until the verdict, s | | about 4 | about 2 |
| verdicts | | 1 | 2 |

The last two builds also have other changes of those days, and the slow node led seven, three and five groups in the three runs. A fourth run, of an earlier build with the verdict, failed 24,265 requests.
It had begun to collapse before the node was slowed, while the kernel took a third of the machine.

In the simulation, with one of Rotterdam's three nodes three times slower for 22 s, the night's mean went from 190 ms to 76, and its longest request from 8.4 s to 1.1.
`TestASlowMachineHoldsUpNoOtherSite` has a slow leader of every group. Before, the other sites' mean stayed at 820 ms. It is now back at 101 within 4 s.

## A starved node

A trace of the verdict's inputs on a real node, which a cgroup's quota left a third of its CPU, showed why [the tester](#what-a-tester-found) saw so few verdicts.

- The process was frozen for 80 to 200 ms at a time. Its inputs waited in the sockets, and the loop saw a wait of 3 to 20 ms in most reports.
- Its speed is an average over 2 s, and took 2.4 s to show.
- The verdict came after 4.8 s. It lapsed 5 s later, while the node was still frozen for 80 ms in every 100.

A goroutine now sleeps for 10 to 30 ms again and again, and measures how late it wakes (`loop/sentinel.go`). Heartbeats carry that, and the most CPU that the node has lately had. The rule is in `liveness/starved.go`:

| the node is starved if, in four reports | or else |
| --- | --- |
| its threads wake over 4 ms late, and three times as late as most of its peers' | nodes that share a machine would all give up their roles |
| with its queue that comes to 15 ms, and stands out | nobody would gain by the move |
| it gets under 0.7 of the CPU that it, or its median peer, has had | a leader that has merely reached a quota which all have would pass its roles round the cluster |

A node that wakes 25 ms late on under half a core is starved whatever it has had, since one with little work never shows a fall. The verdict now lasts for as long as the node wakes late, or refuses work while the cluster at large does not.
It has a gauge and an alert. The old rule remains, for a machine that runs its threads promptly but slowly.

Fifteen real nodes played the night at its full rate, with a fifth of the rows, on a separate machine of 32 cores. The busiest node of Rotterdam used about 1.9 cores, and a quota held it to a third of that for 16 s. The builds took turns. Figures are for the 19 s around that.

| | 63740c7d | with this |
| --- | --- | --- |
| until the verdict, s | 1.9; 2.4; 2.1 | 0.6; 0.8; 0.7 |
| it lapsed too soon | no; yes; yes | no; no; no |
| other sites: mean, ms (about 105 before) | 164; 160; 151 | 118; 115; 115 |
| longest, s | 2.4; 2.3; 2.7 | **1.2; 1.2; 1.2** |
| Rotterdam: mean, ms | 372; 214; 179 | 89; 99; 94 |
| longest, s | 7.6; 4.1; 3.6 | **1.5; 1.6; 1.3** |
| withheld by the host in the whole run, s | 9; 13; 16 | 16; 8; 9 |

Nothing failed or was wrong, no other node had a verdict, and the runs took the same CPU. `liveness/testdata/starved` has the rules.

**Its cost** is 50 wake-ups a second, and up to 7 bytes in a heartbeat. If every node has a quota of under half a core, one that is throttled alone passes its roles on, at worst every 27 s.

**The balancer** gave bytes to a slow node [because it had few](two-terabytes.md#a-fifth-of-the-load-was-copied-again). A node now takes a neighbour whose queue is over 4 ms and three times its own to have no room, unless it is short of room itself (`rebalance/testdata/restart`). That was not run at size.

## What is left

- A machine that works slowly, but wakes its threads on time, is still found only by its speed, after about 2 s. So is any slow machine until an upgrade from v0.3.0 has been finalized.
- The slow node's own clients still wait for its loop, behind the entries that it follows. Its health check says that it serves, so they stay, and it may refuse some of their requests.
- A node that keeps up once it has no roles gets them back, and may lose them again, at worst every 27 s.
- A slow disk was left as it was. Its limit is 100 ms, so a disk with syncs of 80 ms keeps its roles. That was not run at night.
- Only nights were run. By day a slow reader would lose its lease too, and its site would read those keys from another.

## What a tester found

A model that wrote none of this ran ebd9a484 eleven times in five sites, with kills, pauses, cuts, slow nodes and older releases, and checked 3.27 million answers. Nothing was lost or wrong. These leads were not repeated with a control. The first two and the last [have since been fixed](#a-starved-node):

- **A node that is frozen in slices, as by a CPU quota, got no verdict in 11 of 12 episodes.** One lasted 36 s. Its guess is that time in the socket does not count as the loop's wait.
- **The verdict lapses after 4 to 6 s while the node is still starved,** as it did [on separate machines](three-times-the-rate.md#hard-cases). With two such nodes the p99 of puts was 2.4 to 4.8 s, their own clients included.
- One write across groups waited 5.5 s for locks, while a returning node was sent a snapshot.
- The verdict has no gauge and no alert, as a slow disk's has.

It did not try backups, restores, TLS, Auth, real damage to a logged comparison, or dealing among three nodes.
