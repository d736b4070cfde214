# A recovery waited for a group that was waiting for the recovery

**Fixed.** `recover` no longer waits for a group whose majority needs a voter that one of its own seals is blocking.

**How it showed.** In a seed of `TestDisasters` the operator interrupted `recover` thirteen times running, and no run got as far as rebuilding a group. No data was lost.

**The cause.** A survivor had missed a split. The left half had lost its majority, so that survivor's replica from before the split was sealed, and it refused every snapshot of the
right half. The right half had a majority only with that survivor, so it could commit nothing until the left half had been rebuilt. But before it rebuilds anything, a run waits up to twelve
surveys for such groups to apply their logs. A run that was left alone went ahead after those, about 6 s later. Each one that was interrupted began the wait again.

**The fix.** That wait leaves out a group that cannot settle first (`decision.blocks`). The run then does what it did at the end of the wait, and still waits for that group's leader before it ends.
It costs nothing, and no format changed.

**The test.** `TestARecoveryDoesNotWaitForAGroupThatWaitsForIt`, in `lab/sim`.
