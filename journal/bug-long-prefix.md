# Keys that shared their first 256 bytes were never split

**Fixed.** A group may start at a key of any length that a client may use.

**How it showed.** 800 MB under a prefix of 300 bytes stayed in one group, and nothing said so. Under one of 30 bytes they were split.

**The cause.** Keys may have 8 KiB, but a group could start only at one of 256 bytes. `reconfig.KeyBefore` rested on that: it finds the left neighbour by a key that ends in 257 bytes of 0xff.

**The fix.** That needs only that no group starts at a key with such a run in it, which is now the rule (`keys.MayStartGroup`). A split for size still uses 256 bytes of the middle key
where that cuts anything, and otherwise all of it.

**Cost.** Such groups' descriptors are larger, by up to 16 KiB. No format has changed, but an older leader refuses these splits.

**What it broke.** A survivor's report to `recover` was paged by the number of replicas, whatever their bounds. With 600 groups whose bounds had 8 KiB, an answer had 33 MB, the
transport refused it, and the command failed each time. Pages now count the bytes of all that is in them.

A roll call (`census/roll.go`) was one answer too, of at most 16 MiB, so a node with 1,000 such replicas was taken for silent. It now comes in pages of 2 MiB, each a call with its own 2 s,
and a replica's list of old locks is bounded by its bytes. Past that bound one wide lock stands for the rest, so with long keys a partial backup may mark more as missing than are locked.
The question and the answer have one more field each. An older node still gives, and gets, a single answer.

**Limits.** Splits for load still look at only 255 bytes of a key, so such a prefix is split by its size or by hand. Keys that share a run of 257 bytes of 0xff are not split.

**The tests.** `limits.TestKeysWithALongCommonPrefixAreSplit`, `recovery.TestAReportOfGroupsWithLongBoundsFitsInAnAnswer`,
`census.TestANodeWithManyLongBoundsAnswersARollCall` and `sim.TestAReportOfOldLocksOnLongKeysIsSmallAndLacksNone`.
