# Cluster time, and a revision for every transaction

**Summary.** Revisions now follow real time between unrelated keys, which holds only while the nodes' cluster times are within
ε: 5 ms, or 1 ms in one site. So a node follows its own wall clock, and uses heartbeats only to check it against a majority of the
sites. With good wall clocks the simulation shows no skew under any network fault, where a median of measured offsets showed from
30 ms to 3 s. One clock or site that is wrong by up to a year moves no reading by more than 0.7 ms. Each member stamps from its own
share of the revisions, which count 128 ns and stay below 2^53 until 2062. The shares come in four sizes, so the first 16 members
can each stamp 122,000 writes a second, and there is room for 1,360.

## The problem

The cluster used to follow its fastest clock. That was enough while revisions only had to rise for each key. But one wall clock
that was a year ahead for a moment moved all revisions there for good, and a fast monotonic clock dragged everybody with it.
Other nodes learnt of either only a trip later. Commit wait needs the readings to be a few milliseconds apart, and no node may
refuse work because of its clock.

## Whose time

1. **The fastest clock,** as before.
2. **The median of midpoints.** Each heartbeat and its answer measure a peer's offset, as NTP does. Follow the sites' median.
3. **The same, filtered.** Take the midpoint between the quickest recent heartbeats in each direction.
4. **Intervals.** Those heartbeats *bound* the offset. Follow the node's own wall clock unless a majority's bounds exclude it,
   or it has stepped against the monotonic clock.

Each was put into package `clustertime` and run through `lab/sim/clocks_test.go`: three sites with round trips of 60 to 120 ms, and
monotonic clocks 5% apart. These are the largest gaps between two nodes' cluster times, in ms.

| | 1. fastest | 2. midpoints | 3. filtered | **4. intervals** |
| --- | --- | --- | --- | --- |
| drift alone | 49 | 0.4 | 0.4 | 0 |
| pauses of up to 8 s | 241 | 0.6 | 0.2 | 0 |
| a site cut off for 15 s | 408 | 0.5 | 0.2 | 0 |
| up to 300 ms of jitter, one way | 88 | 93 | 3.4 | 0 |
| a full uplink for 8 s | 295 | 3,004 | 4.7 | 0 |
| a route 60 ms slower one way | 112 | 31 | 31 | 0 |
| one wall clock steps by 20 ms | 49 | 0.6 | 0.4 | 0 |
| one wall clock steps by a year, or boots so | a year | 0.7 | 0.4 | 0.3 |

Real monotonic clocks are far closer than 5%, so the first column is too harsh but for its last row. The zeros assume perfect wall
clocks: under option 4 the skew is whatever the time service leaves. That is the point of it. Options 2 and 3 turn a slow direction
into a wrong time, and this store is meant for links that fill. Option 3 only delays that: its error grows by 0.5 ms for each second
that the link stays full.

It costs 19 bytes in a heartbeat's packet of 100, and 6 µs for a round with 100 peers, with no allocation.

## What went wrong on the way

- **The middle of the majority's interval is not the majority's time.** Its two ends can come from different sites, which by
  calculation puts it 17 ms out when those are 80 and 150 ms away. Lower bounds, midpoints and upper bounds are ranked apart.
- **The round trip cannot be timed by the monotonic clocks.** A heartbeat is held for up to 100 ms before its echo, and 5% of that
  is five times a site's ε. Each node has a *steady* clock instead, which is its wall clock less the steps that it has seen.
  Offsets between those survive any step, and a node that is outvoted keeps time by its own.
- **Far sites cannot see an error of 20 ms,** so a node's own site votes on it as well. Peers that are outvoted are left out of that,
  or a site whose clocks stepped one by one would outvote its last good one.
- **The first vote after a boot may have only two sites,** of which the earlier wins. A node that booted an hour behind then began
  to serve 51 ms late, until its next vote. For two seconds it now votes at each answer.

## What it cannot do

Steps back, steps in a pause and jumps [have since been mended](bug-one-wrong-clock.md).

These are measured as above, over 20 s. In each case only the order between unrelated keys is at risk.

| | skew in ms | |
| --- | --- | --- |
| all wall clocks step forward an hour | 0 | revisions follow them |
| all are out by different seconds | 0.5 | the middle one wins |
| all are out by 20, 40 and 60 ms | 40 | no majority can prove any wrong |
| all, or two of three, step back an hour | 46 | the readings run 1/16 slow, and only hearing keeps them together |
| one of two sites steps back an hour | 34 | a tie goes to the earlier clock; a step forward moves nothing |
| one steps during a pause of 3 s | 81 | that node is behind until its heartbeats are answered |

A whole site that boots or drifts to within a one-way trip of the right time is believed. So is a step during a pause, if it is
less than 1/16 of the pause, until the next vote; by then it has moved the cluster. A node that is outvoted and has no good time of its own
to keep is as exposed to a lopsided route as option 3. The metric `clock_skew_seconds` shows most of these.

A boot starts from the reading in the last heartbeat's memo, so if every wall clock goes back across a restart of all, the cluster
time loses at most 100 ms and a sync. `restore` now waits out its margin of 0.8 s and does not jump it, as a jump of 1 s left
the nodes up to 46 ms apart until they had lost it again.

## A revision for every transaction

Watches resume from a revision, and `concurrency.Election` elects two leaders on a tie. Nodes cannot ask each other before they
stamp, so each needs revisions of its own. JavaScript clients need them below 2^53, which over 36 years leaves 7.8 million a second.
A node that wants more than its share stamps ever further ahead, and commit wait turns that into latency.

The table gives the p99 of that wait in ms, for one node with Poisson arrivals over 10 s. It comes from a model of the stamper alone.

| writes a second on the node | its share a second | 1,000 | 5,000 | 20,000 | 100,000 |
| --- | --- | --- | --- | --- | --- |
| equal shares for 1,360 nodes | 5,744 | 0.34 | 2.5 | unbounded | unbounded |
| **tiers:** members 1 to 16 | 122,070 | 0.008 | 0.011 | 0.015 | 0.096 |
| 17 to 80 | 30,517 | 0.04 | 0.06 | 0.2 | unbounded |
| 81 to 336 | 7,629 | 0.23 | 0.76 | unbounded | unbounded |
| 337 to 1,360 | 1,907 | 2.1 | unbounded | unbounded | unbounded |
| 63 bits of nanoseconds, for 4,096 nodes | 244,140 | 0.004 | 0.004 | 0.006 | 0.013 |

Equal shares would hold a cluster of three to 5,744 writes a second on each node, for the sake of nodes that it does not have.
63 bits have no such limit, but a JavaScript client would round them, and then compare the wrong revision in silence. Tiers keep
both properties at the sizes that are likely. Their price is the last row of them: the 337th member and later can lead only about
1,900 writes a second each, and the placement of leaders does not know it. A stamp takes 31 ns.

The registry gives a joiner the lowest free slot. If all kept to that, one would join for each round trip, so after each conflict a
joiner draws from twice as many: 500 in lockstep took 15 rounds. A removed member's slot rests for ten minutes, so a node that comes
back with an empty disk gets another, and perhaps a smaller share.
