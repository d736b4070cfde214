# The header of a watch's creation can be below an acknowledged write

**Open.** etcd does the same on a follower.

**Who found it.** A model that compared the documents with each other.

**How it shows.** One node acknowledges a write. A watch "from now" is then created on another, whose replica has yet to hear of it. The header is below the write, and the watch delivers it. No event is missed.

**The cause.** A watch within one group starts from what its replica has closed, if that knows of no later write to the keys, and its node has answered none.

**What was tried.** Without that shortcut a watch starts at the cluster time, and must wait until its groups have closed that. etcd's client creates watches one at a time, so 1,000 [took 92 s](watch.md), where etcd takes 3.8.
Starting at the cluster time without the wait is worse: a node whose clock is ahead would miss a later write.

**Test.** `sim.TestAFeedOfThePresentStartsAfterWhatAnotherNodeHasAnswered`, which is marked as failing.
