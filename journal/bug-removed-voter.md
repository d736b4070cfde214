# A removed voter was excused in a plan that was out of date

**Fixed in part.** A rollback check now does without a removed voter only once a committed plan has it as gone; a restart before then waits for an operator.

## How it showed

In the simulation. The voters are 1, 3 and 8. While 8 is down, 2 replaces 1, which is then removed. After a power cut node 3 has an old disk, and 2 is
late. Nodes 3 and 8 both remember the old voters, hear that 1 has been removed, elect a leader, and overwrite committed entries. One old disk was enough.

## The cause

A [restarted voter](old-disks.md) waited for no voter that had been removed. A removal shows that the group's present voters can do without that node.
It says nothing of an earlier set of voters, in which that node may have been the only other witness of the change.

## The fix

A leader that finds a voter removed logs a plan that has it in `Plan.Gone`. A replica that has that entry ignores the voter. So once it is committed, a
majority of the others holds everything before it, and the voter is in no later majority. Reports carry `Gone` with the rest of the committed plan.

Until then a removed voter counts as [missing](bug-empty-disk-excuse.md), like one with an empty disk: one of five is excused, and one of three is waited for.
`recover` ends that wait. It now fences a removed voter that some group still counts, even if every member answers.

## The tests

`TestOneOldDiskLosesNoWriteAfterAnotherVoterWasRemoved`, `TestAVoterThatIsGoneCountsForNothing`, and for the waits
`TestNobodyWaitsForARemovedVoterOnceItsGroupHasLoggedThat` and `TestARecoveryEndsTheWaitForAVoterThatHasOnlyJustBeenRemoved`.
`spec/restart.pml` has the rules `gone_is_committed` and `gone_is_ignored`.

The seeds have a new fault, `rollBackBehindARemoval`. They also stand in for the operator: once all faults have been over for three seconds, a removed voter that is
still awaited is given up. That happens in 59 of 500 seeds, mostly because the simulation removes a wiped node, or one whose disk is found old, without asking
whether its groups can spare it. A real node does ask. So those seeds do not show that such a node rejoins with no operator. The seeds of `TestUnaided` do.

## What the new seeds found

A node was removed 2 ms after it failed, and its leader then made it one of two voters, so the group never had a majority again. It had just restarted, so the
leader did not count on it yet, and the removal took that for silence. A group's status now lists every replica that its leader hears from, and none of
those is spared. Test: `TestNoGroupSparesANodeThatHasOnlyJustAskedAboutItsDisk`.

## What it cost

- Availability. If one of three voters is removed, or has its name taken over, and another restarts before the group has logged that, the group is down until
  `shapeshift recover`. At least 4 of 500 seeds meet it. The next section has what was done about that.
- `remove` returns, and a node that takes over a name is ready, up to about a second later.
- One more entry in each group in which a removed node voted.
- `Plan`, `LogReport` and `GroupStatus` each have a new field. Old files read as before. An older binary would not keep the rule.

## A restart just after the removal

The removal used to look finished about a second before the groups had logged it. With 140 ms between sites, a restart as soon as `remove` had returned stopped the groups in 3 runs of 3.

- `remove` now returns only once every voter that answers has applied a plan that does without the node. It does not wait for a group that is down, and after 30 s it says which group is late.
- A node that has taken over a name is not ready until the same is true of the name's old ID, or for a minute.
- A disk that has been found old is waited for by nobody, but its node stopped saying so as soon as it had a new ID. It now goes on until no group counts on the old ID, or for a minute.
  It must not go on for good, or that word would excuse it in the plan that some later old disk remembers.

The tests are in `test/operating`: `TestAVoterMayRestartAsSoonAsAnotherHasBeenRemoved`, `TestAVoterMayRestartWhileAnothersOldDiskIsBeingReplaced` and
`TestAVoterMayRestartAsSoonAsAnothersReplacementIsReady`. The last passed before as well: with few groups, a new node takes longer to be ready than they do to log. With 200 to 800 ms between the other two voters, and no wait for that, it failed in 2 runs of 14.
`TestAReplacementIsNotReadyUntilAFarGroupDoesWithoutItsOldID` failed in 4 runs of 4 without that wait, and passed 44 of 44 with it. No rule of the check has changed.

**What is left** is a crash while `remove` is still running, or before the replacement is ready; or of both other voters within 0.1 s after, as a commit index is synced only with the next heartbeat. Logging `Gone` ahead of the removal would not help with that. Only a voter that is silent can be removed
while it votes, so the group is already one in which [a restart waits](bug-restart-outage.md), from that voter's failure until the entry is committed, in either order. The order decides only the remedy:
a voter that is still a member could be started again, if its disk is sound, where one that has been removed needs `recover`. That would take a new standing, for a member that some groups ignore for good
and others still need, and was not built.

`TestAGroupServesUnaidedWhenAVoterRestartsDuringAnothersRemoval` shows the wait that is left, and is expected to fail.
