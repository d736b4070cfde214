# A removed voter was excused in a plan that was out of date

**Fixed.** A rollback check now does without a removed voter only once a committed plan has it as gone.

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
whether its groups can spare it. A real node does ask. So the seeds do not show that such a node rejoins with no operator: only the tests of real processes do.

## What the new seeds found

A node was removed 2 ms after it failed, and its leader then made it one of two voters, so the group never had a majority again. It had just restarted, so the
leader did not count on it yet, and the removal took that for silence. A group's status now lists every replica that its leader hears from, and none of
those is spared. Test: `TestNoGroupSparesANodeThatHasOnlyJustAskedAboutItsDisk`.

## What it cost

- Availability. If one of three voters is removed, or has its name taken over, and another restarts before the group has logged that, the group is down until
  `shapeshift recover`. That is a window of under a second, while the group has a leader. Logging the entry before the removal would close it.
  At least 4 of 500 seeds meet it. Real processes did not, in 22 kills made as soon as a node that had taken over a name was ready.
- One more entry in each group in which a removed node voted.
- `Plan`, `LogReport` and `GroupStatus` each have a new field. Old files read as before. An older binary would not keep the rule.
