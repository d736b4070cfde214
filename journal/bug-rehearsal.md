# The size of a transaction's answer was judged on something other than the transaction

**Fixed in part.** Only the branches that are taken count, but for their reads of the past, and a write is rehearsed with its own writes in place.

**How it showed.**

- With 55 MiB under a prefix, `If false Then get(prefix) Else get(key)` got `ResourceExhausted`, and so did `If false Then delete(prefix, prev_kv)`.
- `delete(the first 60 small keys); get(queue, limit 60)`, with 60 MiB behind those keys, was applied, and got "request timed out". So did puts with `ignore_value` before a read
  with `min_mod_revision`.

**The cause.** Each group answers every branch of a read, against one room. The rehearsal of a write dropped its comparisons, applied each limit and filter to the
store as it was before the transaction's own writes, and counted a kept value as no bytes.

**The fix.** A rehearsal is now the transaction itself, marked `DraftOnly`. Its coordinator reads the verdicts, and then replays the branches that they choose on the same
snapshot, drafting the writes and making none (`txn/read.go`). A read with comparisons that is too large goes the same way. A rehearsal whose branches only read is given as the
answer, since a second run might take a branch that has not been rehearsed. A read of the past that is too large fails the transaction only if its branch is taken.

**Tests.** `sim.TestABranchThatIsNotTakenDoesNotMakeAnAnswerTooLarge` and `limits.TestAWriteThatChangesWhatItReadsIsAnsweredOrRefused`. `TestRehearsals` is `TestShapes` with half its requests rehearsed first.

**Cost.** A rehearsal takes one more round, and waits for locks on all the transaction's keys. A read with comparisons takes two more for each size of room that it outgrows. No format changes.

**Another client's write can come between a rehearsal and the write.** The fix let that send a transaction from one writing branch to another, with an answer that was too large, and the audit saw 17 applied and timed out.
The write is now `Confined`: if it comes to reads that were not rehearsed, and may return over 30 records, it fails with nothing changed, and is rehearsed afresh. After eight tries it is refused as contended.
`limits.TestAWriteThatIsSentDownAnotherBranchIsAnsweredOrRefused` failed before. Log entries can have one more kind of failure. Records that grow by 8 MiB meanwhile still give an unknown outcome, as documented.

**Still open.** Reads at a given revision are made before the comparisons, in every branch, and all that fit are held until the end. So one in a branch that is not taken can leave too little room for
the answer, and the transaction is refused with nothing changed. That needs them to pass the largest answer between them. `sim.TestAReadOfThePastThatIsNotTakenLeavesRoomForTheAnswer` is expected to fail.
A read could get its verdicts first. A write gets them only by committing, when it is too late to find that a revision has been compacted. No fix has been tried.

**A bug that the fix caused.** At first any rehearsal that changed nothing was the answer. So a delete with `prev_kv` that found no key had a read's header, which it could share with other writes, where
it is promised a revision of its own. The audit found that. `limits.TestADeleteThatFindsNothingHasARevisionOfItsOwn` failed before.
