# Damage that no row's checksum shows

**Fixed** for a transaction in the log, and for its outcome. Listed by the model that wrote the rows' sums.

**Symptom.** Bad memory changes a comparison, or the range of a deletion, in one replica's copy of a log entry. That replica takes the other branch, or deletes other keys. The rows that it writes have sound sums, so it serves wrong answers until [the replicas are compared](checksums.md). That takes up to 9 hours on a node with 100 GB.

**Cause.** [The sums](row-checksums.md) cover only puts and rows.

**Fix.** The leader gives each entry a digest of its transaction's shape, comparisons and deletions. A replica checks it as it applies the entry. On a mismatch it writes nothing, diverges, and is rebuilt. If a recovery has only that replica, all its keys are in doubt, as for a put whose key is damaged.

The digest is made from the decoded entry, and appended to its bytes. One made before coding would have to repeat each rule of the codec, and a slip there would stop every replica at once. An older node ignores the field, so it needs no cluster version.

**Test.** `TestAComparisonOrADeletionThatIsDamagedInOneReplicasLogIsNotActedOn`, and the planted bug `digest-unchecked`. The rule adds no state to `spec/taint.pml`: it is one more way to meet damage.

**Cost.** A plain put has no digest. A compare-and-swap takes 5 more bytes, and about 100 ns at each replica, with no allocation. The leader pays that twice. Throughput was not measured.
The digest has 28 bits, so it misses one damaged entry in 268 million.

| form | bytes | `BenchmarkDigest`, ns: least and median of 400 on a busy machine |
| --- | --- | --- |
| a hash of each field, chained | 6 | 197, 267 |
| the fields gathered on the stack, and hashed once | 5 | 94, 141 |

**It was out for a while.** With the first form, two of the three runs of the thin hub missed their limit, and it was reverted. The digest had only moved their seeds: [the hub had three bugs of its own](bug-catching-up-evicts.md).

**Outcomes** were left out at first. A damaged resolve made one replica abort a committed transaction, or take its other branch. An entry's resolves now have a second digest, in a field of its own so that logs with only the first still replay.
A replica drops resolves that fail it, and diverges. A recovery takes no outcome from them. That costs 5 bytes for each entry that has any.
`TestAnOutcomeThatIsDamagedInOneReplicasLogIsNotActedOn` catches the planted bug `outcome-unchecked`.

**What is left.** These still wait for the comparison of replicas. The marked `TestARowThatIsMissingFromOneReplicaIsNotReadAsAbsent` shows the first.

| damage | why it is not covered |
| --- | --- |
| a row that is missing, or hidden by a damaged key or revision | A sum in a row cannot show that the row is absent. Each row would have to name its neighbour, so every insertion would be a read and two writes. Or each read would check a sum of its whole range. |
| a stored deletion | Its key and revision are all that it has, so damage makes it a missing row. |
| locks, remembered outcomes and other state | They change in place, so each change would have to check and renew a sum of the group's state. |
| a comparison before its leader logs it | Each cut of a transaction would have to check and renew the digest. All replicas then agree, so even their comparison does not show it. |

Comparing recent writes first would shorten the wait, since rows are in memory mostly while they are new. But each compaction passes old rows through memory too, so the bound would stay. It was not built.
