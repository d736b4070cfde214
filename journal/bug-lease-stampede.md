# 380 nodes did not form a cluster

**Open.** Three causes are lessened, but two more tries also failed, at about 290 nodes.

**What happened.** 380 machines of one core were started at once, in five sites. 32 nodes were admitted in the first ten seconds, and 206 within a minute. No more were in the next, and nearly all of those had stopped serving.
The hosts withheld a quarter of each core, and the tunnel and the machines' agent took half, which left a node a fifth of one. That made the system group's voters late. What kept them late was ours.

| 80 s after the start, at 85cb2f74 | the median node | the most |
| --- | --- | --- |
| peers with which it exchanged heartbeats, and saw as up | 14 | 180, on a voter |
| connections dialled | 270 | 415 |
| loop busy | 92% | 100% |

**Why.** Two loops fed on delay, and each grew with the number of nodes.

- **A node whose [membership lease](membership-lease.md) was a second overdue** polled every voter ten times a second, and exchanged heartbeats with each, in case a link had been cut. Each poll also asked one more member, over new connections,
  in case the voters had changed. That suits one node with a problem. But late voters make every lease overdue together.
- **An applicant** called again about 0.1 s after each failure, for ever. Four of the five nodes that all were told to join were themselves among the applicants.

The profiles of that run were lost, so the shares of the two were not measured.

**The first change.** A cluster of 64 or more counts as several crowds of 32. Overdue polls slow down by that number, and the crowds take turns to look for detours. An applicant pauses for a tenth of the time that it has waited, up to 2 s.

| in the tests, with 380 members and silent voters | before | after |
| --- | --- | --- |
| queries to a voter, each second | 3,770 | 482 |
| heartbeats to it, each second | 3,604 | 449 |
| other nodes that one asks in 25 s | 239 | 21 |
| an applicant's calls in five minutes | 3,031 | about 185 |

**What it costs.** Among 380 nodes, one that is cut off from most voters may take 22 s to find a detour, where it took 2. Its lease lasts for 25. With more than about 400 nodes it may stop serving for a while first.
An applicant that has waited for 20 s or more is admitted up to 4 s later. Smaller clusters poll as before.

**The second try,** with that, had 293 members after 80 s and no collapse. But the median node sent 740 kB/s, as each sent the whole membership 30 times a second, and decoding it was up to 29% of a node's CPU. After 160 s, 13 nodes served.
The membership is now sent less often by the number of crowds, so news of a member takes seconds to spread in such a cluster.

**The third try,** at b3423b4e, had 264 nodes serving after two minutes. A minute later none served, and none did in the 50 s for which we went on looking. No group had a leader.
A voter still had heartbeats with 237 peers, and the median node had dialled 233 connections. So the voters still get far more heartbeats than the test's crowd, from some source that we did not find.

**To try next.** Find who watches the voters. Give those two cores or more, since nothing shows that a fifth of one can be enough. Start the nodes in waves. Each try costs about 55 core-hours; the simulation of 380 nodes passed 7 GB without finishing its load.

**Not chosen.** Backing off with each failed poll would slow a small cluster's return from an outage. Going by whether the node's own loop is punctual would miss the case in which only the voters are busy.
