# Which nodes hold a group

**Summary.** Groups are born by splitting, so a new cluster starts with everything on one node of each site, and must
spread it with no master. Either a group's leader or the node that holds a replica could decide to move it. We chose the
holder, by reasoning: it knows its own load exactly, compares it with at most eight neighbours, and gives away only its
excess. In a model of 30 nodes a site, 600 groups settled in 32 s at 18 to 24 replicas a node. Later sections add rules
for saturated nodes and for disk space, with mixed results on 100 nodes.

## The problem

Every group is born by a split, on its parent's nodes, so a new cluster starts with everything on one
node of each site. It must spread without a master, without a site losing its reader meanwhile, and
without each node coming to share groups with every other.

## Who decides

**The leader** is the obvious choice, and we rejected it by reasoning. It is usually in another site, it
would need every node's load, and hundreds of leaders would act on the same stale figure for one node.

**The holder** (kept) knows its own load exactly, compares it with at most eight neighbours, and gives
away no more than its own excess. The leader only carries the move out. Repair is the exception, since a
dead holder asks for nothing: the leader picks the nearest live node in the row, and balance follows.

A site's nodes stand in a row, ordered by a hash of their names, and a group keeps within two places of
the same point in every row. When its copy in the longest row moves, the others follow if they must, or
if the group is small.

## Moving in two stages

The newcomer first joins as a standby, and only takes the old copy's roles once it has caught up. With one
goal for both, a change of protocol would wait for a snapshot, as new voters must all be ready.

## Measured

On the sketch of a cluster in the tests, with 600 groups on one node of each of five rows of 30:

| version | copies on a node (mean 20) | settled after | snapshots |
| --- | --- | --- | --- |
| neighbours at 1, 2 and a third of the row; give only what is above their mean | 9 to 26 | 64 s | 5,990 |
| neighbours at geometric steps; also give a share to one far below | 18 to 24 | 32 s | 5,254 |

The first stalled with a node at 9 whose neighbours had 17, none of them far enough above its own neighbours' mean.
In both, a node ended up sharing groups with no more than five others. Moving each group once would have
taken 2,900 snapshots; the rest is the price of knowing only one's neighbours.

## What failed on real nodes

- **Halves inherited their parent's unfinished moves.** While rows were loading, ten groups cut from one all
  went to the same node, and had to move again. Moves now stay with the left half.
- **Moves never stopped.** A short run of `harbourline.yaml` made 248 snapshots for 24 groups. With so few
  groups, loads are lumpy and wander, and a move of all five copies for one site's reads upset the other four.
  Now it takes a gap of 40% of the mean to start (18% to stop), a moved copy stays for 30 s, and the other
  copies follow only if the reads are not mostly the giver's. The same run then made 158, which is still many.
- **Standbys fed in the background could not be promoted.** On a busy machine the background lane takes
  scheduling noise for a queue, and all but stops. Groups that had decided on `rowaa` took up to 5 s to get
  their readers, and once 12 s. A copy now yields only when heartbeats show that its link is really full.

## Choices without a measurement

- Two sites get equal votes, so that neither alone can acknowledge a write. Losing one stops writes.
- A standby takes a voter's place after about a second, and a copy is rebuilt after 20 s, or at once for a
  removed node. A node that returns waits 2 s for its votes.

## The second round

These came from [larger clusters](scale.md), on separate machines.

- **Work and number are evened out apart.** One measure mixed them, so a node with one hot group gave away all its
  cold ones, which relieved nothing. Now the busiest copies move for work, and the idlest for number.
- **The old copy sends the snapshot**, so a move no longer crosses the ocean, and five sites move at once. The
  receiver tells the leader that their logs match at the snapshot's last entry. A deposed leader might lack that entry,
  so a copy runs the errand only if the leader itself made it.
- **Copies move in step, not to a fixed place.** The first group is placed while nodes are still joining, so its copies
  are not level. Sending followers to the place opposite the pilot's then left one site with 7,348, 2,575 and 297 of
  10,000 groups, while the pilot's was even. They now move by as many places as the pilot's copy did: 2,952 to 3,668.
- **Work moves only once it has been steady** for 3 to 12 s, unless the node's loop is 80% busy, and no longer takes
  the other sites along. `harbourline.yaml` on 15 machines (`--rate-scale 0.2 --time-scale 0.4`), two runs each at once:

  | | snapshots while loading | while playing | mean wait, ms |
  | --- | --- | --- | --- |
  | before | 91, 80 | 183, 165 | 28.2, 28.7 |
  | after | 110, 74 | 109, 81 | 28.6, 28.3 |

- **Nothing is rebuilt in a site that is down.** When one came back after 30 s, its first nodes up were given the
  others' copies: about 400 snapshots of 100 MB for nothing, on an idle cluster. A node's 20 s now start when its site answers.
- **A site must not hold three copies of five.** Two overlapping moves allowed that, and the simulation then wiped the
  site. The voters had their majority, but ending a reader's lease takes half of *all* copies, so the group stopped for
  good. A spare copy now goes before its site gets a third.

A wrong guess: we credited the first change with a fall from 46 to 30 ms, until the next run gave 47 again. The
difference was how long Singapore took to catch up after the load.

## The third round: a node that is saturated

At 100 nodes one loop was 99% busy and its node still led the most groups, while the median was 45%. Four things kept it so.

- **Work was counted in requests**, and a slow machine had no more of those than the others. It now counts double for each 22
  points by which the loop is over 60% busy. A first try that only doubled at 100% stopped at 95% against 70% on the sketch;
  this stops at 88% against 72%, with three machines of half speed in a row of twenty.
- **A copy that lagged was never moved**, and a saturated node lags. It is now, unless its link is full.
- **Nothing moved while two sites refused work.** A node over 80% may now give to a neighbour that is 20 points below it.
- **The first such build overshot**: Newark's nodes took turns at 99%. Giving work away also lowers the pressure on what stays, so
  a gift now counts up to double.

`harbourline.yaml` at `--time-scale 0.4` on five 8-core machines with three nodes each, one run for each row:

| rate | build | night's mean, ms | whole run | failed |
| --- | --- | --- | --- | --- |
| 0.5 | before | 131 | 36.2 | 285 |
| 0.5 | after | 117 | 34.2 | 0 |
| 0.8 | before | 535 | 122 | 59,312 |
| 0.8 | the first build | 239 | 61.8 | 10,915 |

The day was 1 to 2 ms worse in both later runs, all of it in the first two seconds. Their loads had ended with Singapore's rows led
from abroad, which we take for chance and have not shown to be.

### When a whole site is saturated

Leaders gather in the most central site. With 10,000 groups (`nightfall.yaml` at half rate) its three loops stayed at 100% for 45 s
while Genoa's were at 40%: a quiet group takes that long to earn a move. Now a loop over 98% **spills** leaders to the nearest
site that has room, without asking the ledger. That moves no data.

| | failed, of 1.2 million | switches |
| --- | --- | --- |
| no spill | 38,402 | 11,747 |
| spill from 93%, and the model charges for a loop over 80% | 0 | 24,207 |
| **spill from 98%, and no such charge** | 14,411 | 18,686 |

The second ("Spill leaders from a saturated site to the nearest that has room") lost all the same. A loop with short turns
looks 85% busy with no queue at all, so leaders fled a site that was well, came back and fled again: 351 switches of 120 groups
in one steady night. We blame the charge, though that night was not run without it. The length of a turn would be a better sign, and was not tried.

Leaders now [reserve room](reservations.md) before they move, which is what stops them coming back. So a node spills earlier, when it
expects to be full, and no longer waits for its neighbours to take replicas. A neighbour has room if its *utilization* is 20 points lower.

It is better not to be saturated. A node that leads over 512 groups which have never switched now **scatters** them among the sites
that are about as central. At 12,000 operations a second that took the failures from 15,928 to none.

### At 100 nodes

It did not save [the night](scale.md#100-machines), and may have harmed the load. Where a machine is starved, its loop is busy
whatever it holds: one node gave away all but 4 copies, and every move was more work for the rest. During the load, which saturates
each node in turn, copies piled up until two disks were full. The first round's rule was not run on the same machines.

### Bytes

`place/bulk.go` has four rules against that. None tells apart differences under 256 MiB or three copies, so a small cluster hardly meets them.

- **No node is given more than 1.2 times the mean** of its neighbourhood, in bytes or in copies, and none gives for work's sake below 0.75 of the mean, unless the copy is hot.
- **A move must pay for its size.** Moving 1 GiB is worth a node's whole work, so a group of 100 MB must do a tenth of it. Work that has lasted will probably last, so the
  allowance is 8 MiB for each second that it has, if that is more. A slow machine is still relieved, but in minutes. A fixed price for each MiB lost on paper: any that stills a night
  at 100 nodes would also stop the moves that 15 need.
- **A node with 1.35 times the mean gives its largest copies away**, when it is not busy.
- **A node reports its free disk.** It takes nothing unless half of what it holds is still free, and gives when less than a quarter is. A share of the disk would be the wrong
  measure, since a large shared disk can be 90% full with room to spare.

A copy that had just arrived also counted as empty until it was measured, so seemed free to pass on. It now starts with its snapshot's size.

| | before | after |
| --- | --- | --- |
| The sketch: 50 nodes, 350 groups of 100 MB, and a seventh of the loops starved for 100 s | 770 snapshots; 20 to 43 copies | **none**; 30 to 41 |
| The sketch: a bulk load of those | 982 snapshots; 25 to 46 copies | 679; 30 to 42 |
| `harbourline.yaml` on 15 nodes, `--rate-scale 0.35 --time-scale 0.25`, twice each in turn | 26.7 and 28.5 ms; 86 and 130 snapshots | 26.8 and 27.1; 72 and 84 |
| 100 nodes, after loading 63 GB, with a mean of 35 copies | 8 to 63 copies; two disks of 8 GB full | 9 to 45; 1.5 to 5.3 GB |
| 100 nodes, snapshots while playing | about 1,140 in 260 s | **732 in 180 s** |

So the ceiling holds, but **real nodes made snapshots as fast as before**, which the sketch did not foretell. Some were the evening out of that load, which had ended seconds earlier; we have no record of the rest.
A node was left with 9 copies, presumably because a group that is being loaded is always hot. Copies that only follow another site's move are not checked against any of these rules, and are
put right afterwards. Nor are those rebuilt after a loss.

### Tried only on paper

Evening out by bytes or keys before night falls. Neither says which table the night will write: here the largest groups
are documents, which it does not touch. Nodes of one site can therefore still differ by a factor of two for the first 10 to 20 s.
