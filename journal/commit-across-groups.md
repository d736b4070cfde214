# Committing across groups in one round

**Summary.** A transaction may write to several groups whose leaders are an ocean apart, and two-phase commit would cost
it two WAN round trips. We considered that, CockroachDB's parallel commit, Accord, and Sinfonia's design, in which the
prepare records alone decide. We chose the last: a transaction has committed once every group has durably prepared it,
and no decision is logged first. That needs all the keys to be known in advance, which etcd's `Txn` guarantees. The
deciding number is one round before the answer in place of two. The other designs were not built or measured.

## The problem

A night's settlement writes to several groups at once, whose leaders may be an ocean away, switching,
or splitting. Two-phase commit would cost two wide-area rounds and a coordinator's log.

## Options

| design | rounds before the answer | why not |
| --- | --- | --- |
| Two-phase commit with a logged decision | 2 | doubles the wait |
| A transaction record written in parallel (CockroachDB) | 1 | one more group to write to, and to clean up |
| Ordering by dependencies (Accord) | 1 or 2 | a second consensus protocol beside Raft |
| **Votes alone decide (Sinfonia)** | 1 | every prepare must carry all the keys |

etcd's `Txn` names all its keys up front, so the last one's demand is free. Only it was built.

## Decisions inside it

**Votes carry verdicts, and answers are never stored.** Which branch runs is known only when all the
votes are in, so a vote cannot say what the transaction returns without evaluating every path through
a nested `Txn`. And a duplicate request needs the same answer as the original, which would mean keeping
answers, of any size, in replicated state. Both problems go away with versions: an answer is a pure
function of the snapshot below the transaction's revision. So a group records only a revision and one
byte for each condition, and the coordinator reads the answer back if there is one to read. Followers
never compute answers, and a large one is never computed on a node's loop. Plain writes skip the step.

**Two floors, and presumed refusal.** Each request carries its sender's floor. A request below the floor
that a group knows nothing of counts as refused, so refusals can be forgotten at once. A committed vote
cannot: another group may still be locked, and would take the silence for a refusal. The first sketch
used the one floor for both, and was wrong as soon as a coordinator restarted. Requests now also carry
the range that has been resolved everywhere. Votes outside it belong to a coordinator that gave up, and
the leader finishes those itself before it forgets them. There is no third round in the common case.

**Writers queue by age.** Waiting happens at the leader, outside the log, and a waiter is proposed as
soon as the entry that frees it has been *proposed*, which takes one commit off each hand-over of a hot
key. An older transaction that waits for a younger one has it finished, which breaks any deadlock. One
whose comparison is already false, and whose `Else` writes nothing, is refuted without taking a lock.
At first the younger was refused instead, and that collapsed: see [contention.md](contention.md).

**Reads confirm instead of locking.** Read every group, then ask each whether anything has changed. Under
`rowaa` both rounds are local. If the readers are all in one other site, the whole read is handed to a
node there, so the ocean is crossed once. [contention.md](contention.md) says how a read gets past locks
and busy keys. Only after 3 s does it take locks, so that it cannot starve.

## Wrong guesses

- *When confirmation fails, fall back to a snapshot at the highest revision seen.* That is serializable
  but not strictly so: revisions of unrelated groups need not follow real time, so the snapshot could
  hold a later write and miss an earlier one. Hence the further rounds.
- *Confirm by reading again and comparing.* A key created and deleted between the rounds looks
  unchanged. Confirmation asks for any version, tombstones included.
- *Any copy can answer from its ledger.* Only for keys that it still holds. Review of the model showed
  that the left half of a split would have called a transaction resolved while the right half was locked.

## Left alone

The votes of a node that dies and never returns stay in the ledgers: a few hundred bytes for each
transaction that it had in flight.
