# A far node's change of policy waits for as long as nearer nodes make others

**Fixed.** A change compares only what it rests on, and takes a turn if it is still overtaken. No answer was wrong.

**How it showed.** With no fault, a `pin` through Singapore took 13.4 s, while about seven pins a second went through other nodes. On three sites, in a lab of
`topology.Uniform(150ms)`, a `policy set` through a follower's site took 0.5 s. Beside five changes a second to unrelated prefixes through the leader's site it took 20.4 s, and ended only when they did.

**The cause.** `Registry.update` read the records, and then wrote on condition that the stamp had not moved. Every change to any record moves the stamp. So a node wins only if no
other change commits between its read and its write, and a nearer node's gap is shorter. Drains, removals and a backup's GC pin went through the same loop.

**The fix.** A change of policy compares only what it was checked against: the members, and the policies of the prefixes that contain its own or lie within it. A comparison over a range
does not see a deletion, so it also asks that each of those policies still exists. The stamp must not have fallen, nor the list of fenced nodes changed, which keeps it off records that a recovery has set back.
A GC pin likewise compares only the other pins.

**The tests.** `TestAFarNodesPolicyIsSetWhileUnrelatedOnesChange`, `TestAFarNodesGCPinIsSetWhilePoliciesChange` and `TestAPolicyIsCheckedAgainIfItsGroundsChange` in `registry`.

**What it cost.** The write has a comparison for each byte of the prefix and each related policy. No format changes.

**Turns.** A change could still be overtaken by those that it does depend on: a policy by related ones, and a drain or a removal by any. One that has lost twice now writes a key, beside which no other such change commits.
A turn that lasts 3 s is taken over, so that is what a holder's death costs. No check rests on the turn, and older builds and joining nodes ignore it.
Passing the command to the leader's node was not tried: it needs a new call for each kind of change.
The tests are `TestAFarNodesPolicyIsSetWhileThoseWithinItChange` and `TestTheTurnOfANodeThatHasDiedIsTakenOver`. It was not timed on real processes.
