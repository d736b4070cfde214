# A retained revision is lost with the only replicas that have it

**Fixed in part.** A move or a drain no longer loses it. A failure or a merge still can, and a read within the retention then gets "compacted". No current value is lost, and no other answer is wrong.

**How it shows.** A replica that a flood of writes has outrun, or that is behind a thin link, is sent a snapshot without history. If the replicas that still have the
history are then replaced or lose their disks, within the retention, it is gone. A backup that is reading at such a revision fails.

**Cause.** Nothing sends the history afterwards, and nothing held back the removal of the last replica that has it.

**Fix.** A follower that lacks retained history says so in its answers to appends. A leader that lacks some itself removes no live replica that has more than all the others
(`replica/keeper.go`). That replica gives up its vote and its lease as before.

**Cost.** Such a move, and a drain, merge or pin that waits for it, ends only when the revisions expire: after `--retention`, or the end of a backup. The group serves meanwhile, and reports the reason `history`. A compaction ends the
wait. On the wire there is one new field of `Raft`, which is absent unless history is lacking, and one new kind of `Blocker`. No format on disk changed.

**Still open.**
- The last replica is given up all the same if its node is down or its disk is full. Keeping a dead replica can stop a group from ending a reader's lease.
- By reading: a merged replica can be read only where both its halves could. If every replica lacks the history of one half or the other, the merge loses both.

Both need the missing versions to be sent afterwards, in the background, once the replica has caught up. That has not been tried: an import can only replace a span, and not add versions below those of a replica in use.

**Tests.** In `lab/sim`: `TestTheLastReplicaWithARetainedRevisionStays`, and for the lost node `TestARetainedRevisionOutlivesTheOnlyReplicaThatHasIt`, which is marked as expected to fail.
