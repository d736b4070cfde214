# A restart just after a recovery and a split used a revision twice

**Fixed.** At boot the stamper's floor now also covers the groups that replaying the log opens.

**How it showed.** A seed of `TestDisasters`: two groups had entries with one stamp.

**The cause.** A recovered group stamps 1.6 s ahead of the clock, above the ceiling on disk. So a node that boots rules out every
stamp in its groups' logs. It looked only at the groups whose states were in the store. The right half of a split that had not been
saved yet is opened later, when the split is applied again, and its stamps were missed.

**The fix.** `Host.reopen` looks again once the logs have been replayed. It costs nothing.

**The test.** `TestARestartAfterARecoveryAndASplitUsesNoStampAgain`, in `lab/sim`.
