# Away notes: a model before any code

**Not built.** Only the design's safety is checked, in `spec/away.pml` and `spec/forgotten.pml`.

**The problem.** A voter that reboots [waits for the other voters](../docs/failures.md#a-restarted-voter-waits), since its disk may be old. If one of them is dead and cannot be replaced, as under `--sites` with three sites, the group waits for an operator.
On five regions of three nodes, a model testing outages saw that keep 15% of the keys out in one case, 17% in another, and all in a third.

**The design.** A leader logs a note that a dead voter is away. Quorums keep their size, but nobody counts that voter, so the rollback check need not hear from it.
Each member has a *stay*, a number in the system group, and the note names it. The voter returns by raising its stay, so it can return when the group has no majority without it.

**Ceilings.** A successor must also bound what its predecessor has closed, and a voter on an old disk has forgotten its grants. The first sketch said only that the away voter's grants do not count from the note on.
That leaves two gaps. A successor may note away a voter whose grants its predecessor is still counting. And a voter that returns by its stay may grant again just after the successor has read that stay.
So for ceilings the note is part of a `Lead`, and the stay plays no part:

- A successor does without a voter only if the last `Lead` in its log notes that voter as away.
- That entry is stamped above all that has been closed.
- The holder stops counting the voter when it appends that entry, and starts again only when a `Lead` without the note is committed.

Spin finds a counterexample without any one of those. With all, the rules hold for three voters (4.5 million states) and for five (15.5 million).

**What is left to model.** Joint plans, splits and merges. The rollback check with five voters, where a voter that is away must use up `plan.Slack`. A holder that is itself the voter that is away, whose own `Lead` cannot note it.
