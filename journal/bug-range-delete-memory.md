# Range deletes take memory without bound, and again at every start

**Fixed.** The more memory the recorded deletions take, the more keys a delete must remove to be recorded. The others write tombstones.

**How it showed.** 56,000 range deletes with bounds of 8 KiB took a node with no keys to 1,369 MiB under `--memory-mib 1088`, and to 1,524 MiB when it restarted.

**The cause.** `mvcc` keeps each recorded deletion on the heap, with both its bounds, until it is collected, and loads them all at a start. Nothing counted them.
Two long keys were enough to have one recorded, and so was a run of dead ones.

**The fix.** The tree knows its size. Beyond 8 MiB, a deletion is recorded only if it spares the loop two steps for each KiB that it takes, and that
price doubles with every further 8 MiB (`Store.worth`). So memory grows as the logarithm of the rows that were written: 256 MiB would take billions.
No reader can tell a deletion from its tombstones, so each store
decides for itself, and nothing is refused.

**The tests.** `operating.TestRangeDeletesStayWithinTheMemoryLimit`; `mvcc.TestRecordedDeletionsTakeBoundedMemory`, which has three ways to get a deletion
recorded; and `TestAgainstModelWithLittleRoomForDeletions`, in which a replay after a crash may decide otherwise than the first time.

**What it cost.** No format or protocol changed. With short bounds a delete of over 64 keys is recorded as before until the tree has 72 MiB, or some 500,000
within one retention. After that, deletes of more and more keys take the loop as long as if each key had been named. A client that has filled the tree on purpose
can so hold the loop for longer than it could: at 96 MiB, for 65,000 keys with each delete that has the longest bounds. That was not measured.

**What we did not choose.** Having leaders refuse wide deletes. They would need to know every replica's tree, and deletes are how a full disk is freed.

**What is left.** A snapshot brings its group's deletions as they are, so a node that takes groups from many others can have more than any of them.
A store that an older version has filled is loaded whole, until it is collected.
