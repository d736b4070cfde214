# `doubt accept --apply` tore transactions, and applied writes of former users

**Found by** a model testing recovery on real nodes. [An earlier entry](bug-lost-part-reopened.md#what-is-left) had noted the first, and the manual the second. `chaos` excused the tear.

**How it showed.** The survivor had logged a transfer from x to y, and then its part of another transaction on x, whose other part was lost. `--apply` made the transfer on y and not on x.
After the plain accept, 100 had become 130.

**Cause.** Each group decided for each key whether it got its withheld writes. Nothing said which writes were one transaction's, or whose.

## The fix

A withheld write keeps its request, a few spans around its transaction's keys, and its user, whose name now goes into the log with each write under Auth. The node that takes the order
fetches an outline of every group that those spans reach, and `group.Choose` decides for each transaction. An `Accept` names the writes to make.

| option | verdict |
| --- | --- |
| Leave every key that is joined, through transactions, to one that gets no writes | It needs no new entry. But one partial transaction on a hot key would keep back all that touch it, even earlier ones. Not built. |
| Let a partial transaction hold back the later ones on its keys | It had not committed in that log, so nothing has read it. Only a whole one that is left holds others back. |
| Leave a transaction that has keys outside `--prefix` | Somebody who applies one prefix after another, as the manual allowed, would get none of those. It is made whole instead, and the other keys stay in doubt. |
| Without names, leave the writes to keys on which anybody has lost a right | That would keep back other users' acknowledged writes. Not built. |

`spec/choice.pml` found a mistake in the first draft. An order for one key was interrupted after that key's group. The key was then served, so the same order did nothing, and the other part was never made.
Groups now remember the transactions that they have begun, and no key is served until all are made. They also remember those of which a part has been given up.

The disaster seeds found that an `Accept` took a stamp which was not its node's own. Two groups that applied writes at once could then give them one revision.

## Tests

`TestAWithheldTransactionIsMadeWholeOrLeftWhole` has a case for each rule, and `lab/sim/choice_test.go` takes them through real groups. The disaster seeds fail if a transaction is made in part, or is left for no reason.
`chaos` no longer excuses a total, and judges each withheld write where it used to pass over its key. There are six new planted bugs in `lab/sim/plant/mending.go`.

## What it costs

With Auth on, each write's log entry is longer by its user's name and three bytes. `--apply` needs cluster version 16, takes two entries in each group, and goes through the groups in turn.

## Writes that an older release has withheld

These name no request and no user, so at first each group's part was made by itself. A model testing upgrades showed a transfer's total go from 100 to 70 in that way.
They are now all read as one transaction, which reaches every group. A named one that may have such a part, having passed through an older replica, joins them. So one that must be left keeps back the rest; they can still be exported.
The test's cases named "older" fail without that. What the older release has already accepted leaves no trace, and the rights of these writes' users cannot be checked.

## Comparisons

A model testing this fix found two more ways to a state that no order of the transactions gives. Both came of keeping only the writes of the branch taken.

- **A write without its condition.** T2 put `shipped` if `paid` was `yes`, which T1 had put. `--apply` left T1, and made T2. A group now keeps each withheld transaction that has compared another's write as a *reader*, even if its own writes are all elsewhere. A reader is left with what it read, brings that along when it is made, and is never made once that has been given up.
- **Two rival transfers.** Two leaders had each logged "if x is 100", and both logs survived. `--apply` made both, and 100 became 130. A write from a log that is not chosen is now never made, if it and another leader's entry clash on a key that either compares. Later writes to its keys are left with it, since either may be the one that was acknowledged.

`spec/choice.pml` has the first as `keep_compared_keys`. The second is not modelled. The tests are `TestAWriteIsNotAppliedWithoutTheOneThatItHasCompared` and `TestRivalComparisonsFromTwoLogsAreNotBothApplied`, with five planted bugs.

A client that reads a key in one request, and writes another in the next with no comparison, leaves no trace of that in the log. `--apply` may make its write without what it read.

## Revocations

A `LeaseRevoke` writes only its lease's rows, which need no right. So `--apply` made one for a user who had lost the right to the lease's keys, and those were then deleted. It now leaves each such write at first, reads the lease's keys, and goes round again for those whose users may write them all. The test is `TestAWithheldRevocationNeedsARightToItsLeasesKeys`, and the planted bug `apply-revokes-unvetted`.
