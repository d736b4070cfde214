# In a large cluster, a node that is late is watched by everybody

**Fixed** in the simulation, once the cluster is at version 16. The run of 2 TB has yet to be repeated. Found by a model in [the run of 2 TB](two-terabytes.md), where it is the likely cause of most of 253,726 failed requests. [The entry on forming such a cluster](bug-lease-stampede.md#what-is-left-at-that-size) had foreseen it.

**How it showed.** In one Harbourline day on 380 nodes, there were 30 stretches of 10 s or more in which a node's packets waited over 0.1 s for its loop. These are five:

| node | seconds | a packet waited, s | the node's cores | the tunnel's | withheld, % | nodes that logged it as worse |
| --- | --- | --- | --- | --- | --- | --- |
| newark-215 | 104 to 174 | 0.6 | 0.41 | 0.50 | 28 | **377** |
| longbeach-245 | 110 to 160 | 0.7 | 0.43 | 0.48 | 28 | **373** |
| singapore-331 | 112 to 162 | 1.3 | 0.44 | 0.48 | 27 | **368** |
| rotterdam-20 | 162 to 300 | 2.2 | 0.79 | 0.65 | 21 | **363** |
| longbeach-276 | 226 to 286 | 4.7 | 0.53 | 0.46 | 23 | **342** |

The median of the last column, over all 30, is 306. Only a node that exchanges heartbeats with another judges its health. Surveys found up to 348 such peers on one node, and 3,605 heartbeats sent a second, against 33 and 360 on the median node by day.
These machines had almost no idle time. Three profiles were flat: 22 to 24% in system calls, and 34 to 41% in the loop. The first three began as the closure reached its peak, and ended with it or soon after.

**The cause,** by reading. A node watches any other from which it awaits an answer: one of another site at once, and one of its own after 350 ms (`Watchlist.Await`). It has 16 places for each kind, and a node that keeps it waiting keeps its place.
That bounds what the asker spends. But every node sends requests to every other, so a late one soon has ten heartbeats a second each way with all of them, and also tells those of its site of each change. That is over 7,000 more packets a second, just when it has no time.
The askers then take it to be down, forget it after 10 s, and try it again. The same loop among the system group's voters [was mended](bug-lease-stampede.md#the-cause) for that group alone.

**Not shown:** that these nodes would have recovered without the heartbeats. Their hosts were crowded, and the first three probably held the closure's hot keys.

## The fix

Above 32 members, a node starts no heartbeats for a late answer or an old lock. It sends one **probe** (`liveness/probe.go`) when it would have begun them, after 350 ms of silence, and the other is down if it is silent for 350 ms more and a round trip.

- **The answer says when the next probe may come.** A node gives those times out 4 ms apart, so it gets 250 probes a second whatever the size of the cluster. Probes that have no answer are repeated by that size, which comes to 320.
- **Nobody waits longer for that.** Whoever is given a time over 350 ms away is also told that the node is degraded, and uses other replicas. So are those who probe a node whose own queue is over 175 ms and stands out.
- **A cut link still gets a detour.** A probe that has had no answer is also sent through a third node. If only that one is answered, heartbeats begin, by that way. A node invites at most 16 such guests.

| option | against it |
| --- | --- |
| Start no heartbeats, and try another replica after 0.9 s, as for the system group. | Every request for a dead node's keys would wait that long, until its replicas were rebuilt. |
| Ask a node that already watches the late one. | That node's work then grows with the cluster, it may be late or dead itself, and it knows nothing of the asker's link. |
| Slower heartbeats, by the cluster's size. | A dead node would be noticed seconds later. |
| Take silence alone for failure, with no probe. | A large request that is crossing a thin link would be sent again elsewhere. |

## Measured

In the simulation, 66 nodes each read one key five times a second, and 60 of them share a reader that is slow. It then stops for 1 s.

| | before | after |
| --- | --- | --- |
| nodes that send it heartbeats, in the next 9 s | 63 | under 30, as when it was well |
| the slowest read meanwhile | 834 ms | 819 ms |
| the slowest read 6 s later | 62 ms, from another site | 9 ms |
| the slowest read if it dies instead | 809 ms | 810 ms |
| the slowest read of a node that is cut off from all three replicas | 1.7 s, and 1.4 s again later | 1.5 s, once |

The last row showed another bug, which small clusters had too: a detour to a node of the same site ended with its watch, after 10 s. Heartbeats that come by a detour now prolong the watch.

**The bug did some good.** With 206 nodes the reader had more requests than it could serve. Heartbeats knocked it down for 10 s at a time, so that reads went to another site and took 62 ms. With probes alone it kept its requests, and the slowest took 1.5 s.
So a node's answer goes by its own queue too, and a stranger that falls silent twice is avoided as a peer would be. The slowest read of each 3 s then took 0.8 to 2.0 s, and none failed. A queue that grows evenly brings no silence, and so no probes:
that is left to admission and the balancer, which the test leaves out. Avoiding a crowded node for 3, 9 and 27 s gained nothing.

**What it costs.** A dead node of another site, with which the asker shares no group, is found down about 0.7 s and a round trip after a request. That was 0.4 s for the 16 that it happened to be watching, and up to 1.8 s for the rest.
One that returns may be avoided for 2.4 s more among 380 nodes.

**What still grows.** A site with far fewer nodes than the others has all of those as its witnesses: 48 peers for each of three nodes beside 60. A node that keeps leases alive is watched by each node that leads a group of leases.

**Tests.** `TestALateNodeIsNotWatchedByEverybody`, `TestStrangersWhoseLinkIsCutFindADetour` and `TestALargeClusterSoonAvoidsADeadNode` in the simulation; the first two fail without the fix. `liveness.TestWhatALateNodeIsSentDoesNotGrowWithItsCluster` counts with 1,000 nodes.
An earlier try with 35 nodes had not shown the bug, since its pauses of 0.2 s were shorter than the 350 ms after which a node is watched.
