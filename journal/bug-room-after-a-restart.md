# A restart just after a sweep left deleted data's room unfreed

**How it showed.** A model that read [the journal](erasing.md) listed it as a broken promise: on a quiet node that stopped within 10 s of a sweep, the room waited for writes or a full disk.

**The cause.** What a sweep had dropped was noted only in memory. After the restart there was nothing left to drop, and so nothing to note.

**The fix.** The note is also a row of the store, written after the rows that it counts. It is cleared at the call of `Reclaim` after the one that acts on it, by when the node has scrubbed its log too.
It has the bounds of groups, and no other key. Earlier releases ignore the row.

**Cost.** One small write for each piece of a sweep while a megabyte or more is due. A restart may repeat one reclaiming.

**The test.** `mvcc.TestWhatASweepHasDroppedIsReclaimedAfterARestart`.
