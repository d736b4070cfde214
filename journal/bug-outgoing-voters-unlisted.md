# `groups` left out some of the voters of a group that was down

**Fixed.** Both sets of voters of a joint configuration are listed. The outage that was puzzling is [the wait for an empty disk](bug-empty-disk-excuse.md), which is needed here too.

**How it showed.** In [an audit](fifth-audit.md), Long Beach was wiped while Rotterdam restarted. Four groups stayed down with the voters `genoa,longbeach,newark`, and `groups` said that a voter had restarted.
Neither Genoa nor Newark had.

**The cause.** Rotterdam was a voter too. Long Beach led all four, and had had 3 s in which to start replacing Rotterdam. It was then cut off and wiped, before the joint configuration had ended. `groups` showed only the incoming set.

The disks were not kept, so that rests on the logs. Genoa and Newark each counted 15 groups in `disk-check`, which a node that has not restarted does only when a *voter* asks it for a report.
Of the two nodes that had restarted, Singapore had passed its checks, and Rotterdam had not. It counted 14, having missed the split that made the other.

A sibling: votes are counted by the last committed plan, but `groups` and the reason for a wait went by the applied one. A change that a dead reader held up was not shown at all,
and the running voters said only "no leader has been elected".

**Why the wait is needed.** Genoa and Newark were a majority of the new voters, never stopped, and knew that the change was committed. But it takes effect only then, so the entries that follow it
can be committed in the same step, by the old voters alone. `sim.TestAnOutgoingVotersOldDiskLosesNoWrite` has a write acknowledged in that way, which only the empty disk and the restarted one held.

**The fix.** `groups` and the dashboard list the outgoing voters. A replica judges what it waits for by the committed plan, and reports that plan if it has not applied it. A group that is down is shown with the latest that any replica reports.

**The tests.** `sim.TestAGroupThatIsDownInAChangeOfVotersNamesThemAll`, `admin.TestAGroupInAChangeOfVotersIsListedWithBothSets` and `census.TestADownGroupHasTheVotersThatAnyReplicaKnowsToBeCommitted`.

**Cost.** A group's status has one more field, which older nodes skip.
