# The size of a transaction's answer is judged on something other than the transaction

**Open.** A `Txn` with a tiny answer can be refused as too large, and a write whose answer really is too large can be applied, and time out.

**How it shows.**

- With 55 MiB under a prefix, `If false Then get(prefix) Else get(key)` gets `ResourceExhausted`, and so does `If false Then delete(prefix, prev_kv)`.
  `sim.TestABranchThatIsNotTakenDoesNotMakeAnAnswerTooLarge`.
- `delete(the first 60 small keys); get(queue, limit 60)`, with 60 MiB behind those keys, is applied, and gets "request timed out". So do puts with `ignore_value` before a read
  with `min_mod_revision`. "Unknown" is not a false answer, but such a write should change nothing, and say why.
  `limits.TestAWriteThatChangesWhatItReadsIsAnsweredOrRefused`.

**The cause.** `serve/evaluate.go` evaluates every branch against one room. The rehearsal of a write (`kv/size.go`) drops its comparisons, applies each limit and filter to the
store as it is before the transaction's own writes, and counts a kept value as no bytes.

**One fix for both,** not tried. Rehearse the transaction itself: read its verdicts at a revision, and then replay the branch that is taken just above it, drafting the writes and making none.
That costs a round or two, so do it only if a read with comparisons is too large, or a write comes before a limited or filtered read of its keys. Dropping the
limit from the rehearsal is no fix, as it would refuse every pop from a large queue.
