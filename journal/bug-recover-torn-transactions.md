# `recover` left transactions in part without naming them, and applied one that was refused

**Fixed, and partly superseded:** unconfirmed writes are now [withheld](withheld-writes.md), and `--apply-unconfirmed` is gone. The keys that may lack their part are [held in doubt](keys-in-doubt.md), and the second fix, below, dropped unconfirmed writes unless the operator asked for them. The first fix, below, only listed what might be in part. Its scan for suspects has been deleted.

**How it showed.** With one group's surviving replica 4 s behind, 437 transactions were left in part on real processes, and 412 were not listed. In the simulation, a
client was told that its comparison had failed, and the recovery then applied that transaction and called it committed.

**The causes.** A group forgets a transaction once a majority of each of its groups has resolved it, and a survivor need not be in that majority. And the
recovery applied the whole of the best log, whose end may be a deposed leader's.

**The fix for the first** is `recovery/suspects.go`. A transaction that lacks its part in a rebuilt group has a revision that that group may have lost. So the
survivors scan the other keys for versions at such revisions, and each revision found is listed with its keys, as a `suspect`. What has been collected or does
not fit is given as a range of keys and revisions. The command exits with 3. A later run scans again, from [the groups' accounts](bug-recover-understates-loss.md).

The list is a superset: it has writes within one group too, and an idle group's last revision may be old. A bit on each version would narrow it, for a change to
the formats of tables, snapshots and checksums. Atomicity itself would take rolling healthy groups back, which loses more. Neither was built.

**The fix for the second** is `recovery/unconfirmed.go`. Writes and prepares after the last entry that any survivor knows to be committed are emptied and listed, unless
the operator gives `--apply-unconfirmed`. Dropping them all would have been wrong in five cases:

| kept | because |
| --- | --- |
| all, if the lost voters are no majority, as with two of four | The best log then has every committed entry, and nothing in it can have been refused. |
| the prepare of a transaction that is known to have committed | It would be left in part for nothing. It is resolved with the known outcome, not with its own comparisons. |
| up to an entry whose versions are in any survivor's store | It was applied before a crash that lost the commit index. Its versions would otherwise show, under a state that denies them. Only sealed replicas look, so the plan may list such a write as dropped. |
| all of a log that ends in the term of a later entry which is known to be committed | One term's entries are one leader's. Such a log is used when only it has the right half of a split. |
| up to a freeze that a merge in any surviving log names | That proves it committed. The neighbour may merge this state on several nodes, which must agree. |

**The tests.** `TestARecoveryLeavesNoTransactionInPartUnnamed`, `TestARecoveryAppliesNothingThatWasRefused` and `TestAnUnconfirmedWriteIsKeptOrListed` are in `lab/sim`.
A first version looked only in the store of the replica that is rebuilt, and lacked the rule on terms. It dropped acknowledged writes that another survivor
vouched for, as in disaster seed 20377 (`TestAWriteThatAnySurvivorHasAppliedIsKept`, `TestAWriteThatAnotherSurvivorKnowsToBeCommittedIsKept`).
The disaster seeds no longer excuse a transaction that all had forgotten. They excuse a refused write only in the third of them that ask for unconfirmed
entries. They allow the loss of a version that a survivor had logged only if it was listed as dropped.

**The cost.** Acknowledged writes of the last round trip are now lost though a survivor had logged them, and so are those just before a crash that
took the survivor's commit index, which is saved with each round of heartbeats. All are above `kept_up_to`. Scripts must expect status 3, which a recovery under load nearly always gives, as do later runs for a week.
Each run scans the survivors' recent versions. The recovery's messages have new fields, and a survivor of an older release still applies its whole log.

**What that left: a confined transaction could be listed with nothing that identifies it.** A second model found this on real processes, with two prefixes that `--sites` confined to different sites:
11 to 41 in each run in which the coordinator was killed first and a survivor was 1 s behind. Such a transaction is `in-doubt`, and the command exits with 3. But its keys are
[padded](bug-keys-in-barred-sites.md) to its groups' bounds, and the revision shown is its lock's, which can be below its commit's. Its surviving half is no `suspect` if it committed at or below
the other group's `kept_up_to`. `sim.TestARecoveryIdentifiesAConfinedTransactionThatItLeavesInPart` showed that. The second model's idea for a fix, to start the suspects' window at the
lowest revision that is in doubt, was not tried.

**What cannot be fixed.** When every disk that had one part of a transaction is gone, no survivor has those values, so it cannot be completed. To undo the other part would destroy an acknowledged write
that has survived, with every later one that depends on it, in groups that lost nothing. That is for the operator to decide, and until then the keys are not served (`TestARecoveryLeavesNoTransactionInPart`).
