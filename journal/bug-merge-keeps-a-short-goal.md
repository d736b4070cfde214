# A merge kept a group on a goal that it could not reach

**Fixed.** Found by a model recording clients' requests.

**How it showed.** Once, on three sites of two nodes, a group said for 49 s that "the next change of voters or replicas would leave too few that hold the data", and named no node.
Every node was healthy for the last 40 s of that. Two merges and a `pin` timed out. It ended just after a split, which turned out to be chance.

**Cause.** The controller's goal gives no vote to a new replica that is down or slow to fill. With three sites that leaves two voters, which `plan.Need.Permits` refuses,
so the group waits until the controller chooses again. But the controller leaves a group alone while its merge is wanted, and the group does not freeze until it has reached its goal. Each waited for the other.

A merge already left the controller to go first if *moving* onto the neighbour's nodes would fall short of the policy. It did not check a goal that had those nodes already.

The logs do not print goals, so the short goal is inferred: the group chose its plan while nodes were failing, a merge of it was wanted throughout, and it chose again 2 s after the second merge gave up.

**Wrong guess.** A replica with a gap in its history also holds a change without being named. But the change went through with no snapshot.

**Fix.** A merge counts as wanted only if the rule would permit the goal's voters once all had caught up (`reconfig.canReach`). That also covers a move whose voters are enough, but lopsided.

**Cost.** None measured. Such a merge begins after the controller's next look at the group.

**Test.** `sim.TestAMergeLetsTheControllerMendAGoalThatHasTooFewVoters`.
