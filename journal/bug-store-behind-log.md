# A store that was older than its log went unnoticed

**Fixed.** `sim.TestAStoreIsRestoredWithoutItsLog` puts back an earlier store with its `end-of-store`, and keeps the log, as a restore of one of two volumes would. 27 of 400 seeds failed.

A gap between the two was refused only if the log held entries. That of an idle group holds none after a checkpoint, and was restarted from the old state. The count of syncs is the log's, so no peer noticed.
In 22 seeds the founder's store was from when it was the only voter, and it committed a second history alone.

A boot now compares each stored state with its log's commit index (`raftlog.Writer.CheckStore`). A node with peers then asks for a new ID, as for any disk that is behind. It adds nothing to a write.
