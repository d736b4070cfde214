# A sold-out counter with cancellations was slow, and refused bookings

**Fixed,** unless a transaction has such counters in two groups. Found by a model testing adds. No answer is wrong.

**How it shows.** Five regions send 100 requests a second to a counter that is at its bound. Three quarters take a place, and a quarter give one back. With no fault, requests took up to 7.6 s on real nodes, and some were refused as too many.

**Two causes,** as the simulation shows. Each cell has three seeds of 1,500 requests.

| the transaction's `Else` | failed | median, s | slowest, s |
| --- | --- | --- | --- |
| reads the marker | 549, 599, 611 | 2.5 to 2.7 | 4.4 to 6.8 |
| is empty | 9, 91, 271 | 0.5 to 0.6 | 2.8 to 2.9 |
| writes a refusal, as the recipe `Once` now does | 0, 60, 69 | 0.4 to 0.5 | 2.5 to 2.8 |

1. A booking that is refused, and whose `Else` only reads, is run again as a read (`Coordinator.refuted`). If a cancellation has landed meanwhile, its comparisons hold, so the whole write is tried again, and is mostly refused again. We take this to be the difference between the first two rows.
2. Near the bound, a share [waits for any other that could change its verdict](shared-locks.md#verdicts), so bookings and cancellations take turns of a round trip each. That the remaining delay is all of this kind was not shown.

**What was tried first.**

| change | result |
| --- | --- |
| Let shares that were already waiting pass one that is undecidable, so that each turn takes all that can go together. The commit is "locktable: let shares that were already waiting pass an undecidable one". | With a reading `Else`, 467 to 559 failed. With a writing one, the slowest of one seed fell to 1.8 s, and the other two seeds did not change at all. Reverted. |
| Let no undecidable share wound the pending ones | No better: 592 to 637 failed, and 613 to 655 with both changes. |

## The fix

Both attempts tried to make better use of each turn. But there need be no turns. A prepare whose transaction has prepared everywhere else commits in its own entry, and is never pending.
Leaders already used that for prepares which happened to be waiting. Now, once a key has kept a share waiting, its leader defers every prepare for that key until it is the last (`serve/last.go`).
The counter then has no pending share, and each request is judged by the exact count. The key is shared again once 2.5 s have passed without both a grant and a refusal.

The last prepare also commits its `Else` in place of being refuted, so nothing is read again, and the first cause is gone. So does any attempt that follows a refutation which its read did not confirm. That is
`Prepare.CommitsElse`, which needs cluster version 16.

No rule of safety is new. To defer a prepare is only to deliver it late. A transaction could already commit an `Else` that only reads, when its comparison failed for want of a key.

There was a third cause. A leader kept each of its queries to other groups for 5 s, and had room for 1,024. So [beyond 200 contended transactions a second](bug-lock-backlog.md#the-leaders-queries-ran-out), none went last.

| | requests a second | failed | median, s | p99, s | slowest, s |
| --- | --- | --- | --- | --- | --- |
| the simulation, as in the first table's first row | 100 | 0 of 1,500 | 0.35 | 0.41 | 0.51 |
| the same | 5,000 | 0 of 15,000 | 0.36 | 0.56 | 0.64 |
| real nodes, one in each region | 2,000 | 0 of 16,000 | 0.20 | 0.41 | 0.48 |
| the same, with their cores full | 5,000 | 0 of 40,000 | 0.57 | 1.39 | 1.54 |
| the same again | 5,000 | 6,147 of 45,000 | 0.70 | 2.10 | 2.31 |

Each row is one run. The five real nodes, the relay and the client shared four cores, which were about 90% busy in the last row. No function stood out in the leader's profile. In every run, each
grant and refusal was what the count at its revision called for.

These are on the same real nodes, in one run of 5 s each:

| | requests a second | before: slowest, s, and failed | after |
| --- | --- | --- | --- |
| `Else` reads the counter | 500 | 6.3, and 46% | 0.38, and none |
| `Else` writes a refusal | 500 | 3.2, and 8% | 0.38, and none |
| each takes two of 16 counters in one group | 1,000 | 7.2, and 52% | 0.43, and none |
| each takes one of 16 counters in five groups | 1,000 | 5.3, and 11% | 0.63, and none |
| each takes two of those | 500 | 6.5, and 29% | 4.6, and 22% |
| the counter is missing; `key not found` is no failure | 500 | 44, and 31% | 0.43, and none |

At 1,000 a second, the slowest in the other regions took 1.3 s when the counter's leader was killed, and 1.1 s when another region's node was paused. None failed.

**A missing counter** was a tester's lead. An add to it has the lock alone, but the leader proposed all that were waiting as if they could share. All but one did nothing, and each of those woke the whole queue again.
Such a key now has its prepares deferred too, and an entry that did nothing leaves the queue until the next tick.

**The cost.** Near its bound, a request waits for its other groups and then for the counter's, where it waited for both at once. It also costs one more query.

**A slow booking still stalled the others,** as a model testing this fix found. A deferred prepare was at first refused after 2.5 s. A large transaction was then sent again, and its second attempt took a share after all.
With 900 kB behind 10 Mbit/s it took 7 to 8 s, where it had taken 4 to 5. That limit is gone: a deferred prepare holds nothing, and waits for as long as its sender does. In one run of the same case the large ones took 4.1 to 4.6 s, and the slowest of 918 small ones 0.3 s.

## What is left

Only one group can go last. A transaction with sold-out counters in two groups keeps a share of one pending, so those still take turns: 433 of 1,000 failed at 100 a second.
A booking cannot be refused while a cancellation is pending, so turns cannot be avoided there. They could be made fuller, by refusing all who can be refused before any cancellation is let in.

**Tests.** `TestASoldOutCounterWithCancellationsAnswersInTime`, `serve/testdata/last` and `txn/testdata/refuted`. `TestTwoSoldOutCountersInDifferentGroupsAnswerInTime` is marked.
