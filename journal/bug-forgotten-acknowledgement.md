# A replica on an old disk never caught up under the leader that it had acknowledged

**Fixed.** A leader that finds that a follower has forgotten what it acknowledged begins a new term.

**How it showed.** In a seed of `TestWrongClocks`, a voter stayed behind for good, while its leader counted it as holding the data. No answer was wrong, but the group had one copy fewer than it showed.

**The cause.** The node booted from an old disk while the leader, which alone could tell, was away. It ran until its count of syncs had passed the one that the leader remembered, so its next boot
was accepted. The leader was still in the same term, and a follower's match never falls within one. So it went on sending from an entry that the follower no longer had, and was refused each time.

**The fix.** A leader notes how far a follower's earlier boots had acknowledged. A refusal from a later boot that points below there cannot be a late message, and the leader steps down
(`Follower.Forgot`). The next term starts from no match.

**Cost.** One election in each such group. A group that is idle finds out at its next entry, which is at the latest its next comparison of checksums. No format changed.

**The test.** `TestAnOldDiskCatchesUpUnderTheLeaderThatItAcknowledged`, in `lab/sim`.
