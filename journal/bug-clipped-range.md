# A range comparison that was clipped to one key could leave a transaction in part

**Fixed.** An acknowledged transaction across groups was applied in one group and not in another, or took `Else` though its comparison held.

**How it showed.** A `Txn` with `mod_revision([a, k\0)) = N` and no writes in `Else`, where a group starts at `k`. Delete `k`, then compare: `succeeded=false`,
30 times of 30 on three real nodes with no fault. With one reply lost as well, one group aborted and the other committed, and the client was told that it had succeeded.

**Cause.** A leader answers "refuted" without logging it when a key's revision is already above the one compared, since revisions only rise. `kv.Outdated` did so for any
span of one key, even a range that had been clipped to it. A range holds again once its newer key is deleted, so that answer was no lasting fact.

**Fix.** `Outdated` ignores a comparison that is `Partial`. No other use of `IsPoint` on a clipped span draws a lasting conclusion.

**Tests.** `TestARangeComparisonHoldsAgainOnceItsNewerKeyIsDeleted` and `TestARangeComparisonThatHoldsAgainLeavesNoTransactionInPart` in `lab/sim`. No seed had sent such a request.
Now `TestShapes` sends every shape of request and judges each answer by a model, and `TestAllPartiesAgreeOnEveryRequest` in `group` finds this bug in story 4,299.

**Cost.** Such a comparison is logged before it fails. No format changed.
