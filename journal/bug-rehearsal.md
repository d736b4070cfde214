# The size of a transaction's answer was judged on something other than the transaction

**Fixed.** Only the branches that are taken count, and a write is rehearsed with its own writes in place.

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
`limits.TestAWriteThatIsSentDownAnotherBranchIsAnsweredOrRefused` failed before. Log entries can have one more kind of failure.

At first only reads were confined. But a nested transaction that deletes a range, or puts small keys ahead of a limit, changes what a later read returns, and such a write was still applied and timed out.
Now the nested transactions that write are held to their rehearsed branches too, if any of them writes beneath a read. `kv.TestAWriteIsConfinedToTheWritesThatItsReadsWereRehearsedWith` failed before.

Confinement also starved small writes whose comparisons keep changing, such as a batch of a hundred nested swaps. After its first failure a write now reads its `Ceiling`, all that any writing branch
could return, and runs unconfined if that is within 2 MiB. `limits.TestABatchOfSwapsIsNotRefusedBecauseItsKeysKeepChanging` failed before. A larger one can still be refused, with nothing changed.

**Reads of the past.** Reads at a given revision are made before the comparisons, in every branch, and all that fit are held. So one in a branch that was not taken could leave too little room for the answer.
A transaction that writes nothing now drops them if it runs out of room, gets its verdicts, and makes again only those that it comes to. If one then turns out to be compacted, it keeps that and asks for the verdicts again.
`sim.TestAReadOfThePastThatIsNotTakenLeavesRoomForTheAnswer` failed before. The cost is up to three more rounds for each size of room that is outgrown.
At first it started over instead. If only some groups had compacted, it could run out of room before it met one of those each time, and after hundreds of reads it ended with `too many requests`.
And the answers that it dropped stayed in the caller's transaction, so it could hold twice its room. The two tests `txn.TestANarrowRead...` failed before, and `txn.TestAReadOfThePastGivesTheBranchesTakenOrAReason` draws nested reads at random.
It showed that the `Else` of a transaction with no comparison still counted, as did every branch of one that has no key but in the past.

**Left open at the time.** A transaction with a write in any branch was still refused in that way. And a write whose answer grew past the limit after its rehearsal was applied, and its client told that
the outcome was unknown. Both have [since been fixed](bug-answer-of-a-write.md).

**A bug that the fix caused.** At first any rehearsal that changed nothing was the answer. So a delete with `prev_kv` that found no key had a read's header, which it could share with other writes, where
it is promised a revision of its own. The audit found that. `limits.TestADeleteThatFindsNothingHasARevisionOfItsOwn` failed before.
