# A change of leader had a whole snapshot sent twice

**Fixed.** Found by a model reading the logs of [rolling restarts at night](bug-slow-restart.md).

**How it showed.** A node installed a snapshot of 42 MB, and at once took another of 44 MB from the group's next leader. It was ready after 9 s, where the others took 3 or 4. A rolling restart changes most leaders, and some several times.

**The cause.** A snapshot is acknowledged only to the leader that ordered it. The successor had last heard that the replica was beyond its log, and kept offering its own, which was refused only while the first was under way. It would have found out by its next empty append, but those are up to 2 s apart.

**The fix.** An offer already says where the leader's log begins. A replica that has just been installed declines a later leader's offer if that log reaches back to it, and tells that leader how far it has got. The half of a split did so already.

**Test.** `TestALeaderChangeDuringASnapshotCostsNoSecondOne`.

**What is left.** A leader whose own replica is newer than that snapshot has no such log, and sends another. Nor does a leader of v0.3.0 say where its log begins.
