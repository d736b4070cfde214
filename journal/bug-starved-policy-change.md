# A far node's change of policy waits for as long as nearer nodes make others

**Fixed in part.** A `pin` or `policy set` through a far node no longer waits for changes to unrelated prefixes; it still can for those to a prefix that contains its own or lies within it. No answer is wrong.

**How it showed.** With no fault, a `pin` through Singapore took 13.4 s, while about seven pins a second went through other nodes. On three sites, in a lab of
`topology.Uniform(150ms)`, a `policy set` through a follower's site took 0.5 s. Beside five changes a second to unrelated prefixes through the leader's site it took 20.4 s, and ended only when they did.

**The cause.** `Registry.update` read the records, and then wrote on condition that the stamp had not moved. Every change to any record moves the stamp. So a node wins only if no
other change commits between its read and its write, and a nearer node's gap is shorter. Drains, removals and a backup's GC pin went through the same loop.

**The fix.** A change of policy compares only what it was checked against: the members, and the policies of the prefixes that contain its own or lie within it. A comparison over a range
does not see a deletion, so it also asks that each of those policies still exists. The stamp must not have fallen, nor the list of fenced nodes changed, which keeps it off records that a recovery has set back.
A GC pin likewise compares only the other pins.

**The tests.** `TestAFarNodesPolicyIsSetWhileUnrelatedOnesChange`, `TestAFarNodesGCPinIsSetWhilePoliciesChange` and `TestAPolicyIsCheckedAgainIfItsGroundsChange` in `registry`.

**What it cost.** The write has a comparison for each byte of the prefix and each related policy. No format changes.

**What is left.** A change can still be overtaken by those that it does depend on: a policy by related ones, and a drain or a removal by any. `TestAFarNodesPolicyIsSetWhileThoseWithinItChange` is expected to fail.
Give such a command to a node in the site that leads the system group, or pause the other changes. Passing the command to that node would end this, and has not been tried.
