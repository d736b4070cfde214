# A replica that missed a split lost the right half's retained history

**Fixed in part.** The last copy is now kept, and a split waits for a second copy that lags. A second copy that crashes just as its group splits can still be given up, and one destroyed disk then loses the revision.

**How it showed.** In the simulation, while [some history was on too few replicas](bug-history-on-one-replica.md). One of those missed a split, because it lagged or had crashed a moment before, and later
needed a snapshot. A read of the right half within the retention got "compacted": at once if that was the last copy, and otherwise once a disk was destroyed.

**Cause.** A snapshot of the left half clears all the keys of the replica that it replaces. So does that replica's removal from the left half. No wait at the leader can prevent it, since a crash is noticed too late.

**Fix.**
- **The replica stays as it is** (`host/backfill.go`). An offer lists which of the next 64 groups the sender's node lacks history of. If the receiver has some of that, it turns down the snapshot, and reports `history`.
  It also stays, and is not discarded, for 2 s after the right half has shown such a need itself, in an offer or a hastened query.
- **It serves that history meanwhile**, to reads as before, and now to the right half's backfill. It gives only revisions that it has resolved, and the right half inherits what is closed.
  The right half starts again in the first era, so eras cannot tell whether a recovery has undone writes. The query names the last loss that the asker remembers instead.
- **A split waits for any of too few copies that lags** (`replica/keeper.go`). After 3 s that replica gets the foreground and writes are slowed to its link, as for a merge.
  Without that, and with the fetch withheld, a flood put off the split for all of the 2 minutes that were tried.

**Cost.** A split under a flood waits until the history is fetched or the replica has caught up. With the fetch withheld, 2 MB/s offered and a link of 0.5 MB/s, splits that took 0.1 s took 5 s for a voter,
13 s for a voter in the background and 71 s for a learner that was 8 MB behind. Writes ran at no less than about half the link's rate meanwhile.

A replica that has missed a split stays behind until 2 s after the sender's fetch. History that lies below a gap, or that ends before the sender's begins, can be read but not fetched, so then it stays until
that has expired or been compacted. If another voter fails meanwhile, writes wait for that too. Those of the right half then wait for the failed voter, as they do
[whenever a restarted node has skipped a split](bug-skipped-split.md), and that window is now longer.

On the wire `Offer` and `HistoryQuery` each have a new field. An older node ignores them, and is given no history from before a split. Nothing on disk changed.

**Still open.**
- The replica waits only until the sender has the history, and not until a majority does. The right half may then have one copy until a hastened fetch ends, and a disk that is destroyed by then loses it:
  `TestASecondReplicaWithARetainedRevisionKeepsItIfItCrashesAsTheGroupSplits`, which is expected to fail. The right half's leader would have to tell the replica how many copies there are. That was not built.
- If the sender's node has no replica of the right half, or the replica is removed from the left half, it depends on hearing from the right half in the 2 s before. No test shows that race.

**Tests.** In `lab/sim`: `TestASplitWaitsForASecondReplicaWithARetainedRevisionThatLags`, `TestTheLastReplicaWithARetainedRevisionKeepsItIfItCrashesAsTheGroupSplits` and `missed_split_test.go`.
In `snapshot`: `TestAReplicaThatMissedASplitGivesHistoryUnlessARecoveryHasUndoneWrites`.
