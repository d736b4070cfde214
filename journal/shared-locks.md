# Shared locks for hot keys: a model before any code

**Not built.** Only the design's safety is checked, in [`spec/shares.pml`](../spec/shares.pml). No speed has been measured.

**Summary.** Transactions that only add to a key, or only overwrite it, hold its lock together. A group gives a verdict on a bound only if it holds however
the other holders end, and leaves theirs true. A committed write waits in the group's state until nothing can commit below it, and is then written as an ordinary row.
So the store, watches and backups see whole values in the order of revisions, as they do today.

## The problem

A lock [lasts about 200 ms](contention.md#what-is-left-at-400-tasks-a-second) across five regions. A model that tried the store as a new user booked three sailings 65 times a second by compare-and-swap.
Counting by the key's `version` gave 6,000 in one group, and 700 with a p99 of 2.5 s across groups. The same waits [add up along chains](bug-lock-backlog.md).

## What a client sees

An **add** is a put with `ignore_value` whose value is `add N`, then optionally `min A` and `max B`. Older nodes refuse that form, as etcd does.

- The key must exist, and hold a decimal integer of 64 bits. Otherwise, or on overflow, the request fails and changes nothing. The key keeps its lease.
- A broken bound in `Then` selects `Else`. Alone, or in `Else`, it is an error.
- A bound reveals the value, so an add needs the rights to read and to write.
- A repeated add counts twice. The manual must show it only beside a marker key.

The coordinator turns a bound in `Then` into a comparison of that transaction's `If`. It must not stay only in the put: `Coordinator.refuted` runs `If` and `Else` again as a read,
and tries the write again if that succeeds, so a sold-out booking would loop until its deadline.

## The design

A **share** is a prepare record's lock on one key. It is of one of two kinds, and the kinds exclude each other.

| kind | all that the transaction does with the key | its level | its step |
| --- | --- | --- | --- |
| add | one add, and its bounds | the value | N |
| overwrite | a put with no lease and no `ignore_` flag, and comparisons of `version` | the version | 1 |

Any other comparison or write takes the lock alone, as today. So does a transaction with one kind in `Then` and any write of that key in `Else`.
A share is **pending** until its resolve. If it has committed, its write is then **parked** until its row can be written.

### Verdicts

A transaction's revision is the highest of its prepares. So a newcomer may come before or after any pending share, and that one may abort. It comes after all that is parked, since a resolve closes its revision.

1. Take the level of the row below every share, and add the parked steps. The pending steps down and up give the lowest and the highest level that the newcomer can meet.
2. If its bound holds at both, grant it. If it fails at both, on the same side, refuse it. Otherwise it waits, as for any lock.
3. A grant also waits if its step could falsify the verdict of any pending share. That includes a refusal which holds a lock, because its `Else` writes.

Overflow is a bound that every add has, whose refusal is an error. A write within the group is judged in the same way. It commits at its stamp, is parked, and is answered without waiting for the pending shares.

So only the requests for the last places wait, and only until some pending share ends. A sailing is refused only when it is full at the refused transaction's own revision.

### Rows

A parked write at revision *r* becomes a row once no pending share was prepared at or below *r*. The lowest goes first. Every entry that ends a share does this: a commit, an abort, or a recovery's doubt.
The row is made from the one below *r*, so its `version` and `create_revision` come out as for any put.

Parked writes are a table of the group's state, by key. They cannot stay in the prepare record, which may be forgotten as soon as the resolve is answered. They are saved, sent in snapshots,
compared between replicas, and divided or joined with their keys. A transaction's other keys are written at its resolve, as today.

| what | rule | why |
| --- | --- | --- |
| Replay | A verdict reads the store just below the lowest pending share, and not at `State.Closed`. | After a crash the store may have rows that the saved state still has as shares. They would be counted twice, and this replica's verdict would differ. Garbage collection already keeps that row, by `State.Resolved`. |
| Reads | Start from that same row. Take in the parked writes, and the pending shares that an inquiry finds committed, in the order of revisions. | `kv.Overlay` now assumes one writer for each key. |
| A transaction's answers | A share does not count in `GuardedBy`. | A later prepare can still come below it, so `prev_kv` must wait for a closing. |
| Watches | No change. | They stay below every lock, and a parked write always has a pending share below it. |
| Checksums | A verdict or a new value checks the whole row that it reads, and the replica diverges if that fails. The new row is summed by `MakeSum`. | `Store.Update` keeps the put's CRC, which here is of the text `add -2`. A fresh sum over an unchecked value would hide damage for good. |
| Revisions | Two transactions never take the same one. | That [holds today](cluster-time.md#a-revision-for-every-transaction), but the lock hid any exception. Now one row would replace the other. Make it an invariant where a write is parked. |

### `recover`

A share in doubt is [withheld](withheld-writes.md), and the writes parked above it are written without it. Each grant allowed for that. `State.Undone` already covers the revisions at which a read may have shown it.

- A share at the unconfirmed end of a log is withheld even if its transaction committed. Its grant may rest on a credit that was lost.
- `--apply` adds the step to the present value, and tests the bound again. Two survivors' logs may each have sold the last place. If a bound fails, all of that transaction stays in doubt, so the command must try them before it applies any.
- Withheld shares go in the order of their transactions' revisions. `Withheld.Revision` is that of the prepare, which was the same order only while locks were exclusive. So a `Resolve` that is `Whole` must carry the revision.
- A withheld overwrite below the key's newest row raises the version, and keeps the value.

## How we know

Spin compares every verdict, row, snapshot and watch with running the transactions one by one, in the order of their revisions. That holds for four transactions of six kinds (2.9 million states),
and in smaller runs with a damaged row or a recovery. Each of the 30 rules fails when it is taken out. Two more runs show that the model is not idle: a parked share takes the last place, and two withheld ones are applied.

## Options rejected

All were reasoned, and none was built. A name is the rule whose absence Spin shows, as in `spec/check --trace shares honour_grants`.

| option | why not |
| --- | --- |
| Test only the newcomer's bound against the pending adds, as first proposed | It is enough only if all have one bound and none is refused. A take with `min 0` can come before a pending one with `min 1` (`honour_grants`). A cancellation can come before a pending refusal (`honour_refusals`). |
| Refuse when the reservations leave no room | A reservation may abort, and the sailing then leaves with room (`refuse_only_if_sure`). |
| Write each row at its resolve | A later resolve below it makes its value and version wrong (`park_above_pending`). |
| Rewrite the rows above a late one | Replay rests on a row never changing, and each resolve would rewrite hundreds. |
| Store steps, and sum them in reads or by Pebble's merge operator | Every reader of rows would have to know: caches, watches, backups, checksums and collection. A row's sum could not cover its value. |
| Give the key's row the revision of the resolve | A snapshot would have the booking without its count. |
| Hold the resolve back until it is in order | It needs no table, but the transaction's other keys stay locked, and a write within the group could not be answered. |
| Allowances for each region | They strand places, so a region is refused while there is room. |
| Let adds and overwrites share | An overwrite moves the value by no fixed step, so it would wait for every bounded add anyway. |

## What must change

It needs a new cluster version, since it changes what an entry does. Mark a shared key in the `Prepare` or `Write`, so that older entries replay as they ran.

| where, in `internal` | what |
| --- | --- |
| `server/etcdapi/{check,request}.go`, `server/auth` | Parse an add, make its comparison, and ask for both rights. |
| `base/kv/{txn,code,cut,check,verdict,decide}.go` | The add, the comparison of a number, their failures, and shared keys in a `Footprint`. A check takes a range of levels, and may answer "wait". |
| `base/kv/{draft,overlay,sum,taken}.go`, `storage/mvcc/store.go` | Computed values and their sums. An overlay with several writers of a key. |
| `protocol/group/{request,txntable,state,doubt}.go`, and a new `shares.go` | All the rules above. `Conflict`, `LocksAgainst` and `GuardedBy` learn of shares. Splits and merges move what is parked. |
| `protocol/readpool/{cold,entries}.go` | They find verdicts ahead of time at `State.Closed`, which is wrong for a shared key. |
| `protocol/locktable/acquire.go`, `protocol/serve/{write,resolve}.go` | A share passes its own kind, but not an older waiter. The leader counts the shares in its tail, or the last places would fill the log with entries that do nothing. |
| `protocol/serve/{locks,snapshot,recent,evaluate}.go`, `protocol/permit` | Parked writes count as committed locks: they raise a read of the present, and keep a get off the fast path. |
| `protocol/checksum`, `protocol/snapshot`, `protocol/shard/apply.go` | Parked writes are compared, sent, and counted in the size of the state. |
| `protocol/recovery/{rehearsal,exhaust,settle}.go`, `server/admin/doubt.go` | A rehearsal judges shares, and keeps steps and not values. Export shows them. |

## What is left

- **Cost.** 20,000 a second on three keys is about 1,300 pending shares on each. `txnTable.unlock` searches all locks, a permit is withdrawn past `maxPending`, and a read would ask about each share.
  Keep running totals, and the tightest bound on each side, so that a verdict costs the same for any number. Let a read of many shares wait for their resolves: later ones are above its revision.
- **Bounds on memory.** One share whose other group is down parks all that follows. Cap a key's shares by count and bytes, as part of what an entry does. Past the cap writers wait, as they all do today.
- **Not modelled:** several keys, exclusive locks beside shares, splits and merges, the raising of a read of the present, overflow, and a recovery that meets both kinds on one key. Nor are fairness and deadlock, which stay with wound-wait.
- `--apply` tests a bound against the present value, so it may leave in doubt an add that was sound at its own revision.
