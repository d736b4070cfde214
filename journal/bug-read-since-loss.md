# `recover` rolled back a transaction that clients had read since the loss

**Fixed.** A leader that has shown it resolves it. If every replica that showed it has forgotten, its keys are [held in doubt](keys-in-doubt.md). The rest of this entry is about the first fix.

**How it showed.** An hour of `chaos` found it once, in 12 recoveries. A transfer was prepared in two groups, and one of them then lost its majority. Clients read the transfer's value from the other for
seconds after the lost nodes had stopped. `recover` listed it as `rolled-back`, and the value was gone. What only survivors can have answered must survive.

**The cause.** A read that meets a lock asks for the transaction's other prepare records. If they are all there, its replica remembers that it has committed, and shows it from then on. That is in no log, and a
recovery's survey reported only what was.

**The fix.** The survey has those outcomes too (`Report.DescribeCommitted`). The transaction is then like any other that is known to have committed: whole if the rebuilt log has its prepare, even unconfirmed,
and otherwise `partial`. An outcome that rests on a lost node's answer is known by the end of the wait after the fence, and so before the survey that decides. A replica keeps quiet about a lock that a recovery
[may already have rolled back](bug-rolled-back-revisions.md), so that no fate changes once some group has been forced.

**What that left.** A replica forgets the outcome if it restarts, splits, or is removed or replaced by a snapshot. And a second run is not told it if the first was interrupted after it had sealed that replica, or had
announced another rollback around its keys, and before it forced the transaction's group. The transaction is then rolled back and listed, as before. To close that, a replica would have to make the outcome durable before
it shows it, which is a flush in every read that meets a committed lock. That was not tried.

**Tests.** `sim.TestARecoveryKeepsATransactionThatHasBeenReadSinceTheLoss` fails without the fix, for both fates. `TestARecoveryKeepsATransactionThatASurvivorShowedBeforeItRestarted` failed until the second.
`TestARevisionThatARecoveryHasRolledBackInAHealthyGroupIsNotAnsweredOtherwise` needs just such a transaction to be rolled back, so it now keeps these outcomes from the recovery. It checks all that it did.

**Cost.** Some transactions that were rolled back whole are now `partial`, and must be mended. A report has one more record for each such lock, in a field that it had.
