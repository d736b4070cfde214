# A replica that missed a split lost the right half's retained history

**Superseded:** the mechanism below was deleted when [every voter came to have all retained history](whole-voters.md).

**Fixed in part.** The last copy is now kept, and a split waits for a second copy that lags. Among fewer than five voters, a second copy that crashes just as its group splits can still be given up, and one destroyed disk then loses the revision. A voter gives up even the last copy [if no other replica of the right half answers](bug-silent-right-half.md).

**How it showed.** A second model, reading the earlier fix, found it in the simulation, while [some history was on too few replicas](bug-history-on-one-replica.md). One of those missed a split, because it lagged or had crashed a moment before, and later
needed a snapshot. A read of the right half within the retention got "compacted": at once if that was the last copy, and otherwise once a disk was destroyed.

**Cause.** A snapshot of the left half clears all the keys of the replica that it replaces. So does that replica's removal from the left half. No wait at the leader can prevent it, since a crash is noticed too late.

**Fix.**
- **The replica stays as it is** (`host/backfill.go`). An offer lists which of the next 64 groups the sender's node lacks history of. If the receiver has some of that, it turns down the snapshot, and reports `history`.
  It also stays, and is not discarded, for 2 s after the right half has shown such a need itself, in an offer or a hastened query.
- **It asks before it goes** (`snapshot/census.go`). Those signs may not come in time: the sender's node may have no replica of the right half, or the replica may be removed, and the right half may be slow or down.
  The last copy was then lost with no disk destroyed. That was found by reading the first fix, and then shown in the simulation. So before a snapshot is installed or the replica is discarded, it asks every node what that has of the
  keys that split off. It stays while nobody answers for some of them ([unless it is a voter](bug-silent-right-half.md)), or while one lacks history that it has and no other has it all. Among five voters or more, or as a learner, it waits for a majority's worth of copies, unless the right half needs its vote.
- **It serves that history meanwhile**, to reads as before, and now to the right half's backfill. It gives only revisions that it has resolved, and the right half inherits what is closed.
  The right half starts again in the first era, so eras cannot tell whether a recovery has undone writes. The query names the last loss that the asker remembers instead.
- **A split waits for any of too few copies that lags** (`replica/keeper.go`). After 3 s that replica gets the foreground and writes are slowed to its link, as for a merge.
  Without that, and with the fetch withheld, a flood put off the split for all of the 2 minutes that were tried.

**Cost.** A split under a flood waits until the history is fetched or the replica has caught up. With the fetch withheld, 2 MB/s offered and a link of 0.5 MB/s, splits that took 0.1 s took 5 s for a voter,
13 s for a voter in the background and 71 s for a learner that was 8 MB behind. Writes ran at no less than about half the link's rate meanwhile.

A replica that has missed a split stays behind until 2 s after the sender's fetch. History that ends before the sender's begins can be read but not fetched, so then it stays until
that has expired or been compacted. If another voter fails meanwhile, writes wait for that too. Those of the right half then wait for the failed voter, as they do
[whenever a restarted node has skipped a split](bug-skipped-split.md), and that window is now longer.

The census takes a round trip, which overlaps the snapshot's transfer, or 1 s if a replica of the right half is silent and not yet known to be down. While no node that is up has a replica of the right half, a learner
or a removed replica stays behind even if no history is lacking, until one is back or its own has expired. At first a voter did too, [which stopped writes](bug-silent-right-half.md).

On the wire `Offer` and `HistoryQuery` each have a new field, and there are two new messages, `CopiesQuery` and `Copies`. A node that predates them is given no history from before a split, and counts as silent. Nothing on disk changed.

**Still open.** Among fewer than five voters, a voter waits only until one other node has the history. The right half may then have one copy until a hastened fetch ends, and a disk that is destroyed by then loses it:
`TestASecondReplicaWithARetainedRevisionKeepsItIfItCrashesAsTheGroupSplits`, which is expected to fail.

**What failed.** The census first waited for a majority's worth of copies in every group, and that test passed. But the replica's node has restarted, so it cannot join the right half until
[both of the other voters have checked it](bug-skipped-split.md): its disk looks just like an old one that has forgotten its votes there. So if either of them failed during the wait, the right half's writes stopped:

| 2 s after the replica is back | it has caught up | it waits for a majority's worth |
| --- | --- | --- |
| the node with the other copy loses its disk | both halves write in 0.7 s; the revision is lost | the left half writes in 7.2 s; the right half's put times out |
| that node crashes | both in 0.7 s; a read of the revision waits for it | the left in 6.9 s; the right's times out |
| the node with no copy crashes | both in 0.2 s | the left in 2.3 s; the right's times out |

That trades old revisions, after a lost disk, for an outage after any crash, and for a `recover` after that same lost disk. It was not kept, and `TestASecondReplicaThatMissedASplitStandsInForAVoterThatIsLost` holds a later fix to that.
Sending the right half with all its history leaves the node outside the group for as long. A fix must let the replica catch up and keep the history too: the store would hold keys that belong to no replica, across restarts,
until the right half's snapshot inherits them. That changes what is on disk, and was not built.

**Tests.** In `lab/sim`: `TestASplitWaitsForASecondReplicaWithARetainedRevisionThatLags`, `TestTheLastReplicaWithARetainedRevisionKeepsItIfItCrashesAsTheGroupSplits` and `missed_split_test.go`.
In `snapshot`: `TestAReplicaThatMissedASplitGivesHistoryUnlessARecoveryHasUndoneWrites`.
