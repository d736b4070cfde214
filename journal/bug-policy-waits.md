# Two gaps in policies: a group that waits replaces no voter, and the system group ignores `two-sites`

**Open.** Each leaves a group able to survive less than it could. Neither loses a write by itself.

**A group that waits for a new policy's sites does not replace a voter that fails.** Its voters are in A, B and C, and it is to move to C, D and E, two of which are down. If its voter in A fails for good,
it stays with two that work, though A has another node, so one more failure stops it. Placement looks only in the sites that the new policy permits. The fix, not tried, is to fall back on the
sites that the group has while its goal cannot be reached. The test is `sim.TestAGroupThatWaitsOnAPolicyReplacesAFailedVoter`.

**The system group needs only three voting sites, even if every key must survive two.** It is under `quorum`, so every site normally votes. But no rule stops it from going down to three or four, when the loss of two
sites would take the members and policies with it. `policy.Table.Need` gives keys outside the users' space the default. The fix, not tried, is to give them the most that any policy asks.
The test is `policy.TestTheSystemGroupSurvivesTwoSitesIfEveryKeyMust`. It shows the rule; no such outage has been seen in a cluster.
