# Two gaps in policies: a group that waited replaced no voter, and the system group ignored `two-sites`

**Fixed.** Each left a group able to survive less than it could. Neither lost a write by itself.

**A group that waited for a new policy's sites did not replace a voter that failed.** Its voters are in A, B and C, and it is to move to C, D and E, two of which are down. If its voter in A failed for good,
it stayed with two that worked, though A had another node, so one more failure stopped it. Placement looked only in the sites that the new policy permits.

While the policy's layout is out of reach and a voter is lost, the goal is now the present plan with that voter replaced (`place/mend.go`). The replacement is in a permitted site if one is up and has no voter, and otherwise
in the lost voter's own. The group then goes back to waiting. The cost is that one more node of a site that is now barred may be given the keys, until the move ends.
The tests are `TestAGroupThatWaitsOnAPolicyReplacesAFailedVoter` and `TestAGroupThatWaitsOnAPolicyPrefersAPermittedSite` in `lab/sim`. A node that is only being drained still waits for the move.

**The system group needed only three voting sites, even if every key must survive two.** It is under `quorum`, so every site normally votes. But no rule stopped it from going down to three or four, when the loss of two
sites would take the members and policies with it. `policy.Table.Need` now asks five of it if any policy does, and the cluster has five sites. With fewer it keeps to the default, since the rule for five would leave it
one voter for good after a recovery to two sites. The test is `policy.TestTheSystemGroupSurvivesTwoSitesIfEveryKeyMust`, and the seeds' own check of changes asks the same. No format changes.
