# When a group switches

**Summary.** A group must follow a lasting change of traffic within five seconds, but must not keep switching when
traffic oscillates. We compared thresholds with a cool-down, crediting each plan with the latency that it would have
saved, and such credit with a bar that makes a small gain last longer. We chose the last. In a model of two minutes of
oscillation it made no switch, where plain credit made 29 and a quick threshold 36. It still followed a moving writer,
at a mean of 33.8 ms, where the only threshold that sat still gave 88.9. It forgoes about 5% on slow swings.

## The problem

Two demands pull against each other. A lasting change must be followed within five seconds. A mix
that swings around a crossover must cost at most two switches, however long it swings.

The starting design had one answer for both: credit each other plan with the waiting that it would
have saved, and switch when the credit pays for going there and back. The trouble is that the honest
price is nearly nothing. Changing readers or voters delays no request, so every swing pays for itself.

## Options

Each rule drove one group through the real model, with Poisson arrivals, a switch taking effect 0.4 s
after the traffic that caused it, and a leader's move holding writes for 2.5 round trips. Cells are
the mean wait in ms over ten seeds, and in brackets the most switches in any. "Ideal" switches for free
and at once. Swings are of the share of writes, for 120 s, at 2,000 operations a second from five
regions; the crossover is at 45%.

| traffic | ideal | **ledger** | plain credit | 5%, rest 2 s | 10%, 10 s | 25%, 30 s |
| --- | --- | --- | --- | --- | --- | --- |
| 38 to 52%, 4 s each | 73.9 | 77.8 (0) | 78.6 (29) | 79.2 (36) | 79.6 (10) | 81.4 (0) |
| the same, three protocols | 74.0 | 79.9 (2) | 79.2 (29) | 78.2 (30) | 79.8 (10) | 81.4 (0) |
| 20 to 55%, 4 s, three protocols | 58.1 | 66.8 (3) | 65.0 (29) | 63.6 (30) | 70.2 (10) | 69.9 (4) |
| 38 to 52%, 10 s, three protocols | 74.0 | 80.1 (3) | 76.3 (11) | 75.6 (12) | 78.0 (12) | 81.5 (0) |
| 30 to 60%, 2 s | 67.1 | 77.7 (0) | 77.1 (60) | 87.1 (52) | 81.4 (12) | 80.8 (4) |
| steady at 45%, 10 a second | 79.9 | 81.5 (0) | 83.7 (175) | 81.2 (12) | 81.2 (7) | 82.4 (1) |
| the writer moves every 20 s | 28.3 | 33.8 (4) | 33.5 (7) | 32.1 (4) | 33.0 (4) | 88.9 (3) |
| writes rise from 4 to 80% in 10 s | 76.5 | 78.1 (2) | 79.9 (1) | 78.8 (2) | 79.9 (1) | 78.0 (1) |
| a step from 35 to 48.5% | 79.7 | 80.6 (1) | 80.1 (1) | 80.0 (3) | 79.9 (1) | 87.9 (0) |

The last three columns are a threshold with a cool-down. No one setting serves: the quick ones switch
on every swing, and the one that sits still misses a moving writer by a factor of three. Plain credit
switches 175 times on traffic that never changes, because with few operations chance alone earns it.

The rivals are in the commit "Test the controller on a sketch of a cluster, and set its switching rule
against rivals" (`rivals_test.go`). The table was made with them before the last three changes under
"What failed", which were not measured in it again.

## The rule kept

Credit, but a plan's *lead* (the time since its credit was last zero) must pass four tests. They are
listed in `internal/protocol/control/decide`. The one that does most is a bar on the share of the wait saved,
which starts at 55% and halves every 2.7 s. It asks of a gain only that it last in proportion to how
small it is, and it has no unit, so it means the same at 5 ms and at 150, and at any rate.

The price is in the fourth row. Swings of ten seconds are worth following, by 5%, and the ledger sits
them out. And in two rows, the worst of the ten seeds made a third switch.

## What failed

- **Remembering every reversal.** A writer that moved every few seconds looked like a swing, and was
  then ignored for good. A reversal is now remembered only if following it could have saved less than
  two seconds of the group's whole waiting.
- **Forgetting swings on a timer.** At an exact tie a credit wanders without touching zero, so nothing
  renewed the memory, and groups switched up to four times. Losing half its credit now renews it.
- **One bar for all.** After the rows were loaded, groups sat for five seconds under plans chosen for
  the load. Lowering the bar by how unlike the traffic is to that at the last switch took the first
  phase of `hover.yaml` from 79.3 to 77.4 ms on the sketch of a cluster.
- **Believing any lead of 0.4 s.** On real nodes, on a machine at a load of 50, two groups left `rowaa`
  by day and came back a second later. While traffic is like before, a lead must now be 1.5 s old.
- **Always paying for the way back.** A leader's move that saved 17% waited 6 s at nightfall to earn
  twice its cost. It now pays twice only while the traffic still resembles the old.
- **Choosing by credit alone.** Credit earned across a sudden change favours a compromise with traffic that
  has gone, or the plan last left. When settlement moved to Genoa, every group went to Rotterdam first. After a
  plain change, the best plan for the new traffic is now taken, among those with most of the best credit.

- **Doubting everything after a swing.** With phases of 6 s, a group that had gone from Genoa to Singapore and back
  refused a gain of 53% in Newark for the whole next phase. Doubt now covers only traffic that resembles one end of the
  swing, and no lead that has already outgrown the definition of a swing.
- **Moving the leader on a near tie.** At nightfall Rotterdam's groups went to `subset@genoa+rotterdam`, and ten
  seconds later back to Rotterdam, each time holding writes for 200 to 400 ms. Preferring *any* plan within 2% that keeps
  the leader cut a day's moves on the sketch from 66 to 55, but made a third switch in two of three seeds of a swing.
  It is kept only between plans with the same readers (62 moves).

Asking less evidence of quiet groups (2.5 standard deviations, not 4) was tried and dropped: the first phase of
`hot-accounts.yaml` went only from 17.6 to 17.0 ms on the sketch, and a swing gained a switch.

## Ramps

A ledger looks back, so on a ramp it chooses for traffic that is two or three seconds old. A rate that has moved the same
way in three successive steps of 0.6 s is now carried on for 2 s at the gentlest of those slopes (`observe/drift.go`). A
sudden change spans at most two steps, so it is not carried on.

| `harbourline.yaml` on the sketch, looking ahead by | 0 s | **2 s** | 4 s |
| --- | --- | --- | --- |
| night | 68.45 | 68.23 | 68.43 |
| morning | 12.62 | 12.39 | 12.27 |
| whole run | 19.83 | 19.76 | 19.78 |
| switches | 91 | 95 | 92 |

We expected it to skip the plans on the way, and to mend the predictions logged at switches. It does neither (51 of 83
were close, against 53 of 88 without it). It is kept for its half a percent, and 1 to 1.5% on `caravan.yaml` and
`clearing-house.yaml`. The first version let a falling rate reach zero, and on real nodes sent one group back to `rowaa`
at nightfall on the mix of what little was left. A rate is now at most halved.

The table also shows that little is left to win here. By arithmetic the best plans, taken at once, give a night of about
68 ms. The morning cannot be much below 12, since its ramp still has the night's writes in it. What real nodes add to
these figures is the cost of carrying plans out, not of choosing them.

## Crowds, and overload

On a machine short of CPU, a shortened night made 61 switches, many of them to Newark and back. Two causes were found by
reading the model beside that log.

- **A queue that leading causes follows the leader.** Every group saw Rotterdam's at the same moment, and left together.
  For choosing, a queue now counts only when it has stood out for 2 to 16 s, a time that each group takes from its own
  number. So a few leave first, and if that is enough the rest stay. Disks are treated likewise. Predictions still use
  every queue, and a site that is 400 ms behind is still dropped at once.
- **A reservation was a price.** Leaders just sent to a site made it look overloaded, so the next ones went to the second
  best, 8% worse, and needed another ten seconds and another move to come back. A reservation now only makes a move wait.

When nodes in two sites refuse work, or most are busy and most entries 100 ms late, no plan can help, and the traffic
reported is only what was let in. No leader or copy is then moved, no group is split for its load, and no reader is added.
Dropping readers is still allowed, or a cluster overloaded *by* `rowaa` could never leave it. That is tested on the sketch.
The before and after on real nodes were on machines too unlike in noise to be compared.

Demand is counted when requests arrive, not when they finish. Otherwise a leader's move, which holds
writes and not reads, would look like a burst of reads just after each switch. That one is reasoning.

## A tie between owners

A test that had only Singapore write, and expected it to become the owner, failed now and then with Long Beach as the owner. The two
tie at 120 ms: a write makes one round trip between them whichever leads, so a millisecond of noise in the measured latencies chose.
The site with most of the writes now wins whenever it is within 3% of the best owner, as its requests then need no forwarding.
With 2 ms of noise, the old rule chose otherwise for 2 seeds of 50 in `TestATieBetweenOwnersGoesToTheWritersSite`, and the new one for none.
