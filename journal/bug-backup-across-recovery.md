# A backup that ran across a recovery was torn, and replaced the last good one

**Fixed.** A read of rebuilt keys at a revision that the recovery may have lost now gets "compacted", so the backup fails and replaces no file.

**How it showed.** A second model found it on real processes. Most sites were killed during a backup, which went on trying. After `recover --allow-empty` it saved 64 keys of 400, exited with 0, and overwrote the only
other copy. With a survivor that lagged, it saved half of a transaction.

**The cause.** A backup reads all its pages at one revision. The rebuilt group answered that revision from what the survivor had, as if nothing had been written since. Any client that pages could get the same.

**The fix.** A group's record of a loss now has the first revision that may be lost. `State.Lost` refuses reads of the past from there up to the revision at which the group resumed, for the keys that were rebuilt.
Older revisions are answered as before. Having `backup` watch for a recovery would have left the other clients exposed.

**Tests.** `sim.TestARevisionThatARecoveryHasLostIsNotAnsweredOtherwise` failed before. Both of the second model's cases now exit with 1, and keep the old file.
The disaster seeds took every such refusal for a wrong answer. They now allow one only if the recovery has announced the loss of that revision of those keys.

**Cost.** Those revisions are refused even if nothing was written in them, since nobody knows. A group's state has one more field, and a loss that an older build recorded refuses nothing.
