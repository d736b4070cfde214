# A read took more than two rounds

**Fixed.** Three paths began a read afresh, against the promise that it asks its groups twice at most; no answer was wrong.

**How it showed.** `TestShapes` failed with "a read took more than two rounds" on seeds 2010076, 2010410 and 2010987, at commit 1fc1325.

**A clock with no target** (the first two). Such a read was [made again](bug-one-wrong-clock.md) once the replies had put the clock right, and that
could have a second round of its own. At first the read
went on to the ordinary second round instead. Now it waits for the clock before its first (`TestAReadThatOutlastsALongCutTakesOneRound`). The older test of that case read through a node with a replica, and the witness counts only the rounds that leave their node.

**A freeze between the rounds** (the third). Old versions are kept for longer than a transaction is tried for, so a second round finds its snapshot.
But this node was frozen for 40 s with its monotonic clock stopped, so the deadline had not passed when the snapshot was gone, and the read started
over. Now a read whose snapshot is gone at its second round fails with "no leader", as it would have after any other
pause of that length. `TestAReadThatIsFrozenBetweenItsRoundsTimesOut` failed before.

**A snapshot that is destroyed between the rounds.** Its only copy went with a disk before the other replicas had [fetched it](bug-history-on-one-replica.md).
That read started over too, and now fails in the same way. No seed had shown it; `TestAReadThatLosesItsSnapshotBetweenItsRoundsHasNoThird` failed before.

**Cost.** Those reads get an error, and are safe to send again, where they used to get a late answer.

**Left as it is.** A read whose branches are too large to answer all at once asks again for those that are taken, and still starts over if its snapshot is gone by then. [The documents](../docs/etcd.md) allow those reads more rounds.
