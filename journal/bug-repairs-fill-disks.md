# Rebuilding a lost node's replicas can fill its neighbours' disks

**Fixed.** It was found in [the run with 100 nodes](real-size.md#repairs-fill-the-neighbours-disks).

`place.pickNode` gave a lost node's replicas to its two neighbours in the site's row. A node declines a snapshot only if that would
take its reserve. So a neighbour can be filled to its reserve, where its groups refuse puts, while the rest of the site has room.

`TestRebuildingALostNodesReplicasFillsNoDiskWhileOthersHaveRoom` in `lab/sim` showed it. A site has ten nodes with 15 replicas each,
and each has room for 20. The test charges every replica the same room, though its snapshot is tiny. It passes if no node is lost.

| where the replicas go | the most on one node |
| --- | --- |
| two neighbours, as before | over 20 |
| the four nearest nodes | over 20 |
| anywhere in the row, by the group's number | 17 |

The last passes, but takes replicas away from their group's place in the rows, which is what limits how many nodes share groups.

**The fix.** A replacement goes to one of the eight nearest nodes, by the group's number, if the group has over 24 MiB or the nearest node has under 4 GiB of room. Each heir then gains about an eighth, and not a half.
Drains do the same. Choosing by free space alone would not do, since all the leaders choose at once, before any snapshot has landed. The test passes unchanged.
Nodes gain some peers by it. We did not measure that in a large cluster, and a site of three nodes still has only two heirs.

**A full disk kept its node from starting,** since opening the store writes a file. So nothing could be deleted or moved away either. Once a disk has under four times its reserve free, the node now holds a quarter
of the reserve, up to 128 MiB, in the file `ballast`, and the next start deletes that. It counts as free, so puts stop where they did. `operating.TestANodeStartsAgainOnADiskWithNoRoomLeft` failed before.
There is no ballast if another program fills a roomy disk at a stroke, or after a start on a disk that is still down to its reserve.

Why two nodes used up their reserves in that run is still unknown.
