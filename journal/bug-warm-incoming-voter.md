# A warm restart waits if the node was being made a voter

**Open.** One of three voters is lost, and the process of another restarts as it is being given its vote. The group is down until the first is back, or `recover --lost` gives it up. No answer is wrong.

A run of the faults kit's `mayhem`, seed 5170931, left three groups down in a joint configuration, after one wipe and only warm restarts. Its logs do not show the replicas' records, so the cause is from a script with the same outcome.

1. The voters change from 1, 2 and 3 to 1, 2 and 4. Node 2 is lost, and node 4 is killed before it has the joint entry.
2. Nodes 1 and 3 commit that entry. Node 4 is not yet suspected, so node 1 logs the entry that leaves the joint configuration.
3. Node 4 restarts. Its record names only the old voters, and node 1 has a plan that does without them, so node 1 [cannot vouch for it](warm-restarts.md). The full check waits for node 2.

The script played a loss, a change of voters and two warm restarts in 160 random orders, up to 1.5 s apart. 36 ended so. The first guess was the followers that log appends without Raft.
But the last release, which has none, stopped in the same 9 of the first 48.

The leader could put off step 2 until every incoming voter has acknowledged the joint entry. That has not been tried, and needs a way out if one never does.

`sim.TestAWarmRestartOfAnIncomingVoterServesBesideADeadOne` is marked.
