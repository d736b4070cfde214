# An old disk passed its check without hearing a new voter that led

**Fixed.** A [rollback check](old-disks.md) must also hear the voters of the newest plan in the best log reported, or else depose them, though no reporter knows that plan to be committed.

**How it showed.** A model that was writing a Spin model of [away notes](away-notes.md) suspected it from the code. No seed had found it, and `spec/restart.pml` had no change of voters.

**The cause.** A report named only the voters of the last plan that its sender knew to be committed. But a plan can be committed, and a new voter elected by it, with none of the surviving old voters knowing.

1. Of the voters 1, 2 and 3, node 1 commits a joint plan that adds node 4, and hands over to it. Nodes 2 and 3 hold the plan and vote for node 4, but do not hear that the plan is committed.
2. Node 4 logs a write. Only node 1 acknowledges it, and then restarts from an older disk, out of node 4's reach.
3. Node 1 hears nodes 2 and 3, which are "every other voter", and passes without the write.
4. Node 3 acknowledges the write. With node 1's forgotten acknowledgement that is a majority of both sets, so it is committed.
5. Nodes 3 and 4 stop. Nodes 1 and 2 elect a leader that lacks the write.

That is one old disk of three, which the promises cover. In the simulation, nodes 2 and 4 then applied different entries at one index.

**The fix.** A report also names the voters of the newest plan in its sender's log, if they differ. A check that needs every other voter needs those of the best log too, and excuses them as if the plan were committed.
A plan that was committed before the restart is in that log, since a majority of the old voters has it. A new voter that has been elected knows that the plan is committed, and so its report counts as any voter's does.

The other two ways to pass are unchanged. One has a leader in the highest term, and the other demands a higher term. Some old voter that reports has voted for the new one, so either way that has been deposed.

We expected the fix to make a check wait for a new voter that is down, and the first test asserted that. It does not wait. The rule that does without a few silent voters also applies when none is silent:
the old voters enter a higher term, and report again. A new voter can then commit nothing more, as it needs a majority of them.

| option | why not |
| --- | --- |
| Hear every learner. | After a power cut each group would wait for all its replicas. |
| Hear the new voters of every reporter's log. | A deposed leader's log may name a node that has since dropped its replica, and will never report. |
| Count the new voters' logs as voters'. | If the plan is not committed they are learners, and may hold an entry that no candidate has. |

**The tests.** `sim.TestAnOldDiskLosesNoWriteOfANewVoterThatLeads` plays those steps, and catches the planted bug `incoming-voter-unheard`. The script `incoming` of package `rollback` has the edges.
`spec/restart.pml` with `JOINT=1` has the rule as `hear_incoming`. It models one change of voters, and not the end of the joint plan.

**Cost.** A check that meets such a plan, and no leader among half of the voters, can take one more round trip and cause one more election.
It waits for a new voter only if it cannot demand a term: when its own node is not an old voter or has no replica, or an old voter's disk is lost or missing.

A report has one more field, which is empty at other times and which older nodes skip. So it needs no cluster version, and the hole is closed in a group once its replicas all run this release.
