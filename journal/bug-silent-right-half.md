# Asking who has the right half's history stopped writes, or never ended

**Superseded:** the mechanism below was deleted when [every voter came to have all retained history](whole-voters.md).

**Fixed, at a price:** a rare loss of old revisions is open again. All three bugs came with the census that [a replica takes when it has missed a split](bug-history-behind-a-split.md). A second model found them, on real processes.

**How they showed.**
1. While site c was cut off, a policy confined a prefix to site a. Site a failed as c returned. All the other keys had a majority in b and c, and no history was lacking, but they took no writes for a whole retention.
2. A node missed a split, heard of its removal from the left half, and stayed because the right half was cut off. It was added again, and the left half split once more. With every fault over, it never took a snapshot.
3. Of five voters, one had missed a split, one was fetching history over a thin link, and one had it all. The other two failed. Writes stopped for the 82 to 94 s that the fetch took.

**Causes.**
1. The replica stayed for as long as nobody answered for some of the keys that had split off. It is in the way of every group of its old span, so its node could vote in none.
2. The news of its removal was kept, and each answer began a census of the keys beyond that old span. Each tick began one of the keys beyond the snapshot. With a round trip longer than a tick, each wiped out the other.
3. It waited for three other copies, although only two other voters were up. If the node that was fetching came to lead, its offers held the replica too.

**Fix** (`snapshot/census.go`, `host/backfill.go`).
1. Silence gives way if the replica is in the way of a snapshot of any group in which its node votes. It first asks for a second, and at least twice, since a node that has just come back takes the others to be down.
   A lack that some node reports still holds it, and silence still holds a learner or a removed replica that keeps no vote from being cast. It does not judge whether the vote is needed just now: only the leader knows that.
2. A snapshot that could be installed makes the replica forget the news of its removal.
3. A node that lacks history asks a voter to wait for only one other copy, if the right half's other voters that are up are no majority. That alone left an outage of 69 s, when that node led. So it also says why,
   in the new field `Copies.Urgent`. If another copy is found, offers and queries that show a lack no longer hold the replica.

**Cost.** In the third case writes resume in about 6 s, as they do if no split was missed, and the history may have one copy until it is fetched. In the first case writes resume in under 2 s; before there was a census it was 0.6 s. As then, the stale copy of the silent keys is gone, so a `recover` of those cannot start from it.

**Still open.** A voter cannot tell a silent right half that lacks nothing from one that lacks what only it has. If that half's other replicas are all down or cut off as it returns, those revisions are lost, though no disk is:
`TestAVoterThatMissedASplitKeepsTheHistoryOfARightHalfThatIsDown`, which is expected to fail. That takes history on one node alone, a missed split, and further failures. An outage of current keys after one failure is worse.
A fix must let the replica catch up and keep the history too, which changes what is on disk.

Among five voters a replica still waits for a majority's worth of copies while the right half has a majority without it, even if the left half has other voters and needs it. And if it has restarted, and two voters fail during
that wait, the right half [needs one of them back](bug-skipped-split.md).

**Tests.** In `lab/sim`: `TestAReplicaThatMissedASplitStopsNoGroupWhileKeysThatSplitOffAreDown`, `TestAReplicaThatMissedTwoSplitsAndWasAddedAgainCatchesUp`
and `TestASecondReplicaOfFiveThatMissedASplitCatchesUpOnceItsVoteIsNeeded`.
