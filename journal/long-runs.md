# The hour of chaos

**Summary.** This records every long run of `shapeshift chaos`, which injects faults into a real cluster under load and
checks the history. It decides nothing, so it has no options. No run gave a wrong answer, or lost a write outside an
announced disaster recovery. Four runs lasted an hour at the default rate, with about 1.8 million requests each, and all broke the 2 s
bound on delay: 10,604, then 568, then 234, and [with snapshot reads](#with-snapshot-reads) 5 requests were late or failed.
The longest run to keep every promise lasted 35 minutes.
Two builds had bugs that these runs missed and the simulation found, so a clean run proves little.

    shapeshift chaos --duration 1h --seed 1

## With snapshot reads

Three runs of 36ca0b0 with seed 1 and every kind of fault, operators' included. Each had an 8-core virtual machine to itself, and none was repeated.
They were meant to need at most half of it, but no larger machine was to be had, and only 250 tasks a second fit that.
**None gave a wrong answer or lost a write outside a recovery. All broke the 2 s bound, and the 10 s limit on a change.**

| `--rate` | 250 | **400, the default** | 800 |
| --- | --- | --- | --- |
| lasted | 1 hour | **1 hour** | 44 min; a refill took too long |
| CPU used | 50% | 57% | 73% |
| CPU that the host withheld, and in the worst second | 1.0%, 15% | 2.6%, 19% | 0.3%, 13% |
| faults | 287 | 272 | 177 |
| requests | 1,112,210 | 1,754,465 | 2,432,462 |
| in flight: median, and most (in an outage) | 38, 1,344 | 67, 2,106 | 155, 3,025 |
| held to 2 s | 802,510 | 1,249,521 | 1,812,025 |
| late or failed | 1 | **5** | 854 |
| worst | 2.22 s | 2.60 s | 4.39 s |
| worst on unshared keys | 1.19 s | 1.83 s | 1.57 s |
| changes that broke their limit, and the longest | 9, 26 s | 14, 30 s | 17, 59 s |

The late and failed requests have three causes:

| | 250 | 400 | 800 |
| --- | --- | --- | --- |
| on shared keys, in a burst of snapshots | 1 | 1 | 846, in seven bursts |
| refused at once by the throttle | 0 | 4 | 7 |
| wrongly held to the bound | 0 | 0 | 1 |

- **Bursts of snapshots.** When a node is drained, replaced or comes back empty, up to 220 replicas are chosen to move in one second. Each late request
  fell among 230 or more snapshots of small groups, with about 100 MB/s of writes to the disk, the CPU at 93% or more, and at most 9% withheld. That is a
  coincidence in time, nine times out of nine, and not an experiment. Fifteen nodes share the CPU here, so separate machines may fare better. **Not mended.**
- **The throttle** took refusals for contention as a sign of overload, and so turned away requests for other keys. That is older than snapshot reads.
  It was mended in 0d1f40b, after these runs began.
- **One scan** waited 3.4 s for a group that had lost its majority, and that `chaos` had listed as spared. See 495c70c.

**Slow changes.** A report shows only the first five. Those fifteen all overlapped such a refill, thirteen of them after `recover-cluster`.
The run at 800 ended because a group still lacked a voter 90 s after one. The refill was going on, slowly: two sites' links had been judged full at 11 to 22 Mbit/s, though
the lab has no caps. Every run has such verdicts. **Not mended.** A run of the older code, to show whether any of this is new, was lost with its machine.

**The run at 800 also reported a key as not linearizable, which is the checker's error.** A delete whose outcome was unknown took effect just before `recover-group`, and a put then
saw the key absent. The recovery lost both, as it had announced, and the old value came back. But `lostWrites` knows no revision for such a delete, and so never excuses it. That it lay above what
was kept is inferred from when it was sent. Given such a revision, the key's history passes. The checker has not been changed.

**Thousands in flight** are beyond `chaos` on 8 cores, except in an outage. `BenchmarkSwitchDelay` keeps 2,100 in flight, with no faults, and was run once on each build:

| | CPU at most, and withheld | longest delay | longest change | result |
| --- | --- | --- | --- | --- |
| ad90b13, before snapshot reads | 80%, 0% | 0.92 s | 3.7 s | passed |
| 36ca0b0 | 89%, 3% | 1.99 s | over 60 s | **failed** |

No request failed or was answered wrongly. But one group stayed "switching" from a move of its leader under `owner`, through two more pins, for two and a half minutes.
Its logs were not kept, and **it was not traced**.

## Before snapshot reads

**Three runs lasted the hour. None gave a wrong answer or lost a write, and all broke the 2 s bound.** The longest to keep
every promise lasted 35 minutes. Each of these had an 8-core virtual machine to itself, of which the default load takes five or six.

| commit | seed | lasted | faults | requests | held to 2 s | late or failed | worst | worst on unshared keys | CPU that the host withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 24cbe79 | 1 | **1 hour** | 390 | 1,777,890 | 1,537,254 | 10,604 | 9.5 s | 7.8 s | not recorded |
| before dfd7bb1 | 1 | 7 min, interrupted | 56 | 219,974 | 188,434 | 0 | 1.80 s | 1.11 s | up to 5%, in samples |
| dfd7bb1 | 1 | 20 min, interrupted | 136 | 603,549 | 520,265 | 4 | 3.60 s | 1.09 s | 43% in one sample, 40 s after those |
| 295e0f9 | 1 | 8 min, interrupted | 58 | 229,100 | 197,471 | 0 | 1.85 s | 0.92 s | not looked at |
| 9011fe7 | 1 | **1 hour** | 388 | 1,770,964 | 1,528,367 | 568 | 7.1 s | 2.7 s | 3.6%, and 27% at most |
| 5bb3eb5 | 2 | **35 min** | 240 | 1,039,643 | 901,226 | **0** | 1.84 s | 1.07 s | 0.5%, and 13% at most |
| 7a952f3 | 1 | **1 hour** | 370 | 1,778,978 | 1,580,009 | 234 | 5.7 s | 5.7 s | 4.2%, and 34% at most |

The first hour showed that [cold groups were not merging](splitting.md); they now level off at about 300. Its worst quarter of an hour was slow for every
request, and then passed, which looks like the host. The second hour's late requests were not traced. It ran before the
[storm of reads](overload.md#a-storm-of-reads) was mended. The run of 35 minutes had that cure, but also a quieter host and another seed, so it does not show
which of them mattered.

The third hour had cuts of links among its faults too. Of its 234 late requests, 215 were around one rollback of a node, 47 of them on unshared keys, and the worst
of six more came just after it. The host took 27% of the CPU in that half minute. That is a suspect and not a cause: it took as much at other times with no such result,
and the episode **was not traced**. The report names three other faults, with 11 requests for contended keys between them, the worst 2.6 s.

## Earlier runs

The first attempt at the hour was ended after 31 minutes by a bug that it found. The second was
interrupted after 23, for lack of time, and checked as far as it had got.

Each had an 8-core virtual machine to itself: five regions, three nodes a site, the default rate and forced changes. All but
the first two had all twenty kinds of fault. The recorder never stalled for 50 ms.

| commit | seed | lasted | faults | operations | held to 2 s | late or failed | worst | worst on unshared keys | how it ended |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0b41b47 | 101 | 6.5 min of 20 | 58 | 184,344 | 147,533 | 71 | 3.76 s | 1.65 s | the lab lost a port |
| da1c889 | 104 | 4 min, of five kinds | 25 | 119,768 | 106,923 | 19 | 3.29 s | 1.06 s | as planned |
| after 03a6876 | 102 | 14 min | 99 | 418,637 | 361,350 | 105 | 3.20 s | 1.44 s | as planned |
| 31d9d7e | 103 | 9.5 min of 12 | 63 | 278,965 | 240,563 | 22 | 2.50 s | 1.27 s | a rejoin was taken for a removal |
| **81165d1** | 1 | **31 min of 60** | 223 | 909,990 | 777,584 | 4 | 2.07 s | 1.50 s | Pebble panicked at a failed sync |
| **aaf7fce** | 1 | **23 min of 60** | 160 | 670,903 | 573,054 | 2 | 2.08 s | 1.30 s | interrupted |
| aaf7fce | 2 | 22 min | 161 | 658,760 | 564,902 | 9 | 2.57 s | 1.49 s | as planned |

**No run gave a wrong answer or lost a write, and every minority refused in time. Every run broke the 2 s bound**, and so exited
with status 1. In the last three that was 15 requests in 1.9 million, all around a fault and on keys that others were writing.
[bounds.md](bounds.md) is about those. The three early ends were bugs, and are in [bugs.md](bugs.md).

A clean run proves less than it seems to. 31d9d7e and 81165d1 each had a way to a wrong answer that these runs never met, and that the
simulation later found.

Checking is cheap: the history of 14 minutes took 6.4 s and 0.9 GB, so an hour's should take about half a minute and 4 GB.
At 81165d1 each node held about 1 GB, though there was hardly any data.

## With operators

Eight minutes on c21ce1b at the default rate, with seed 20270105, on a 32-core machine that had other work: 38 faults, 112 switches under requests, two
recoveries, and 249,212 operations. Every row was kept. The longest delay was 1.6 s, and 1.3 s on unshared keys. The recoveries lost three writes, which they had announced.
