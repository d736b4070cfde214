# The header of a watch's creation could be below an acknowledged write

**Fixed.** A watch "from now" starts from the header of an ordinary read of its keys.

**Who found it.** A model that compared the documents with each other.

**How it showed.** One node acknowledged a write. A watch was then created on another, whose replica had yet to hear of it. The header was below the write, and the watch delivered it. No event was missed. etcd does the same on a follower.

**The cause.** A watch within one group started from what its replica had closed, if that knew of no later write to the keys, and its node had answered none.

**Options.**

- *Start at the cluster time, and wait until the groups have closed that.* etcd's client creates watches one at a time, so 1,000 [took 92 s](watch.md), where etcd takes 3.8. A slow clock would still start below a write. This remains for keys that cannot be read just then.
- *Start at the cluster time without the wait.* A node whose clock is ahead would miss a later write.
- *Start from a read.* Its header is closed, and is at or above the keys' newest version, whatever the clocks say. Chosen. The shortcut went, and with it an atomic word that every fast get updated.

A read with a limit asks only the first groups, so this one is in a branch that is never taken. A count would ask them all too, but would scan every key.

**The cost.** The mean of 200 creations, one at a time, on three nodes and three busy cores, in one run each:

| the node | before | after |
| --- | --- | --- |
| a reader that leads | 0.3 to 0.5 ms | 0.6 ms |
| a reader 150 ms from the leader | 0.4 ms | 0.6 ms |
| not a reader, 20 ms from the nearest | 0.4 ms | 21.7 ms |

**Tests.** `TestAFeedOfThePresentStartsAfterWhatAnotherNodeHasAnswered`, and `TestAFeedOfThePresentStartsAfterAWriteThoughItsClockIsBehind`, which catches the planted `feed-starts-at-the-clock`.
