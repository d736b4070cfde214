# The latency model

## The problem

A leader must price plans that its group is not under, several times a second, for hundreds of groups,
on the node's one loop. Distance alone is easy. Queues are the rest: once a link fills, a
prediction from distance is several times too low.

## The terms

`internal/model` is a pure function of the world, the policy's bounds and the group's demand.

| term | from |
| --- | --- |
| a write: to the leader, on to each copy, straight back to the writer's site; the majority's time, or the slowest reader's | round trips between sites, gossiped |
| a read: to the nearest reader, or to the nearest majority | the same |
| a read held behind a write to its key | keys that the samples show both read and written |
| the link's queue | how far heartbeats are above their floor |
| the log's queue | how long voters and readers take to acknowledge, less the round trip |
| the disk | sync times |
| the node | how busy its loop is, with this group added if it would move there |
| a transaction waits for its slowest group | see below |
| a correction | measured less predicted, for reads and for writes |

## Decisions

**Queues are measured, not derived.** We meant to use the textbook wait, from utilisation and capacity.
But a kilobyte takes 50 µs on a 150 Mbit link, so at 95% that wait is half a millisecond, and at 101%
it grows without bound. What matters is the cliff, and nobody tells the store a link's capacity. So the
model uses the backlog itself. The formula is kept only for a node's loop.

**A queue is laid at the right door.** A node sees only paths. What it sees on all its paths is its own
site's, and what all the others see on their way to one site is that site's.

**The correction is the same for every plan.** Were it applied only to the plan in force, any wait that
the model lacks, such as locks, would make all other plans look better, for ever. It is also bounded, so
that a stall is not carried into later predictions.

**Holds are estimated from samples, not measured.** Measured holds depend on the plan, and may be zero
under the present one. The estimate runs low when samples are sparse.

**Groups that share transactions agree without talking.** Where no site is central, each would pick a
different leader at no cost to itself, and their transactions would wait for the worst. Each assumes that
the others are led from the best site for the shared traffic, with near ties broken alike everywhere.

**Every subset of readers is tried**, up to five sites. While a write took four hops, only a leader's nearest
few could be best. With acknowledgements going straight to the writer that no longer holds. With more sites
it tries the nearest few and the busiest few, which may miss the best.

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

## Measured

The controllers alone, on the tests' sketch of a cluster, at half rate and full length
(`go test ./internal/control -bench Workloads`). The sketch has distances, the delays of reports and switches,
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

On fifteen real nodes, only short runs at a tenth of the rate were made, on a machine at a load of 50 to 100.
In `follow-the-sun.yaml` the median group's prediction was off by 3 to 7% at the end of each phase, and
predictions made at switches by 11%. In `harbourline.yaml` it was off by 4 to 66% at the ends of phases, and by
29 and 43% at switches in two runs. Those come during ramps, so the wait measured two seconds later is of other
traffic.

`saturate.yaml`, limited to the three protocols, at 0.3 of its length and 2 to 5% of its rows:

| | the flood's mean | prediction off by, at its end | what happened |
| --- | --- | --- | --- |
| with the queue terms, two runs | 87.8 and 90.0 ms | 7% and 4% | `owner` as the link filled, then `rowaa` without the thin site |
| `--no-queue-terms`, one run | 73.0 ms | 8% | `rowaa` throughout, without the thin site |

That is not the result we expected, and it is not clean: in the last run the thin site had not caught up from the
loading before the flood began. But the likely lesson is that the leader's own rule, which stops waiting for a reader
that is 300 ms late, already does most of the work, and that moving leaders for the queue is an over-reaction.

Calling a site swamped sooner, when its link is also full, did not prevent that move, and was dropped. In that run
(235 ms), and in an earlier one, thousands of the thin site's reads timed out. Its copies lagged while leaders and
copies moved, and we suspect the way that they then route by a stale plan. In no run did that site read locally
again in the 24 to 32 s that remained. All this needs repeating on a quiet machine.
