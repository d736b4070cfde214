# In one large site, nodes with no replica brought given-up voters back

**Fixed.** A second model found it, on real processes.

Continuity has since been replaced by [the membership lease](membership-lease.md), and [its tests restated](test-changes.md#with-the-membership-lease).

## How it showed

In one site of 28 nodes, two voters of each group were paused, and a third was cut off and ran `recover --they-are-off` without all the others. The nodes with
no replica ran on. When the voters woke behind the cut, all 27 lost nodes served stale reads, and acknowledged writes that were then lost.

## The cause

A node renewed its [continuity](bug-given-up-nodes-serve.md) whenever all its peers answered. With several sites, those span the sites. In one site, a node with no replica
has two neighbours, which may have none either. So it kept an unbroken lease with no majority of anything, and shared that with the voters.

## The fix

In one site, a lease that can be shared takes a majority of a group's voters, or every member. The answers of a node's few peers only prolong its probation, which it does not share.

A node beside a dead one lives on shares, and those now start only at replicas and shrink at each hop. So in one site a node with less than 3 s left, which still hears some peer,
asks every member. That also ends an outage that was there before: two nodes with no replica, between two dead ones, lapsed for good though every group served.

A first version spared a node's first renewal after a boot. A node that restarted during the recovery then had a lease that reached back far enough, and the voters served.

## The tests

`sim.TestSpareNodesThatRunOnBringNoLostVoterBack`, with and without that restart, and `TestSpareNodesBetweenDeadOnesKeepServing`. `spec/continuity.pml` has the rule as `few_peers_no_share`,
but has no one-site cluster of its own: it shows only what an old lease would do.

## What it cost

Nothing with several sites, or while every member is a peer, as in a site of up to three nodes. In a larger single site:

- Voters that have lapsed, in a cluster where no group has kept a majority, wait for every member. A spare node used to let them off, which was the bug.
- A node that runs short exchanges heartbeats with every member, 10 s at a time. If it has restarted and is not yet confirmed by all its peers, it then needs the word of every member for that.
- Nodes with no replica lapse after an outage of 15 to 20 s, and not 30. See below.

## Still open: a short outage leaves spare nodes out while a member is dead

A second model found it, on real processes, in two runs of two. In one site of 16, one node with no replica was dead. The six with replicas were killed, and started 19 or 22 s later. Every group served at once,
but four or five of the others stayed out of service. They said that they had not heard from a majority of the sites, and named nobody. `remove` of the dead node ended that in 0.2 s.
Outages of 8 and 15 s did no harm, nor did one of 22 s with no dead member. Before this fix 22 s did none either, and 35 s did.

A node with no replica now has only the share that it was last given, which may have some 15 s left. Once that has run out, one beside a dead node asks every member. The restarted voters' leases do not reach back far enough,
and the dead one never answers. No fix has been tried. `sim.TestSpareNodesBesideADeadOneServeAfterAShortOutage` is marked as expected to fail.
