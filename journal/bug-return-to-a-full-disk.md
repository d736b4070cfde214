# A node that returned to a full disk ran out of room, or never became ready

**Fixed.** A model testing the operator's tools found both.

## Its missed writes took the whole reserve

**How it showed.** A node with a disk of 400 MB reached its reserve and was stopped, as the manual advises. After 220 MB more had been put, it was started. It exited within 2 s for want of space, and so did its next two starts.

**Cause.** A node declined missed puts once half of its reserve had gone, by a gauge that is read ten times a second. That counted nothing which had arrived since, or had yet to be applied.

**Fix.** Within 512 MiB of its reserve, a node charges each missed put twice its size as it logs it, as it already did for copies of values.

## It declined the other half of a split

**How it showed.** A voter was away while a tiny group split, and every disk was full. It took the left half's snapshot, and declined the right's, of 0.1 KiB. `/readyz` failed until room was made, and one more failure stopped that group.

**Cause.** Only a snapshot that replaced a replica of the same ID could use the reserve.

**Fix.** So may one of up to 1 MiB, of any group in which the node votes, once it has no [remnant](remnants.md) of those keys to drop. It leaves half of the reserve.

At first such a snapshot could take half of what was free, whatever its size. A model testing that fix had a node miss 80 splits of 5 MB each. It took them all, and exited for want of space.

**Tests.** `TestAFullNodeTakesNoMoreOfWhatItHasMissedThanItHasRoomFor`, `TestAFullVoterTakesTheHalfOfASplitThatItHasMissed` and `TestAFullVoterLeavesALargeHalfUntilItHasRoom`.

**What is left.** A larger half waits for room, and `/readyz` rightly fails meanwhile. Five snapshots that replaced replicas within 2 s, with a power cut among them, once filled a disk of 800 MB. Each counts the bytes that it replaces as free. That was seen once, and not traced.
