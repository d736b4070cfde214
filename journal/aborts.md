# "Not applied" needs proof

**Summary.** A delete across 256 groups was reported as "not applied" although part of it had committed. The coordinator
had aborted it on the strength of a flag in the router, which one path lost. We could keep the flag on every path, count
the sendings of each key, or require proof in the log. Now a transaction across groups aborts only when some group has
logged a refusal. A write in one group needs the same, or a `Busy` reply to every sending. Safety decided this, and no
measurement. It costs one more round before the error.

## The problem

A delete over 256 groups was reported as "too many requests; not applied". A read had already seen its first key
deleted, and the other three stayed. `TestAWideTransactionIsSeenAndThenAborted` tells the story:

1. Every group votes for the transaction, but the replies are lost.
2. One group splits. The router cuts its part in two, and has room in its window for only one half.
3. It puts the other aside as a bare span, without the flag that says "sent before, and never answered".
4. Later it sends that span as if for the first time, and a busy node turns it away.
5. The coordinator concludes that this group will never vote, and tells every group to abort. But a leader whose key
   was wanted has collected the votes meanwhile, found them all there, and committed its share.

[The commit protocol](commit-across-groups.md) says that the votes alone decide. The abort on `Busy` was an exception
to that, to save a round under overload, and its safety rested on bookkeeping in another package.

## Options

| option | cost | what it rests on |
| --- | --- | --- |
| Keep the flag with the span that is put aside | none | Every path that cuts, parks or resends a part, now and in future |
| Count the sendings of each key | a set of spans for each job | The same paths, and that no packet is ever delivered twice |
| **Ask for refusals, as a recoverer does** | one more round before the error, and locks held for that round | The log |
| The same for writes in one group | a log entry for each write that is shed | The log |

Only the third was built for transactions. Groups that have voted answer from their records, and the refusal takes the
place of the abort that the others would have logged. If all turn out to have voted, the client gets its success.

The last was rejected without measuring: a node that sheds writes by logging them sheds little. Such a job has one part
and is never cut, so `Job.MayTakeEffect` counts its requests where they leave, less the `Busy` replies where they arrive.
The error of a job no longer says anything about its effect. What is left of the flag only decides when to give up.

## Siblings

Every path that says "not applied" was read: admission, forwarding, the merging of repeated requests, hedged and
delegated reads, the fence after a split, comparisons that are refuted without a log entry, and the loop's own refusals.

- **A removed coordinator could be told that an applied write was refused.** Groups forget the requests of a node that
  has been removed, and then count them as refused. They knew to give its writes no answer, but they did answer the fence
  that it sends after a split. It then ran the write again, and one `Busy` would have made that "not applied". The new
  round of refusals would have had the same hole. Both now get no answer.
  `TestARemovedCoordinatorIsNotToldThatItsWriteWasRefused` saw six such prepares before.
- A replica answers `Busy` only for a request that it has neither proposed nor passed on. That held, and is now asserted.

## Why no seed found it

Seeds have 24 groups at most, and the window is 256. See [knobs](knobs.md).
