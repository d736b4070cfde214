# An old disk guessed at its ceilings, and a write landed below a read

**Fixed.** A voter that has restarted no longer bounds a leader's closings by its own clock, but by what its peers tell it.

**How it showed.** Two of three nodes see their clocks leap, and the leader answers a read. The other comes back with an old disk and a
clock that has been put right. A successor then writes below the revision that was read, so a second read at it differs from the first.

**The cause.** A successor stamps above what half of the voters say that they granted. A voter that had restarted said the most that it could
have granted by its clock at boot, before it had heard from anybody who knew better.

**The fix** (`lease/ceiling.go`). After a boot, a node's revocations are marked doubtful. Its peers' heartbeats tell it the highest ceiling that they
have granted, held or asked for, and it adds that to what it inherits. A doubtful revocation counts towards the half only for a boot of the holder that the voter
has heard from. The doubt ends when every peer has answered, and then answered again. If there are too few sure voters, the successor takes the highest
word of all the voters whose disks are not known to be lost. One whose disk is only [missing](bug-empty-disk-excuse.md) is excused as in a
rollback check: one of four or five, and none of three. No clock appears, and `spec/forgotten.pml` checks it for three voters.

**Tests.** `TestAnOldDiskForgetsNoCeilingThatItGranted`, which failed in four of its five timings, and the last four scripts of `lease/testdata/ceilings`.
`TestARestartBesideAnUnrelatedOutageHoldsUpNoLaterFailover` guards against waiting for too much.

**Cost.** Heartbeats gain two fields and revocations two, which are sent only to and by a node in doubt. An older node ignores them, and is believed as before.
If a voter fails within a few heartbeats of another's restart, its group may have to wait for it, as it would have had it failed a moment sooner.
The same holds later, if the restarted voter has not heard from some peer ever since, and never heard from the failed leader's boot either.
Starting the failed node ends the wait, and so does `shapeshift recover`. The leader [says so](bug-silent-ceiling-wait.md).

**What failed.** The first two were dropped on paper.

- *The successor guesses,* from its own clock, which has heard a sound voter's. But a restart can leave a clock two seconds below its node's grants,
  so every power cut would cost that long. And a voter can grant a late request after it has voted.
- *One round of answers.* A sound voter may grant after it has answered, and the holder then close and restart before it answers. The model shows it (`hear_them_twice`).
- *Excusing every missing voter,* and leaving it to the rollback checks. This was built. But a voter can elect a leader, and go missing before it has
  spoken of ceilings. A write then landed below a read, as in the model without `doubtful_need_all`:
  `TestAnEmptyDiskExcusesNoCeilingThatAnOldOneHasForgotten`, and `TestGivingUpAnEmptyDiskEndsTheWaitForItsCeiling`.

This took a node's peers to include a sound voter of each group in which it granted. A disk can be too old for that, which [has since been fixed](bug-disk-older-than-its-group.md).
