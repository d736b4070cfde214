# An old disk acknowledged an entry of a leader that it had helped to depose

**Fixed.** A replica no longer sends an acknowledgement from a term below the one that its rollback check has found.

**How it showed.** In 2 of the first 500 seeds of `TestCleanStops`, two replicas applied different entries at one index. One was a client's write, which the deposed leader took for committed.
It took one old disk that nobody noticed, a leader that had not yet heard of its successor, and no clean stop.

**The cause.** While its check is asking, a replica takes entries in and holds back its acknowledgements. It decided that when each entry's sync ended. If the reports arrived
during the sync, the replica moved to the later term, was no longer asking, and then sent the acknowledgement of the earlier one. `spec/restart.pml` acknowledged in one step, and so had no such gap.

**The fix.** Such an acknowledgement is dropped (`Check.Outdates`). Votes have no such gap, since a replica that is asking casts none.

**The test.** The last script of `replica/testdata/restart`. The model now has the gap too, and fails without the rule `no_outdated_ack`.

With `Check.Outdates` made false, 5 of the first 1,500 seeds of `TestCleanStops` fail: 119, 169, 219, 460 and 1369. Each has two replicas disagree on an entry, and passes with the fix.
With the checks of replicas turned off too, all but 169 go on to lose an acknowledged write. An ordinary run has only the first 40 seeds, which miss it, so it is the script that guards the fix.

**Cost.** None: only a deposed leader loses an acknowledgement.
