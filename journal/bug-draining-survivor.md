# A recovered group could not leave a barred node that was being drained

**Open.** The report now says so. The keys take no write until an operator acts, and nothing is lost.

**How it showed.** In seed 200899 of `TestDisasters`, two nodes of six survived. One had the only replica of a prefix, was being drained, and was in a site that the prefix's policy bars. The other was in a permitted site.
The policy asks to survive a node, which takes three voters. The prefix took no write for 50 s, and `recover` had not said that it would take none.

**The cause.** Two rules counted different nodes.

- A recovered group takes writes once it has no replica in a barred site. To drop that one it would go from two voters to one, and [the rule for changes](../internal/base/plan/rule.go) never takes a group further from its policy.
  It counts a voter that is being drained.
- The report compares the permitted nodes with what the *active* members could give. That was one voter, so it saw no shortage.

The first guess was that the change for barred learners that are never filled had mended it. It had not: the barred node here is a voter with the data, and the seed failed with that change too.

**What was done.** `ShortOfSites` also counts the group's replicas that are being drained. So the report says that the keys take no write, and the group's status names the sites that need nodes. Adding nodes there, or relaxing the policy, ends the wait.
`sim.TestARecoverySaysThatABarredNodeWhichIsBeingDrainedHoldsWrites` fails without it.

**What is left.** The seeds' checker expects such a group to serve from the one permitted node, as it would if the other had been lost too. That would give up one of the last two copies of keys whose policy asks for three, and needs an exception in the rule
and in its model. It has not been tried, and the checker is unchanged, so the seed still fails. `sim.TestARecoveredGroupLeavesABarredNodeThatIsBeingDrained` is marked.
