# A watch from the very revision of a Compact was cancelled

**Fixed in part.** Some 20 s after `Compact(R)`, a watch from R was cancelled with `compact_revision` R+1, though a read at R worked. etcd serves both. No event was missed unannounced.

**Who found it.** A model checking a record of requests against the promises.

**The cause.** The collector drops the tombstones at its threshold, with the versions that they hide. A range's deletion is one row, so its events can be had only from those versions.

**The fix.** The collector stops at R-1, and measures what R itself deleted. It goes on to R only if that is over 2 MiB in the group, or the disk is nearly full, since a `Compact` at a deletion is promised to free its room in about 20 s.
That costs a second sweep after a large deletion, and up to 2 MiB in each group until `--retention` has passed.

**What is left.** A watch from such a large deletion is still cancelled. Its events need every key's name, so keeping them would keep most of the room of small records.
Leaving a tombstone for each key would also write to a disk that may be full. Stripping only the values would let a running feed, or an earlier release, take them for empty ones.

**Test.** `sim.TestAFeedFromTheRevisionOfACompactIsServed` and `TestACompactAtALargeDeletionFreesItsRoom`. `TestAFeedFromACompactAtALargeDeletionIsServed` is marked.
