# A far node's change of policy waits for as long as nearer nodes make others

**Open.** A `pin` or `policy set` through a node that is far from the system group's leader has no bound while other policies change several times a second. No answer is wrong.

**How it showed.** With no fault, a `pin` through Singapore took 13.4 s, while about seven pins a second went through other nodes. On three sites, in a lab of
`topology.Uniform(150ms)`, a `policy set` through a follower's site took 0.5 s. Beside five changes a second to unrelated prefixes through the leader's site it took 20.4 s, and ended only when they did.

**The cause.** `Registry.update` reads the records, and then writes on condition that the stamp has not moved. Every change to any record moves the stamp. So a node wins only if no
other change commits between its read and its write, and a nearer node's gap is shorter. Drains, removals and a backup's GC pin go through the same loop.

**What to do meanwhile.** Give the command to a node in the site that leads the system group, or pause the other changes.

**The test.** `TestAFarNodesPolicyIsSetWhileUnrelatedOnesChange` in `registry` is expected to fail.

**What a fix needs.** None has been tried. A change of policy could compare only what it depends on: the members, and the policies of the prefixes that contain its own or lie within it. But a
comparison over a range does not see a deletion, so two changes that are each valid could together make a policy that cannot be met. And the comparison of the stamp is also what
keeps a change off records that a recovery has set back. Passing the command to the leader's node would avoid both.
