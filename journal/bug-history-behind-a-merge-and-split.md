# A node that missed a merge, and a split at the same key, lost the right half's history

**Superseded:** the mechanism below was deleted when [every voter came to have all retained history](whole-voters.md).

**Fixed.** The new group inherits that history.

**How it showed.** A second model suspected it from the code, and the simulation then showed it. The node had the [only copy](bug-history-on-one-replica.md) of some history of a group, and crashed or fell behind as that was merged to the left.
The merged group split at the same key. Once the node was back, a retained revision was "compacted", with no disk lost.

**Cause.** The left half's snapshot covers just the node's old left replica, so nothing held it back. The new right half has a new ID, and a snapshot inherited history only from a replica of its own group. So it cleared the old right replica.

**Fix.** A snapshot also inherits from the replica of another group that starts at the same key (`installer.replaced`), unless a recovery has lost writes to those keys since. That is the rule by which the snapshot of a merge trusts its right half.

**Cost.** That history is written again with the snapshot, which waits if there is no room for it. Nothing changed on disk or on the wire.

**Limits.** In three cases the history can be read but not fetched, so the node stays behind until it has expired or been compacted: the split is further left, so that no one of its replicas has all of the right half;
it has no room; or its site is [barred](bug-history-in-a-barred-site.md), so that it is sent no snapshot. If writes need its vote, they wait too. Only the first has a test.

**Tests.** `sim.TestTheLastCopyOfSomeHistoryOutlivesAMissedMergeAndSplit`, and `group.TestAGroupThatSplitsOffWhereAnotherWasMergedInheritsItsHistory`.
