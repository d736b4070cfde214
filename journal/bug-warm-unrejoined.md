# One group that a node has not rejoined can stop others at its next restart

**Fixed.** It cost availability only.

A node restarts warm, and rejoins all its groups but one. It then restarts again, beside a dead voter. A group that it had rejoined, and in which it had counted for ten seconds, stays down until that voter returns or `recover --lost` gives it up.
It was found in a search for the cause of [an audit's failure](twelfth-audit.md#a-wipe-and-a-warm-restart-stopped-two-groups), which it may or may not explain.

Two steps of a [warm restart](warm-restarts.md) wait until *every* replica of the node has rejoined (`Shard.Rejoined`). Each gives a way to the outage.

- **Its lineage is confirmed.** Until then, a peer that has booted cold does not learn the lineage (`hearLineage`), and so cannot vouch for it.
- **A replica that made the full check records that it counts** (`RecordCounted`). Until then its record may be too old to resume by. In the script it named generation 1, and the group was in 3.

`sim.TestASecondWarmRestartServesThoughAnotherGroupWasNotRejoined` scripts both, by dropping the system group's reports to the node. If they are not dropped, the replica resumes in both.

Both waits guard against a disk that was left behind by a move.

**The second now ends early** once the node has heard from all its peers. It then knows for itself all that it had inherited, so there is nothing left to drop from its disk (`saveMemo`). That costs nothing.
The script's case of two changes of voters failed before, and has lost its mark. While any peer stays away, the wait is as it was.

**Both now end** as soon as [the system group vouches for the boot](vouching.md), whatever its replicas are waiting for.
