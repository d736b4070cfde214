# The latency model

**Summary.** To choose a replication protocol, a leader must predict its group's latency under plans that it is not
using. Distance is easy to model, but queues are not. We could derive queueing delay from utilisation by the textbook
formula, or measure it. We measure it, because the formula gives half a millisecond for a link that is 95% full, and no
bound just past 100%. On real nodes, 111 of the main benchmark's 116 switches came within 15% or 2 ms of the prediction
for the traffic that actually came. Only 61 did for the traffic that was expected.

## The problem

A leader must price plans that its group is not under, several times a second, for hundreds of groups,
on the node's one loop. Distance alone is easy. Queues are the rest: once a link fills, a
prediction from distance is several times too low.

## The terms

`internal/protocol/control/model` is a pure function of the world, the policy's bounds and the group's demand.

| term | from |
| --- | --- |
| a write: to the leader, on to each copy, straight back to the writer's site; the majority's time, or the slowest reader's | round trips between sites, gossiped |
| a read: to the nearest reader, or to the nearest majority | the same |
| a read held behind a write to its key | keys that the samples show both read and written |
| the link's queue | how far heartbeats are above their floor |
| the log's queue | how long voters and readers take to acknowledge, less the round trip |
| the disk | sync times |
| the node | how busy its loop is, with this group added if it would move there |
| a request across groups waits for the slowest, and a read takes two rounds unless one site reads them all | the plans of a sample of those groups |
| a correction | measured less predicted, for reads and for writes |

## Decisions

**Queues are measured, not derived.** We meant to use the textbook wait, from utilisation and capacity.
But a kilobyte takes 50 µs on a 150 Mbit link, so at 95% that wait is half a millisecond, and at 101%
it grows without bound. What matters is the cliff, and nobody tells the store a link's capacity. So the
model uses the backlog itself. The formula is kept only for a node's loop. (That proved too little: the store now
[learns the capacity](link-capacity.md), and keeps plans within it.)

**A queue is laid at the right door.** A node sees only paths. What it sees on all its paths is its own
site's, and what all the others see on their way to one site is that site's.

**The correction is the same for every plan.** Were it applied only to the plan in force, any wait that
the model lacks, such as locks, would make all other plans look better, for ever. It is also bounded, so
that a stall is not carried into later predictions.

**Holds are estimated from samples, not measured.** Measured holds depend on the plan, and may be zero
under the present one. The estimate runs low when samples are sparse.

**Groups that share requests pay for differing from each other.** At first they were to agree without talking: each
assumed that the others were led from the best site for the shared writes. That settled neither readers nor reads, and with
many groups chance broke the ties. They now ask each other: see [shared-transactions.md](shared-transactions.md).

**Every subset of readers is tried**, up to five sites. While a write took four hops, only a leader's nearest
few could be best. With acknowledgements going straight to the writer that no longer holds. With more sites
it tries the nearest few, the busiest few and every pair. That may miss the best, but trying them all gained 1% at most.

## What the three-hop write changed

It moved `hover.yaml`'s crossover from about 37% writes to 45%. And on `ring.yaml`, `quorum` no longer wins
at any mix: with a share w of writes, `quorum` waits 70 + 56w ms, `owner` 84 + 14w and `rowaa` 168w. So
`three-ways.yaml`, limited to the three protocols, settles on two. `quorum` remains the plan without leases.

## Wrong guesses

- **A standby's lag is a sign of its site's queue.** Fed in the background, it lagged by seconds on an idle link.
  The model predicted 1,119 ms for a group that measured 230, and moved leaders for nothing. Only copies that
  are waited for, or that keep up, count now.
- **`rowaa` costs only the readers that it has.** With far copies behind, it looked as cheap as `owner`, and groups
  under a load of pure writes chose it. A choice is now priced with every site that it would wait for again.
- **Every queue is worth acting on.** On an overloaded machine all sites have one, and their differences are
  chance. A queue now counts once it has lasted 1.2 s, and only by what it exceeds twice the median site's.
  It changes a plan only after lasting several times as long.

## Measured

The controllers alone, on the tests' sketch of a cluster, at half rate and full length
(`go test ./internal/protocol/control -bench Workloads`). The sketch has distances, the delays of reports and switches,
and three-hop writes. It has no CPU, links, locks or held reads, so it shows only how good the decisions are.
The reference assumes four hops and instant switches, and counts held reads (most of `flash-sale`'s wait).

| workload | mean wait, ms | reference |
| --- | --- | --- |
| `harbourline` | 19.8 | 21.2 |
| `follow-the-sun` | 28.7 | 27.9 |
| `hover` | 57.3 | 66.2 |
| `three-ways` | 41.1 | 42.9 |
| `saturate` (no cap) | 30.9 | 35.5 |
| `storm-track` | 6.5 | 7.0 |
| `parcels-and-scans` | 29.6 | 29.5 |
| `flash-sale` | 4.4 | 13.4 |
| `hot-accounts` | 9.5 | 7.2 |

`hot-accounts` loses most in its first seconds: its last table loads too quickly to be cut, and its groups are quiet.

The sketch also gives 19.5 for `clearing-house` (reference 18.8) and 14.3 for `caravan` (11.1).

Later figures, against a reference with three hops, are in [shared-transactions.md](shared-transactions.md).

## Predicted against measured

On real nodes, from the runs in [results.md](results.md). "Close" is within 15% or 2 ms.

| workload | median group, at the ends of phases | switches close, as expected | close, for the mix that came |
| --- | --- | --- | --- |
| `harbourline`, cut to 90 s | 1 to 5% | 61 of 116 | 111 of 116 |
| `follow-the-sun` | 0 to 1% | 28 of 42 | 41 of 42 |
| `hover` | 0% | 12 of 13 | 13 of 13 |
| `saturate` | 0 to 1% | 9 of 31 | 22 of 31 |
| `clearing-house` | 0 to 5% | 16 of 43 | 41 of 43 |
| `caravan` | 0 to 16% | 15 of 38 | 34 of 38 |

The first column includes the model's correction, so it is the easy test. The others hold what was logged before a switch
against the wait from one to three seconds after it. A switch logs a wait for each site and kind of operation. The third column
averages those over the traffic that was expected, and **half of them miss**. The fourth averages the same numbers over the
operations that were in fact measured. So the model predicts waits well, and traffic badly, which is no surprise: groups switch
when their traffic is changing. `saturate`'s remaining misses are mostly in the flood (6 of 12 close, the median 15% off).

## What the queue terms are worth

Through `saturate`'s flood at half rate, the median group's prediction was never more than 5% off, sampled every 4 s.
Limited to the three protocols, at a quarter of the rate:

| | the flood's mean | median group off by, in the flood | Singapore's wait in the flood | its reads local again after |
| --- | --- | --- | --- | --- |
| with the terms | 75.8 ms | 1 to 19% | 95 ms | 29 s |
| `--no-queue-terms`, next on that machine | 253.9 ms | 3 to 59% | 283 ms | over 80 s |
| with the terms, on a starved machine | 113.2 ms | 1 to 33% | 122 ms | 27 s |
| `--no-queue-terms`, beside it | 160.8 ms | 5 to 70% | 214 ms | 63 s |

**This is not a clean comparison.** The generator was late by 2, 30, 6 and 17 ms on average in these four, so the machines were
short of processors, and most in the runs without the terms. We do not know whether that is chance or an effect. The flag also turns
off the model's correction, and the rule that leaves a swamped site out of the readers. No operation failed in any.

Earlier and shorter runs had it the other way round: 88 and 90 ms with the terms, and 73 without. The terms then moved leaders
as soon as the link filled, when the leader's own rule, which stops waiting for a reader that is 300 ms late, was about to do
the work. A queue must now last for seconds before it moves anything: see [switching-rule.md](switching-rule.md).
