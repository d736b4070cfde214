# The system group vouches for a warm restart

**Summary.** A process that [restarted warm](warm-restarts.md) had to show, group by group, that no copy of its disk had run elsewhere. That failed in three ways, each an outage that needed an operator.
The system group's voters now say so once, for all the node's groups, with its membership lease. It takes effect at cluster version 12.

## The problem

Beside a dead voter, a group stayed down if it had [changed its voters twice](bug-warm-incoming-voter.md), or [split off unseen](bug-warm-skipped-split.md), or if the node [had not rejoined some other group](bug-warm-unrejoined.md).
In each the node had lost nothing. But the group's present voters were not those who would have heard of a copy.

## The rule

No copy takes part in a data group without a [membership lease](membership-lease.md). So a query for one now names its sender's lineage, and a voter durably forgets any other before it answers.
A disk records the last generation of the system group in which it was known to be whole. A warm boot is vouched for if, in each generation since, a majority still knows its lineage.
Every replica that has counted in that lineage then resumes, with no report. The node also remembers which keys it has lost to a snapshot, so it votes at once in a group that has split off.

The earlier rule stays. The system group itself needs it after a kill of all, and so does a cluster that has not been finalized.

| option | verdict |
| --- | --- |
| Keep earlier voters in every plan, name each group's parent, and learn lineages group by group. | Three patches, and one change is still too many if the old voters have no replicas. |
| A cold boot commits its lineage in the system group's log. | Not built. It would outlast reboots and replacements of voters. But each reboot would wait for a commit, and after a power cut for a leader and its ceiling. Nor does it help the system group's own replica. |
| Ask only the newest voters. | Fails in the model (`every_generation`), and in a script. |
| **Ask each generation since.** | Chosen. Nodes remember the last eight. |

## Checks

`spec/vouch.pml` has the rule, and also the earlier one with two disks that move amid a change of voters. `warm.pml` had not finished that. Making each poll one step brought it under a million states, for five nodes.
It shows for the first time that a warm witness's record must be of no earlier generation.

`sim.TestTheSystemGroupVouchesForNoDiskThatWasLeftBehind` catches the three planted bugs `vouch-*`. The three marked tests now pass unchanged.
`TestAProcessKeepsRestartingAmidReshapesAndALoss` restarts one process at random amid splits, merges, changes of voters, a reboot and a loss. None of 150 seeds failed.
It stands for [the audit's outage](twelfth-audit.md#a-wipe-and-a-warm-restart-stopped-two-groups), whose own cause was never proven.

## What it costs

No request waits for it. A rebooted node's first lease waits for one sync on each voter. A voter that does not know a node's lineage is asked once more. Each memo has up to eight sets of voters more.

[A needed voter of the system group that is new, or has rebooted,](bug-warm-strangers.md) could not vouch at first.
