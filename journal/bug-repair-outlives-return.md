# A node that came back was rebuilt on its neighbours all the same

**Fixed.** Found by a model in [the runs on fifteen machines](three-times-the-rate.md#hard-cases): a node was away for 32 s at night, and its neighbours were sent 7 GB of snapshots in the next two minutes.

**The cause.** After 20 s a leader chooses another node for each replica. A lost *voter* stays in the plan until that one has caught up, and keeps its place if it returns first. A lost *learner* was dropped at once, and the log that had been kept for it went too.
At night most groups have three voters in five sites, and a vote leaves a node that is down within a second. So nearly every replica of that node was a learner.

**The fix.** The repair begins when it did. But the lost replica stays in the plan, with no role, until its replacement has caught up, or the log can no longer bring it up to date.
If its node has been back for 2 s by then, the leader keeps the replica that needs no snapshot, and drops the other (`place.mayReturn`).

**A gap in the first fix.** A model testing it found that a node which was degraded as it returned lost its replicas all the same. Such a node counts as down again, and no longer as lost, as it does to a new leader. A replica is now kept in either state.
A replacement that needs a snapshot also yields if the goal has given it a role already.

**What it costs.** The log is kept for the lost node during the repair too, within [the same limits](log-archive.md). What was sent of an abandoned snapshot is wasted. Replicas that were rebuilt before the return stay on the neighbours, until the balancer moves some back.

**Not chosen.** Waiting longer than 20 s for a node with much data would leave its site without a replica for longer than is promised.

**Test.** `TestARepairYieldsToTheNodesReturn`. Without the fix the node keeps none of its four replicas, and with it all, and no snapshot is offered. If the node stays away, the repair ends as soon as before.
