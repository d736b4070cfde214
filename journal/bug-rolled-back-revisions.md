# After `recover`, a healthy group answered an old revision otherwise

**Fixed.** Such a read now gets "compacted", as it does [in a rebuilt group](bug-backup-across-recovery.md). The notices outside the log that are described here have since been replaced by [keys in doubt](keys-in-doubt.md).

**How it showed.** A second model found it on real processes. A transaction across two groups was acknowledged and read, and one group then lost its majority and its prepare record. After `recover`, a read of the
other group at the transaction's revision found no such write, and gave no error: 3 keys of 971.

**The cause.** Reads show a committed transaction from its prepare records, before it is resolved. Once one record is lost, the ordinary rule aborts the others. Only rebuilt groups recorded a loss.

**The fix.** Before it forces any group, a recovery tells every survivor the keys and revisions of the transactions that it rolls back. Each replica of those keys saves that in `State.Undone`, which splits, merges
and snapshots carry on, and which `State.Lost` consults. It is apart from `Losses`, so accounts and lineages are as before. No entry's effect and no checksum depends on it.
A replica that had found such a transaction committed also went on showing it until the abort, at revisions beyond the window. Its reads now wait for the lock's release (`State.MayUndo`).

**What would not do.** Having the aborting entry record the window. No recovery logs that entry: anybody does, and cannot tell it from another abort. And a read can find the record gone before the abort is applied.

**Tests.** `sim.TestARevisionThatARecoveryHasRolledBackInAHealthyGroupIsNotAnsweredOtherwise` fails without either half. The disaster seeds allow the refusal only in a window that a recovery has announced
beforehand, and only if it names a transaction that is rolled back there.

The first version took the windows from the latest survey. With two recoveries at once (seed 966) one then had a key that the listing did not give as undone. They now come from the listing.

**Cost.** A group gets one window around all those transactions, so the keys between theirs are refused too. It ends where the rebuilt groups resume, 1.6 s ahead of the clock, so for that long a read that names
a fresh revision is refused as well. Reads of the present are not, except for a stream of over 8 MB, whose pages name a revision. A survivor that runs an older build ignores the step.
