# A warm restart does not cover a split that a snapshot skips

**Fixed** by the last option below: [the system group vouches for the restart](vouching.md). The rest of this page is from before that.

One of three voters is dead. Another was down while the group split, restarts warm, and catches up by a snapshot of the left half. That half serves. The right half stays down until the dead voter returns, or `recover --lost` gives it up.
Seed 77100139 of `TestWarmRestartsBesideDeadVoters` showed it, one of 400. `sim.TestAWarmRestartBesideADeadVoterServesBothHalvesOfASkippedSplit` scripts it.

A replica resumes by its log's record of the voters among which it last counted. A split that is applied hands that record to the right half (`Check.ForSplit`). One that is skipped cannot. So the right half's
snapshot gets the full check, and so does the node's vote without a replica (`election.Absent`). Nor is the node a witness for another that has restarted.

| option | why it was not built |
| --- | --- |
| Resume by a majority of the snapshot's voters. | A copy of the disk may have been checked by earlier voters. That is the rule `voters_of_the_record`, without which `spec/warm.pml` fails. |
| Hand the left half's record to whichever group comes with the keys that it lost. | Those may have merged into another group since, whose generations are unrelated. |
| The same, if the state names the group and generation that it split from. | It looks sound. It needs a new field, a durable record for keys that have no replica, a warm check in `Absent`, and a model. |
| Have the membership lease carry the lineage. No copy counts anywhere without that lease, so a majority of the system group could vouch for all a node's groups. | It would also cover [two changes of voters](bug-warm-incoming-voter.md). It needs a cluster version, since an older voter would not forget the lineage, and a model. |
