# Shared locks for hot keys

It was modelled first, in [`spec/shares.pml`](../spec/shares.pml), and then built. [What building it changed](#what-building-it-changed) and [the figures](#figures) come last.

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

## What building it changed

**The design lost writes when clocks disagree.** A lock that is held alone keeps the next writer out until the resolve, so that one takes a higher revision whatever the clocks say. A share does not.
Say that a transaction takes its revision from a group whose clock is ahead, and is acknowledged. Its client's next put to the shared key is stamped by a slower leader, lands below the first, and is overwritten by it.
The model had no acknowledgements, so it could not see this. We found it by reading layer B of the promises against the design.

Now the coordinator answers only once the revision is closed in each group where the transaction shares (`close_before_answer`). It asks its own site's replica, and skips a group whose own prepare gave the revision.
The commit wait would not do, since it rests on the clocks. To wait for the resolve would cost a second round of replication. No seed of 40 catches the planted bug, so a script of the coordinator does.

**Overwrites share only when they are contended.** That wait, and the parking, should not fall on the main job's batches. So the leader marks an entry, and an unmarked one locks as before.
It marks every add, a writer that has met a lock, and one whose key is shared already.

That was not enough for [chains of waits](bug-lock-backlog.md): the marked test still failed. Each transaction there waits in one group, and finds its key free in the other, where it then holds it alone.
So once any writer has waited for 500 ms, every prepare in that group is marked for 2.5 s. The slowest of the chain went from 2.8 s to 0.84 s.

| the design | what was built | why |
| --- | --- | --- |
| A verdict reads the row below every share. | The state keeps each shared key's level, and reads the store only for the first share. | Replay cannot go wrong, and the leader can judge with no read. |
| The leader counts the shares in its tail. | It judges by the applied state alone. | Near a bound some entries then do nothing, and are queued. A sell-out of 27,000 places by 1,250 clients was exact, with no error. |
| Two transactions with one revision break an invariant. | They make one row. | A broken invariant there would stop every replica, for good. |
| A new value that needs a damaged row makes the replica diverge. | The new row is marked as damaged, as for any put that keeps its value. | The verdicts no longer need that row. |
| A cap on each key's shares. | A cap on what a group has parked: 32,768 writes, or 8 MiB. | The coordinators bound what is pending. |
| A comparison of `version` can be shared. | Only `<` and `>` can. | Nobody could pass an `=`, and each marker would have been parked for nothing. |
| If a withheld add breaks its bound, all of its transaction stays in doubt. | Only its keys in that group do. | `--apply` goes group by group. |

A withheld request that is in two survivors' logs is counted once. A put could be applied twice with little harm, so nothing had needed that.

## Figures

Five regions, one node in each, and the clients, all on three cores of a busy machine, with the hot keys in a group of their own. Each is one run of 6 to 9 s. The programs are those of the first trial, with a method for adds.

| a second | before | now | p99, and of the worst region | clients in each region |
| --- | --- | --- | --- | --- |
| bookings on three sailings, by an add | 65, by compare-and-swap | 6,696 | 318 and 371 ms | 200 |
| the same | | 6,672 and 6,485 | 464 and 622; 374 and 456 ms | 250 |
| by the key's `version`, across groups | 700; etcd 2,388 | 7,257 | 319 and 377 ms | 200 |
| settlement entries, with four adds each | 22 | 2,647 | 335 and 375 ms | 100 |
| the same | | 2,756 | 796 and 933 ms | 200 |

More clients only lengthen the queue, so the three cores are the limit. The rate no longer swings. A node spent about 60 µs on a booking, a fifth of it in applying entries, and no function stood out.
By that, 20,000 a second needs about 1.2 cores in each region. `rebooking-storm.yaml` at a tenth of its rate had a p99 of 173 ms, and nothing failed.

The main job is unchanged. This is `harbourline.yaml` in the simulation, at a tenth of the rate and the rows, and 0.15 of the time. Each cell has three seeds.

| | before | with shared locks |
| --- | --- | --- |
| mean, ms | 23.0, 22.5, 23.1 | 23.0, 22.5, 23.1 |
| a batch at night | 110.1, 106.9, 108.3 | 109.8, 106.8, 108.3 |
| a transfer at night | 203.2, 186.8, 193.3 | 198.7, 188.2, 197.7 |
| the night's longest | 686, 711, 728 | 685, 711, 1,063 |
| CPU of the whole simulation, s | 40.4, 47.9, 39.7 | 40.1, 48.4, 41.3 |

### On 32 cores

The goals were 20,000 bookings and 10,000 settlement entries a second, with no region's p99 over 400 ms. Each row is one run of 6 to 12 s, after 2 to 8 s of warming up, with one node in each region and a real disk.
Every count and balance was checked. Left alone, the store kept each job in one group. For *split*, the hot keys and each region's keys were first split apart.

| | clients in each region | a second | p99 of the worst region, ms |
| --- | --- | --- | --- |
| bookings by an add | 600 | 37,733 | 208 |
| the same, split | 800 | 31,061 | 277 |
| settlement by adds | 450 | 18,683 | 276 |
| the same, split | 500 | 13,391 | **542** |
| bookings by `version` | 600 | 41,973 | 190 |
| the same on etcd, where 207 requests timed out | 600 | 19,558 | 345 |

So the rates are met, but **settlement across groups misses the p99** in three regions of five. It does so with 100 clients too: 416 to 538 ms in every region, after 20 s of warming up on six cores. That was not traced.

The methods that etcd can run too, on six cores, in one run of 6 s each:

| a second | clients in each region | Shapeshift | etcd |
| --- | --- | --- | --- |
| bookings by compare-and-swap; three regions got none here | 20 | 129 | 32 |
| with an allowance for each region | 20 | 357 | 91 |
| and in batches | 100 | 8,156 | 936 |
| by `version`, with the bookings beside it | 100 | 9,838 | 3,593 |
| by `version`, with the bookings under their regions | 100 | 9,883, and 4,217 if split | 3,432 |
| settlement by compare-and-swap; nearly all from one region here | 20 | 29 | 8 |
| the same, without the house accounts | 100 | 4,419 | 1,150 |

## What is left

- A read of a key with over 32 pending shares waits for their resolves, and asks about them only if it has to be retried. Each pass over them costs it time in proportion to their number.
- Transactions that compare or delete a key still hold it alone, and their waits still add up.
- `--apply` tests a bound against the present value, so it may leave in doubt an add that was sound at its own revision. It makes no add that [may have been retried](bug-lost-part-reopened.md#an-add-counted-twice).
- **Not modelled:** several keys, exclusive locks beside shares, splits and merges, the raising of a read of the present, and overflow. `TestSharesAreAsIfRunInTheOrderOfTheirRevisions` and the seeds of `TestBookings` cover those.
