# A stamp fell in a frozen group's log

**Fixed.** A frozen group remembers the highest stamp that it has applied, and its next leader stamps above that.

**How it showed.** In a seed of `TestDisasters`, before the disaster: a new leader's first stamp was below that of the entry before it. No answer was wrong, since that entry had no effect.

**The cause.** A new leader stamps above the closed revision, the unapplied entries and what its predecessor has closed. An entry that is applied between a freeze and its thaw closes
nothing, so it was in none of those. It can be a second ahead of them all, if it is a write that a node stamped just after a restart.

**The fix.** `State.Voided` has the highest such stamp until the thaw, and `NewestStamp` counts it. So the stamps of a log rise without exception, which the simulation's check of closings relies on.

**Cost.** A group's state has one new field, which is absent unless the group is frozen, and which an older release ignores. After such a change of leader, the first writes may wait up to a second for the clock.

**The test.** `TestStampsRiseAcrossAChangeOfLeaderInAFrozenGroup`, in `lab/sim`.
