# Rebuilding a lost node's replicas can fill its neighbours' disks

**Open.** It was found in [the run with 100 nodes](real-size.md#repairs-fill-the-neighbours-disks).

`place.pickNode` gives a lost node's replicas to its two neighbours in the site's row. A node declines a snapshot only if that would
take its reserve. So a neighbour can be filled to its reserve, where its groups refuse puts, while the rest of the site has room.

`TestRebuildingALostNodesReplicasFillsNoDiskWhileOthersHaveRoom` in `lab/sim` shows it, and is marked. A site has ten nodes with 15 replicas each,
and each has room for 20. The test charges every replica the same room, though its snapshot is tiny. It passes if no node is lost.

| where the replicas go | the most on one node |
| --- | --- |
| two neighbours, as today | over 20 |
| the four nearest nodes | over 20 |
| anywhere in the row, by the group's number | 17 |

The last passes the test, but was not kept. It takes replicas away from their group's place in the rows, which is what limits how many nodes
share groups. `Gather` brings back only small groups, and does not go by free space. We did not measure what that costs in a large cluster.
A better fix would choose by free space, which heartbeats do not carry.

The test does not show why two nodes used up their reserves and could not start again. That cause is still unknown.
