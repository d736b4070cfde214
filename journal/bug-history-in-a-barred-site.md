# A policy dropped the last copy of some history, on a node that had missed a split

**Superseded:** the mechanism below was deleted when [every voter came to have all retained history](whole-voters.md).

**Fixed.** Such a node now stays until that history has been fetched or has expired.

**How it showed.** A second model found it on real processes, twice in two runs. The node with the only copy of some history [missed a split](bug-history-behind-a-split.md) and came back. `policy set --sites` then left out its site.
Within 5 s a retained revision was "compacted", with no disk lost.

**Cause.** Such a node tells the right half that it has no replica. The leader kept it for its history all the same, unless its site was barred, since it would then have been sent a snapshot.
That exception was made when the node had nothing to give without one. It now answers reads and fetches as it is.

**Fix.** It stays like any other (`keepsHistory`), and is sent no snapshot once it has lost its vote (`flow/feed.go`). A voter is still sent one, as before, since the change that takes its vote may need it.

**Cost.** The policy is met only once the history has been fetched, has expired or has been compacted, and `groups` says `history` meanwhile. The leader cannot tell such a node from one that has nothing, so that stays in the plan
for as long, with no keys on its disk. Splits of the group wait for it, and bulk writes are paced as for any replica that needs a snapshot.

**Tests.** In `lab/sim`: `TestTheLastCopyBehindASplitStaysInABarredSite`, and `TestAnEmptyNodeInABarredSiteIsSentNoSnapshotWhileItStaysForHistory`, which fails if the node is kept and the snapshot is not withheld.
`TestAReplicaThatMissedASplitKeepsItsHistoryInASiteThatIsBarred` was written apart from those.

The second model also lost the revision by draining that node and then restarting it. [The census of copies](bug-history-behind-a-split.md) has fixed that:
`sim.TestAReplicaThatMissedASplitAndWasRemovedKeepsItsHistoryThroughAnAbsence`.
