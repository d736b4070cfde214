# After `recover`, a barred learner kept two other groups from taking writes

**Found by** seed 531 of `TestRestores`, though no cordon had a part in it. **Fixed.** It cost only time, but without end.

A policy had confined the keys under `a` to three sites, and their group had not yet split off from `b` and `c` when two of those sites were lost.
`recover` rebuilt the group on the one survivor that may hold `a`, with the other survivor as a learner, and the group then split.

The left half could never send that learner its keys. Nor could it drop it: the group had too few voters, and the rule against weakening a group counted the learner as a member.
A node gives up a replica only when the group no longer names it. So the learner's node kept its replica from before the recovery, which covered `b` and `c` too, and refused their snapshots.
Those groups stayed provisional, and took no write.

A provisional plan now drops a learner that is barred and holds nothing. `TestARecoveredGroupDropsALearnerThatItMayNotFill` checks the rule, and the seed then passed.
The first attempt changed nothing, because a node that was already in the plan never counted as barred.
The second also dropped such a learner before its replacements had the data, which seed 40 of `TestDisasters` caught.
