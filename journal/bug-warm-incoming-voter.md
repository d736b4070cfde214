# A warm restart waited if the node was being made a voter

**Fixed.** One of three voters was lost, and the process of another restarted as it was being given its vote. The group was down until the first was back, or `recover --lost` gave it up. No answer was wrong.
A replica now resumes across one change of voters that it has missed, and [the system group vouches](vouching.md) for it across more.

A run of the faults kit's `mayhem`, seed 5170931, left three groups down in a joint configuration, after one wipe and only warm restarts. Its logs do not show the replicas' records, so the cause is from a script with the same outcome.

1. The voters change from 1, 2 and 3 to 1, 2 and 4. Node 2 is lost, and node 4 is killed before it has the joint entry.
2. Nodes 1 and 3 commit that entry. Node 4 is not yet suspected, so node 1 logs the entry that leaves the joint configuration.
3. Node 4 restarts. Its record names only the old voters, and node 1 has a plan that does without them, so node 1 [could not vouch for it](warm-restarts.md). The full check waits for node 2.

The script played a loss, a change of voters and two warm restarts in 160 random orders, up to 1.5 s apart. 36 ended so. The first guess was the followers that log appends without Raft.
But the last release, which has none, stopped in the same 9 of the first 48.

## Options

| option | result |
| --- | --- |
| The leader puts off step 2 until every incoming voter has the joint entry. | Not built. It needs a way out if one never answers, and that brings the outage back. |
| It waits for a majority of them. | Not built. It slows every change, and does not help if node 2 acknowledges and then dies. |
| **The replica takes the incoming voters from a report.** | No new wait, message or field. |

A replica whose record named incoming voters already resumed by a majority of the old voters and of the new. Its safety never rested on the replica's having seen the joint entry, only on knowing who the new voters are.
Any report of the next generation says so, and all such reports agree, since the joint entry was committed first. A copy of the disk that was checked by either set has made a member of each majority of that set forget the lineage.

## Checks

`spec/warm.pml` has the rule as `next_voters_too`, and fails without it. `no_later_voters` now needs two changes to fail, so it has a new run. A large run, in which the moved node joins the voters and they change again, holds in 24 million states.

`sim.TestAWarmRestartOfAnIncomingVoterServesBesideADeadOne` failed before. `TestWarmRestartsAmidAChangeOfVoters` plays random orders: 6 of 30 seeds failed before, and none of 300 now.
`TestADiskMovesAfterItMissedAChangeOfVoters` has a copy commit a write among the new voters alone. It catches the planted bugs `resume-by-old-voters` and `resume-two-changes-on`.
Its first form caught neither, since it cut only the copy's links to the old voters, and heartbeats take detours. `mayhem` has not been played again.

A second model moved a disk back and forth after one to three random changes of voters, some cut short, amid splits and merges. All 700 seeds held, and reports of one generation always named the same voters.
In 300 of them, half the nodes kept the earlier rule. The new rule resumed 109 replicas in all, and the script caught `resume-by-old-voters`. It was not kept.

## Two changes

After two changes, no report names the voters in between. One is also too many if most of the old voters have given up their replicas. [Vouching](vouching.md) needs no report from the group at all.
`sim.TestAWarmRestartAfterTwoChangesOfVotersServesBesideADeadOne` failed before it.
