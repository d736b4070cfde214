# Which nodes hold a group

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
- A snapshot comes from the leader, so a move inside a site crosses the ocean. Taking it from the old copy
  next door would be far cheaper, and is the next thing to build here.
