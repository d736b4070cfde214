# Away notes: a model before any code

**Not built.** Only the design's safety is checked, in `spec/away.pml`, `spec/awayjoint.pml`, `spec/awayspans.pml` and `spec/forgotten.pml`.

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

**Joint plans** (`awayjoint`). Quorums keep their size on both sides.

- A note stays while its node is a voter or an outgoing voter. If the joint plan dropped it, the away voter could commit that very plan with the one that later forgets it.
  `nextGone` in `base/plan/next.go` is where notes would be carried on.
- Only the latest committed plan excuses anybody. A node can be demoted, lose its note and be promoted again, all in one stay.
- The check hears the voters of a plan in any reporter's log, even one that is not known to be committed.

The last rule is needed without any notes too, and **the check did not have it when this was modelled**: a `LogReport` named only the committed plan's voters. One run is this:

1. The voters are O, B and A. A joint plan that brings in C is committed. B has it, but has not heard that it is committed.
2. C leads, and appends an entry, which O acknowledges.
3. O restarts on a disk from before the joint plan. It hears from B and A, and has heard enough. It never asks C, and must hear nothing from C meanwhile.
4. B takes the entry, and C commits it, counting O on both sides of the joint plan. O has passed its check without that entry.

To lose the entry, B and C must then be away while O, A and the other incoming voter elect a leader. This was found while writing the model, and `spec/check --trace awayjoint hear_uncommitted` shows a run like it.
It was real, and [has been fixed](bug-unheard-incoming-voter.md).

**Splits and merges** (`awayspans`). A note belongs to one group's log.

- A group keeps its notes through its own split or merge. The right half of a split is born with those of that entry, so it ignores the voter from the start.
- A check uses only its own group's notes. The parent's may be from after the split, and a merged neighbour's are for a log that has ended.
- A merge takes no note from the frozen group. It would appear only when the entry is applied, and by then the leader may have counted that voter for later entries.

The rules hold for four entries among four nodes (8.9 million states), and for three groups (10.0 million). They hold even if a merge does not wait for the away voter. Today it does wait, since every replica must have the freeze (`merge.pml`). So notes do not let groups merge beside a dead node.
The right half of a split has no `Lead`, so its first one must state the note again before ceilings can do without the voter.

**What is left to model.** Terms and rising stays together with joint plans, splits or merges: each of the two models has one log for a group, and one stay. Ceilings under a joint plan with a note. The rollback check with five voters, where a voter that is away must use up `plan.Slack`. A holder that is itself the voter that is away, whose own `Lead` cannot note it.
