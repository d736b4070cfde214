# A write just after `policy set --sites` reached a barred site

**Superseded in part:** the allowance for v0.2.0, and its test, were deleted when [older releases ceased to run beside new nodes](oldest-version.md).

**Fixed.** Found by a model listing the store's assumptions.

**How it showed.** The command returned, a client put a key with the prefix, and its value was in a barred site's log until that site's erasure.

**Cause.** The command only recorded the policy. Groups split and move afterwards.

**Fix.** `policy set --sites` and `policy remove` wait until the prefix's groups have left any barred sites, by the same check as a restore. After two minutes they fail, with the policy still changed.
To refuse writes until then would also cover other clients, but would make each such change an outage.

**Cost.** The commands take as long as the moves, and fail while a group of a confined prefix is down. The admin API's calls still return at once.

**Two gaps,** which a model testing that fix found.

- A prefix was widened and at once confined again. A leader that still had the wider policy added the barred site after the command had returned, in 11 of 224 tries.
  The check now first asks each member to wait for the latest membership, and counts only groups whose leaders have answered. That costs a call to every member for each look.
- With one node down, a confined group is always switching. So the command failed after two minutes, as did a restore of any prefix.
  The check now goes by the sites of the replicas that a group has or is adding, and a restore waits only for its own keys' groups. To ignore only readers that are down, as `pin` does, was tried and still failed.

**A later leader.** A voter that had not heard of the policy could be elected after the command had returned, and add the barred site. That was found by reading, and shown in the simulation.
The command now waits for a majority of each group's voters too. Votes and heartbeats say which membership their sender has, and a leader that knows of a later one than its own adds no site. `spec/confine.pml` has the rules.
To wait for every voter would fail the command while one is down. To log the policy in each group would take a new format, and an entry in every group.

A node of v0.2.0 answers a roll call without waiting, so it is asked for its membership instead. But it does not follow the rule for leaders. So during an upgrade from it, set `--sites` only while every node is up.

**Tests.** `TestAWriteJustAfterPolicySetReachesNoBarredSite` and `TestANodeThatIsDownHoldsUpNoConfinedPrefix`, in `test/backup`.
`TestASwitchingGroupIsConfinedUnlessItIsAddingABarredSite`, `TestAGroupIsNotConfinedUntilItsLeaderHasThePolicy` and `TestAMemberAnswersOnlyOnceItHasTheAskersMembership`.
`TestAGroupIsNotConfinedUntilMostOfItsVotersHaveThePolicy`, `TestAMemberOfAnEarlierReleaseIsAskedWhatItHasHeard` and `sim.TestALeaderThatHasNotHeardOfAPolicyAddsNoSite`.
