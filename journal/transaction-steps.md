# What a transaction means when its keys are in many groups

**Summary.** etcd runs a `Txn` in one place. Here its keys may be in many groups, none of which may wait for another
before it prepares, yet the answer must be exactly etcd's. That is possible because etcd evaluates every comparison
against the state before the transaction. So each group evaluates its share of all of them, and logs one byte for each.
We chose bits that combine by union over three-valued results, and read the answer afterwards instead of logging it.
Those choices were by reasoning. In a differential test against real etcd, 50,000 random requests gave no difference.

## The problem

etcd runs a `Txn` in one place, from top to bottom. Here its keys may be in any number of groups,
each group logs its vote once, and the client is answered after that one round. So no group may need
to hear from another before it votes, and yet the answer must be exactly etcd's: with nested
branches, comparisons over ranges, reads that see the transaction's own writes, and sorted, limited
ranges that straddle groups.

## What makes it possible

etcd's source judges *every* comparison, nested ones too, against the store as it was before the
transaction. So a group can judge its share of all of them at once, without knowing which branch
will be taken. That share is one byte for each condition (`kv.Verdicts`), and it is all that is
replicated. The rest follows from the verdicts and a snapshot.

## Choices

**A verdict is a set of findings, not true or false.** "Every key in the range has version > 0" is
false of an empty range in etcd, but a group that holds none of the range's keys cannot say so. The
first plan had three values: no keys, true, false. Bits that combine by union replaced them, because
union is plainly commutative and idempotent, which votes that are resent, split and merged need.

**Deletes have verdicts too.** A delete that finds nothing must not take a revision, and a delete of
one key should not need a second round to learn that it deleted one. A wrong guess on the way:
"if the group's span is one key, the count is 0 or 1". The range `[a, a\0\0)` cut at `a\0` is one key
in each of two groups, and their union would say 1. So a clip marks the spans that it has cut
(`Partial`). The tests' keys include such neighbours, and fail without the mark.

**Answers are not in the vote.** A range may be megabytes, and a vote is logged on five disks. They
are read afterwards, from the snapshot below the transaction's revision. The price is that an answer
found to be too large cannot undo the writes; `docs/etcd.md` says so.

**Writes are applied by their net effect**, deletes first and then puts. It seemed that etcd's check
for duplicate keys made the order of writes irrelevant. It does not: the check misses a delete that
runs to the end of the keys, and a nested put followed by a delete in a later nested transaction. We
accept what etcd accepts. (In the first gap, a put with `ignore_value` of a key just deleted indexes
an empty list in etcd's source. That was read, not run; the differential test steers clear of it.)

**etcd's accidents are kept out of `internal/base/kv`.** With a limit and a sort target but no sort order,
etcd sorts only the first limit + 1 keys. Clients can see that, so `internal/server/etcdapi` does the same,
by asking for those keys and sorting them itself.

**Sorted limits need no heap.** A scan keeps up to twice the limit, then sorts and halves. That is
the same order of work as a heap, and the same function then merges the groups' answers.

## How we know

`test/etcd` sends the same random requests to real etcd 3.7.4 and to this store. Over a store in
memory that cuts each transaction at random, 50,000 requests (18,492 writes, and 12 different
errors) gave no difference, and the first run had already passed. That says little unless the test
can fail, so twelve bugs were planted, one at a time. Eleven were caught. The survivor miscounted a
key deleted twice in one transaction, which random keys almost never did. The generator now repeats
its last key a quarter of the time, and catches it. With that change, and a default run cut from 5,000
requests to 2,000, two other planted bugs got through, so those rare shapes are now also sent by hand.

Real nodes passed at the first attempt too: one node, and six in three sites, cut into 21 groups
whose protocols and leaders changed between rounds.

Then a longer run died without a word. It was etcd that had ended the process, behind a logger that
the test had silenced. Four requests do it: put `b`; in one transaction, delete from `a` to the end and
put `b`; compact at that transaction's revision; get `b`. etcd exits with "range failed to find
revision pair". The generator now compacts one revision lower in that one case, and six seeds of
50,000 requests each pass in memory, with the two that had died among them.

On a busy machine, all the steps of a one-key get or put take 0.65 µs, with 4 and 3 allocations.
Translating from and to etcd's types adds about 0.5 µs and 3 allocations.
