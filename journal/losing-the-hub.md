# Losing the central site at night

**Open.** On 15 machines, cutting Rotterdam off at night [held other sites' requests for 3.9 s](where-the-time-goes.md#fifteen-machines-of-8-cores). A later run, at 0424cc24, held them for over 4.7 s and refused 57,335.
The failover is quick. What takes long is the backlog at a successor that has no processor time to spare.

## The real run

Its logs show that the groups had new leaders 0.55 to 0.85 s after the cut. One node of Genoa won seven elections while its host withheld 57% of its time. It took up to 2.3 s from its election to act on a group's plan,
where the others mostly took 0.2 to 0.4. The slowest requests of the first three seconds were mostly for its groups, and transactions passed that delay to other groups through their locks.

## The simulation

It played the night at a tenth of the rate, with work costing ten times as much, and cut Rotterdam off after 20 or 25 s. Each figure is one seed's slowest request of the other sites, among those due in the seconds around the cut.

| what work costs, against a real node | slowest, s |
| --- | --- |
| nothing; the same | 1.0; 1.1 |
| 1.4 times, from 13 s before the cut | 1.0, 1.1, 1.2 |
| 1.7 times | 1.4, 1.1, 1.2 |
| twice | 1.3, 1.2, and 10 in a seed that had collapsed before the cut |
| 1.3 times, and from 2 s before the cut 2.3 times that on one node of Genoa | **3.0, 4.7** |
| the same, with no switch for latency in the 6 s after the cut | **2.7, 6.1** |
| the slow node in Newark instead | 1.4, 1.3 |

A third seed of the last three rows did not finish in time. In the one seed that was looked at, the slow node of Genoa voted in four of Rotterdam's groups, and that of Newark in none.
`sim.TestLosingTheCentralSiteAtNightKeepsTheBoundElsewhere` holds the first figure. It needed no change to pass.

## A wrong guess

Most groups switch twice: to the node that won, and about two seconds later to Newark, for latency. The second switch looked like the cause. But requests had passed 2 s before its first transfer, and barring it gained nothing. It is what relieves Genoa.

## To try next

Under `owner` a group has three voters, so without Rotterdam it needs both of the others, however slow one is. Two changes could help, and neither was built:

- Let a voter whose loop is queueing stand aside in an election. Heartbeats carry that delay only while some node has batch work. Following costs four fifths of leading, so this may gain little.
- Give a saturated voter's vote to a learner before any failure, so that the loss of a site leaves no group depending on it.
