# Groups that share transactions

**Summary.** A request across groups waits for the slowest of them, but each group chose its replication plan alone,
from noisy traffic. Near ties went different ways, and transactions paid for the worst of every plan. Groups could pool
their traffic and switch together, or each could decide for itself and be charged for differing from the groups with
which it shares requests. We chose the second. In a model with 297 groups, switching together made 4,486 switches, the
charge 785, and choosing alone 644. The charge also gave the lowest mean latency: 44 ms, against 49 and 54.

## How we knew

On 100 nodes the 70 groups of one table had 8 different plans, and a `multiget` took 104 ms, against 48 with 4 groups.

The controller's sketch of a cluster could not show that. It had only as many groups as the traffic called for, and charged a
read across groups its slowest part. In fact such a read takes two rounds, unless one site reads all its groups and can be handed it.
With both mended (`go test ./internal/protocol/control -bench Workloads -groups 14`), 70 groups under Harbourline's night of
transfers waited 162 ms, where the best single plan gives 139. A transfer is half reads and half writes, which is just where
`rowaa`, `owner` and a dozen subsets tie.

We also wrote three workloads of transactions, on six and seven sites: `exchange`, `depots` and `couriers`. They showed the same with
only six groups to a table. In one phase of `couriers` no site read all three groups of a `multiget`, which took 127 ms; it now takes 35.

## Options

Both designs need to know a group's *partners*. Each part of a request across groups now names a key in one of the others. Reports
carry one such key to the leader, which asks that group's leader, up to five times a second. So a group's last eight
answers are a sample of its partners, each as frequent as it is in the group's requests, however many groups there are.

**Switch together.** A group prices its own moves exactly, as the expected maximum over its partners' present plans. That alone would
trap them all in any plan that they share. So it keeps a second ledger over its partners' pooled traffic, for moves of them all. The first
to win stamps its switch, and partners that hear of a newer stamp follow. This is in the commit "let groups that share requests switch together".

**Pay for differing.** The slower of two groups takes their mean time and half the difference. Counting 1/n of a request pays for the
mean, so the model adds the difference: from the partners' present plans, and from the plans that they would *prefer*, that is, the best for
their last half second. When all prefer a new plan, the two nearly cancel. When only chance favours one, both hold the group back.
There is one ledger, and nothing spreads but opinions.

Mean waits in ms on the sketch, at half rate, with the switches in brackets; two seeds. The middle column was taken before the
sketch's distances were mended (see below), which moved the first by up to 2%.

| workload | groups | alone | switch together | **pay for differing** |
| --- | --- | --- | --- | --- |
| `exchange` | 13 | 42.7 (43) | 39.2 (59) | 39.2 (44) |
| `depots` | 23 | 42.6 (65) | 38.4 (140) | 36.8 (71) |
| `couriers` | 12 | 63.0 (41) | 56.6 (68) | 58.2 (50) |
| `exchange` | 253 | 51.5 (531) | 39.7 (1,357) | 43.0 (575) |
| `depots` | 297 | 53.7 (644) | 49.4 (4,486) | 44.5 (785) |
| `couriers` | 169 | 82.0 (435) | 71.2 (3,433) | 69.7 (605) |
| `clearing-house` | 169 | 26.3 (433) | 25.2 (743) | 22.9 (460) |
| `hot-accounts` | 146 | 12.0 (65) | 7.4 (675) | 8.2 (178) |

Switching together is better where all the groups are alike, since it pools their evidence. Where they are not, some group's sample always
lacks the partners that would lose. It leads everybody to a plan that suits it, the losers lead everybody back, and that never ends.

Paying for differences also stopped thrashing that we had not known of. Seventy groups under `hover`'s swings, made of batches and
multigets, made 435 switches and waited 76 ms. With it they made 224, about three each for three lasting changes, and waited 61.

On real nodes (five, sharing three cores, so a check and not a figure), 70 groups under 800 transfers and 200 multigets a second settled with three
protocols among them before, and with the same readers after. A `multiget` went from 87 ms to 57, and a transfer from 275 to 225. In a
second run, on busier cores, they took 64 and 251.

## Evidence was undercounted

A group that has an eighth of each of 40 requests counted five, and judged chance as if it had seen five. So it needed eight times as long to
believe anything, or to notice that its traffic had changed. Counts now carry the sum of their squares, which is their true variance.

## What failed

- **Only the partners' present plans.** That is a brake and nothing else: `couriers` stayed at 64.3 ms.
- **More weight on preferences.** At 0.5 or 0.6, rather than 0.4, means are 1 to 3% lower. But under swings of 30 to 60% writes, groups drew
  each other into following them: 85 and 71 switches, against 14. Raising the weight only after the plan had been unwanted for 5 s (45 switches), or only when the
  traffic looked new (53), was no cure. The price of 0.4 is that groups can hold each other in a plan that is a few percent worse than the best.
- **Full weight on the first answer.** After a sudden change it comes from a partner that has not noticed yet, and groups went to a compromise
  with traffic that had gone. A change now clears the answers, and a few weigh less than eight.
- **Preferences from the usual averages**, which span up to 8 s in a quiet group. With 169 groups `clearing-house` then waited 31 ms, longer than when each chose alone.
- **Three standard deviations, not four, after a plain change.** It gained 1 to 2%, and a swing gained a third switch.
- **Every subset of readers, for six and seven sites.** We expected this to be a main cause. It gained 1% at most, for three to six times the
  cost of a look. Each pair of readers is now tried, which is cheap.
- **The sketch let only leaders measure distances**, so some stayed at the default of 100 ms. We blamed the new rule for a plan that was 7% worse, for a while.

## How far from the limit

The limit is the mean under the best plans by distance alone, with three-hop writes, instant switches and no ramps. Half rate, full length, no caps.
The sketch shows the decisions alone (two seeds). The simulation runs the real code in virtual time, with disks, locks and hops inside a site
(`TestPlay`, half the rows, three nodes a site, one seed; other changes were made between its two runs too).

| workload | limit | sketch, before | after | simulation, before | after | of the limit |
| --- | --- | --- | --- | --- | --- | --- |
| `exchange` | 36.1 | 42.7 | 39.2 | 47.3 | 43.4 | 1.20 |
| `depots` | 34.3 | 42.6 | 36.8 | 47.6 | 43.1 | **1.26** |
| `couriers` | 51.2 | 63.0 | 58.2 | 67.7 | 63.9 | **1.25** |
| `clearing-house` | 14.6 | 20.2 | 19.9 | 24.4 | 24.2 | **1.66** |
| `caravan` | 10.5 | 14.3 | 14.3 | 15.3 | 15.5 | **1.47** |
| `harbourline` | 19.1 | 19.8 | 19.7 | | | |
| `follow-the-sun` | 27.9 | 29.1 | 29.0 | | | |
| `hover` | 56.8 | 57.3 | 57.3 | | | |
| `three-ways` | 39.4 | 40.3 | 40.3 | | | |
| `nightfall` | 51.6 | 52.7 | 52.7 | | | |
| `parcels-and-scans` | 29.5 | 29.6 | 29.6 | | | |
| `storm-track` | 6.1 | 6.7 | 6.7 | | | |
| `documents` | 10.2 | 10.5 | 10.5 | | | |
| `flash-sale` | 13.1 | 9.2 | 9.2 | | | |
| `hot-accounts` | 6.7 | 9.4 | 8.1 | | | |

The rest are too heavy for the simulation, or, for `hot-accounts`, meant to fail. Most of `flash-sale`'s limit is held reads, which the sketch lacks.
**The aim was 1.2 times the limit, or 2.5 ms over it. One of the five just meets that, and four miss.** Their excess in the simulation, in ms:

| workload | once each phase has settled | in the seconds before that |
| --- | --- | --- |
| `exchange` | 4.0 | 3.3 |
| `depots` | 5.3 | 3.5 |
| `couriers` | 5.5 | 7.2 |
| `clearing-house` | 3.0 | 6.6 |
| `caravan` | 1.3 | 3.7 |

- **Changes.** These phases last 20 to 35 s. A sudden change is followed in one to two seconds, at several times the settled wait: reports,
  two looks, and the switch's own round trips. So is the end of the load. On a ramp no plan suits the blend, and the limit ignores ramps.
  Deciding a look sooner, listening for less time after a handover, or correcting a first choice sooner each gained about 1% on the sketch, and none was kept.
- **Disks and hops inside a site** add about 3 ms to a write, and half a millisecond to a read. That is most of the settled excess.
- **Reads that meet locks**, with transfers that must be retried, are about 1 ms of `exchange`. With five times the rows, its busiest phase settled at 52.5 ms, not 55.0.
- **A shared plan that is not the best.** One phase of `depots` settled at 48.6 ms in this run, and at 43.5 in another that differed little.

## Not done

- With hundreds of quiet groups, steady traffic is served well, but a change still takes 5 to 15 s to follow, since no evidence is pooled but opinions.
  So the short phases above wait 1.2 to 1.6 times their limit.
- Groups agree on readers sooner than on a leader. The 70 real groups were still led from three sites that nearly tie.
- It has not been run again on 100 nodes.
- A look at a group that has partners costs about 100 µs, against 35.
