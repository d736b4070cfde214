# A write with a very large answer was applied, and answered as unknown

**Fixed,** up to a growth of 256 MiB. Models that tested [rehearsals](bug-rehearsal.md) and [slow readers](bug-one-client-stalls.md) found it, and left a marked test each.

**How it showed.** A client got `Unavailable` for a write that had been applied, with no fault, so one that retried applied it twice. There were two ways.

- Other clients added over 8 MiB to a range between the write's rehearsal and the write, and one group's answer no longer fitted in a packet.
- Slow readers held the node's memory for answers, and the answer of a put with `prev_kv` was dropped.

**The cause** of both is that the answer had one chance. But it is a function of the snapshot below the write's revision, so it can be read in pieces, and again.

| option | verdict |
| --- | --- |
| Measure the answer as the entry is applied, and fail the write there. | Every replica would read up to 48 MiB on its loop. Verdicts combine by union, so they cannot add up the groups' sizes either. |
| Make the write conditional on its ranges being unchanged since the rehearsal. | A delete of a busy queue would never succeed. |
| Reserve memory before every write that may return a record. | At 2 MiB each, a node would have some dozens of them in flight. |
| Keep the answer beyond the budget. | One client that never reads could take any amount. |
| **Read it in pages, or again.** | No new message or format, and nothing changes for an answer that fits. |

**The fix.** `kv.Pager` gives a transaction's answers from pages of records in key order, which are ordinary replays. The coordinator turns to it when a write's answer is too large for a group,
for one write at a time. If the node has no memory for an answer, it drops the records, waits for memory for as long as the client does, and reads them again (`kv.Txn.Rereading`). A compaction meanwhile does no harm.

**What is left.** An answer that grows by over 256 MiB between the rehearsal and the write is still dropped, as is one that waits for memory until its history has been collected. Memory must have some bound. `etcdapi.TestAWriteThatWaitsLongForMemoryIsAnsweredOrRefused` is marked as failing.

## Two refusals of valid requests

- **A `keys_only` read that is sorted by value** was refused for the size of the values, which the groups send so that their answers can be merged. A model that compared answers with etcd's found it.
  It is now read in pages too, by a radix sort (`kv/ranking.go`) that holds a piece of each value at a time. Hashes tell which values are equal. All the range's keys must fit, whatever the limit.
- **A `Txn` that can write** was refused for a read of the past in a branch that it did not take. That failure changes nothing, and comes with the verdicts. So the write now begins again with only the reads that those come to.
  A rehearsal narrows as any read does. Our first draft missed that a transaction across groups which one group refutes runs its `Else` as a read of its own, whose verdicts have other positions.

**Tests.** These failed before: `sim.TestAWriteWhoseAnswerGrowsAfterItsRehearsalIsAnsweredOrRefused`, `TestAnAnswerThatHasOutgrownAGroupsIsReadInPages`, `TestAReadOfKeysIsNotRefusedForTheValuesThatItIsSortedBy`,
`TestAReadOfThePastThatIsNotTakenLeavesRoomForAWritesAnswer`, `TestAWriteAnswersTheReadOfThePastThatItComesTo` and `etcdapi.TestAPutWithALargePrevKvIsAnsweredOrRefusedBesideSlowReaders`.
`kv.TestPagesGiveTheSameResult` and `TestARereadingGivesTheSameRecordsAfterLaterWrites` compare with `Evaluate` on random transactions.

**Cost.** Only those cases take longer: a round trip for each 4 MiB, and another pass for each roomful of values that begin alike. A write across groups that is refuted makes its `Else`'s reads of the past twice.
