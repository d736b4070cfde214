# `doubt accept --apply` reopens a key that has lost its part of a transaction

**Open.** A model testing adds met it once in 28 recoveries on real nodes. `sim.TestApplyingLeavesInDoubtAKeyThatHasLostItsPart` shows it in every run, with plain puts, and is marked.

**How it showed.** `recover` listed a booking as `partial`: its marker was kept, and its add was lost. `--apply` then served the counter again, four places too high.
The command's help and [the manual](../docs/failures.md#keys-in-doubt) say that such keys stay in doubt.

**The cause.** `State.Unappliable` (`group/doubt.go`) finds the keys of a torn transaction by their locks, and by withheld writes that are not `Whole`. A key whose part is gone has neither.
The recovery knows those keys (`settlement.lacks`), but the group keeps only that they are in doubt, and not why. So `--apply` takes them for keys with nothing left to apply.

**Why it is not fixed.** No fix was built. These came from reading the code:

| option | what is in the way |
| --- | --- |
| Withhold an empty write that is not `Whole` | A withheld write is filed by the keys that it writes, so `Doubt.Within` would drop an empty one. A made-up write would show in the export, and in `State.Undone`. |
| Hold back every key in doubt that has no withheld write | It misses this very case, since the counter had other adds withheld, which were whole. |
| Keep the lacking keys as a second set in `Doubt` | This looks right. It is new replicated state, which must pass through splits, merges, checksums and a second recovery, and which version 14 drops. |

A fix must also decide about the ranges that are in doubt only by a tie, and about `TestNoPartOfATransactionIsAppliedWithoutTheRest`, which expects the key whose prepare is lost to be served again.
