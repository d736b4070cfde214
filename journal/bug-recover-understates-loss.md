# `recover` understated what it had lost

**Fixed.** What a recovery loses is now saved with the change that loses it, and a run trusts nothing that another has left half done.

| how it showed | the cause | the fix | the test, in `lab/sim` |
| --- | --- | --- | --- |
| After a survivor restarted in the middle, `kept_up_to` was above a lost write. | The replica had applied a deposed leader's entries, and kept its closed revision from before them only in memory. | That is in the group's state (`group.Exhaustion`). | `TestARestartInTheMiddleOfARecoveryHidesNoLoss` |
| The run that finished listed no loss. | An interrupted run had rebuilt the group, which then looked like any that works. Only one node's log said otherwise. | Each new group starts with an account of its loss (`group.Loss`, `recovery/account.go`). It follows splits, merges and snapshots, and every run repeats it for a week. | `TestARecoveryThatIsRunAgainStillSaysWhatWasLost` |
| A second recovery said that nothing was lost, though the first one's only voter had acknowledged a write. | The other survivors still had the plan from before the first, in which they were a majority. | A group that was sealed before a run began is not complete. | `TestASecondRecoveryCallsNoGroupCompleteThatHasLostAWrite` |
| By reading: a group that may have lost writes became complete in the course of one run. | Exhausting a log empties a change of voters that is not known to be committed, and the next survey judged by the old voters. | A group with an `Exhaustion` is not complete. | `TestAGroupDoesNotBecomeCompleteByBeingExhausted`, in package `recovery` |

A frozen replica gets no `Exhaustion`. At first it did, and a neighbour that had kept its majority could then merge the mark on one node alone, so that
its replicas differed (`TestAMergeWithAnExhaustedReplicaLeavesTheReplicasAlike`).

The third rule does not ask whether the run has a lost node of its own: an interrupted run between the two may have fenced it already.
The disaster seeds used to pool what every run had announced. They now also check that the last run to finish names every lost version by itself.

**The cost.** A group's saved state has two more fields. Older files lack them, and are read as before. An older release drops them, so the account is left
out of replicas' checksums. For a week a rebuilt group's state is larger by its account: some tens of bytes, and up to 64 KiB of lists, beyond which it only
counts. A run that follows an interrupted one may say "may be lost" of a group that has lost nothing. A run that comes over a week later does not repeat the loss.
