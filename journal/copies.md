# Three copies in five sites

**Summary.** `policy set --copies 3` keeps each group at its home and that site's two neighbours on a short ring. In a lab of five regions that took 40% less disk and 41% fewer bytes between sites than five copies.
Puts were as quick, and the mean get went from 8.1 to 8.8 ms. In a model of 380 nodes with 16 GB each, the balancer now ends within 7% of even, where it ended up to 82% out.
The first run on 40 machines then showed four causes of needless copying, which are [mended](#on-40-machines) but have not been run there again.

## The problem

Every site stored every byte, so Harbourline's 2 TB took 10. `--sites` could confine each region's documents by hand, but it is a rule of residency: it erases by rewriting the store, and forbids a repair anywhere else.

## Which sites

Home and its nearest site decide the latency of a put. The third copy decides only how even the disks are. With equal data in each region, these are the shares of all the data that the sites hold. They are worked out, not measured:

| rule | Rotterdam | Genoa | Newark | Long Beach | Singapore |
| --- | --- | --- | --- | --- | --- |
| the two nearest | 0.6 | 0.6 | 0.8 | 0.6 | 0.4 |
| **the neighbours on the shortest ring** | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 |

Here the ring keeps each site's nearest as a neighbour, so it costs puts nothing. That need not hold in every topology. Two other rules were considered and not built:

- **The emptiest disk.** Groups that are split before a load are all empty. During the load Europe fills first, as its round trips are shortest, so the feedback would send copies away from sites that end no fuller.
- **A hash of the group.** With a few hundred groups chance leaves sites about a tenth apart, and neighbours could not merge.

Disks therefore only correct the ring: slowly, once their sizes are steady, or when a site has no room.

## Where the choice lives

It is a field of the goal. Kept in the leader's memory, as moves within a site are, it would be lost with the leader, and a successor could not tell which of four sites was leaving. In the goal it also passes to each piece of a group that is being copied.
`plan.Next` does not read it, and `Need.Permits` judges each step as before. So there is no new rule for safety, and no new model or planted bug.

## How slowly

A site's use of a group is its bytes, and 32 KiB for each operation. It is believed at a quarter of the group's size, so a bulk load qualifies at once, and a read a second takes hours.
A large group must also want its move for 4 minutes a GiB. These constants are reasoned, not tuned.

The first version had only that wait. A script with a surge of two minutes moved the group 144 s after the surge had ended, since its use still outweighed the rest. Now the count starts again when the wait is over.

## Measured

Five nodes on four shared cores, with files in memory, held 12,000 documents of 49 kB. For 30 s each region made 100 gets a second of its own, 10 of others', and 18 puts. The two policies ran alternately, three times each. Nothing failed.

| | five copies | three |
| --- | --- | --- |
| the stores' files, MiB | 3,330, 3,308, 3,298 | 1,984, 1,981, 1,973 |
| bytes between sites, for each operation | 31,060, 32,311, 31,063 | 18,296, 18,247, 18,285 |
| loading, s | 5.8, 5.8, 5.7 | 3.9, 4.2, 4.0 |
| get: mean, ms | 8.1, 11.4, 8.1 | 8.8, 8.7, 8.8 |
| get: p99.9, ms | 153, 153, 153 | 257, 257, 257 |
| put: mean, ms | 63.6, 62.5, 63.6 | 63.9, 64.2, 63.9 |

Gets barely differ, since with five copies most of these groups chose a distant reader too. The tail is a get from a site with no copy. It goes to the nearest replica, which may pass it on to the reader. The model prices that detour; the router could skip it, and does not.

In one run, Singapore was killed under that load with `--repair-after 8s`. Its 336 MB were in other sites within 15 s of the kill, the pieces had merged again, and no other site's request failed or took 0.8 s.
Newark got two thirds of them, so a repair now passes over a site that is much fuller than another.

With no groups placed beforehand, a load of 1 GB ended with three copies, but about 100 MB of each region's was written to the first three sites and copied again. With placed groups on fifteen nodes, the nodes ended within 2% of even.

## Even nodes

`TestNodesWithLargeGroupsEndWithinATenthOfEven` runs the rule for shedding on groups of 1 to 4 GiB that start at random places, with 16 GB a node. Moves take no time there. These are the extremes of five seeds on 380 nodes, as shares of the mean. Each row adds to the one above:

| | three copies | five |
| --- | --- | --- |
| before | 0.18 to 1.71 | 0.83 to 1.15 |
| each replica of a large group in few sites moves alone, to any neighbour | 0.84 to 1.18 | the same |
| neighbours are even at 8%, not 18% | 0.86 to 1.23 | 0.92 to 1.06 |
| a node's number of replicas does not keep it from taking bytes | 0.88 to 1.10 | the same |
| neighbours are even at 6% | **0.93 to 1.05** | **0.95 to 1.05** |

The old rule moved a group's replicas together, which suits rows that hold the same groups. With three copies they do not. The cost is in peers: 25 at most, from 13. The narrow tolerance waits until no load is running, since nodes fill in turn.

## On 40 machines

A load of 640 GB into 200 placed groups had copied 242 GB again by the time that 85% was in, and the disks held from 12 to 22 GB. The nodes' logs gave these causes:

| moves | cause | now |
| --- | --- | --- |
| 3,073 | The placed groups were cut into 800 ahead of the load, and dealt again. | A placed group keeps its bounds, up to 4 GiB, while a load runs. |
| 617 | After ten minutes, nodes had over 64 replicas, and moved idle groups to merge them. | A larger group needs a more crowded node, room, and no load. |
| 341 | Overloaded nodes had slow disks for 20 s, and were rebuilt. | A node that still answers gets half a minute more for each GB. |
| about 150 | Copies left a site whose link was wrongly thought full, and came back. | No copy leaves for that. |

The last was my wrong guess: that a thin link is a lasting fact, by which sites can be ranked. The third is a trade. A large node with a disk that is really failing now keeps its replicas for up to ten minutes longer, though it gives up leading at once.

## What is left

- A backup does not record homes, so a restore spreads the keys evenly and leaves the rest to traffic.
- A group's use is forgotten when its leader changes. A quiet group whose leader moves daily may never gather enough to move.
- The balancer does not try to keep neighbouring groups on the same nodes.
- Placing groups was simulated on 40 nodes, and run on 20 with 1,000 groups. A simulation of 380 was stopped for its memory.
