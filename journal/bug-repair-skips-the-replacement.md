# A repair filled a lost node's neighbours while its empty replacement waited

**Fixed, for a replacement that takes the lost node's name.** Found by a model in [the rehearsals](rehearsals.md), where one neighbour refused puts for 34 s.

**The cause.** `place.pickNode` chooses by the group's place in the site's row, and spreads large replicas over eight nodes. The replacement was only one of those. A group that had chosen a neighbour also
kept to it, however long that waited for its snapshot. The balancer then moved the replicas a second time.

**The fix.** While a group's plan still has a removed node, the node that has taken its name and site gets the replica. A neighbour that was chosen earlier is dropped, unless it has caught up. A replacement that has no room is passed over.

**What it costs.** The few snapshots that were on their way to neighbours are wasted. One node now takes in all the copies, where eight shared them and passed them on.

**Not changed.** Until a replacement has joined, the repair still goes to the neighbours after 20 s, within their margins.
An empty node with another name is not preferred either. In the marked `TestALostNodesReplicasGoToAnEmptyNodeOfAnotherName`, all ten replicas go to neighbours, nine of them to one.

**Test.** `TestALostNodesReplicasGoToTheNodeThatTakesItsName`. Without the fix, 19 replicas of its two stories go to neighbours.
