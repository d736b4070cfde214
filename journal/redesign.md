# Making the core easy to change

**Summary.** The protocol's packages called each other in circles, shared one mutable node, spoke a private language, and could be
tested only as a whole. We could have tidied them in place, or have each return what happened and call nothing above it. We did the
second, renamed to the field's words, and gave each package scripts of its own. The largest type went from 137 methods to 70, and packages
that their own tests covered 0 to 45% are now at about 80% or more. Of some 125 heuristics tried, 17 could be removed.

## The problem

Imports pointed down, but calls came back up through `replica.Owner` and `serve.Env`. One stack of 20 frames ran from Raft's Ready loop
through host, serve, host again and txn to route. Replicas reached into one shared `Node` in some 220 places, so they could never have run on
different cores. All of `internal/protocol` had one assertion. Overload was refused at 15 places, none of which logged it.

## The options

| | |
| --- | --- |
| keep the callbacks, and mock them in tests | Not built. A test would have fixed the order of the calls, which is what made changes risky. |
| return a fresh value from every call | Not built. It allocates on the hottest paths, and most calls produce nothing. |
| **each part fills an `Output`, which the host drains and resets** | Chosen. It keeps its memory. The cost is a rule: the host must drain after each call, and the simulation checks that it has. |
| have `Flush` apply all stable entries, and return them | Reads wait between entries, so it would have had to know where to stop. The host pulls instead, with `Next` and `Apply`. |

What still points up is read-only views, and completions that run from the top of an iteration. The store and the node's share of the
revisions are the two things that replicas share and change; each can be divided by span or by core.

## What came of it

| | before | after |
| --- | --- | --- |
| methods of `Replica` | 137 | 41, and more by embedding |
| of `Host` | over 106 | 70, of which 36 are its API |
| assertions in `internal/protocol` | 1 | over 130 |
| own coverage of `replica`, `serve`, `txn`, `route`, `host`, `snapshot` | 45, 5, 16, 0, 21, 0% | 93, 86, 81, 90, 82, 94% |
| tests of a peer's health | about 20 predicates | one state |

The scripts alone catch all the planted bugs in `replica`, `serve`, `host`, `lease` and their neighbours (29 of 29), and seven of seven
changes each to the stability rule and to the lock order.

**Coverage said little.** With `replica` at 92%, 12 of 32 mutations made by hand still passed, and with `serve` at 86%, 7 of 24. Each got
a script, but for one that is harmless. Writing the scripts found two old bugs: a checkpoint during a recovery stopped the node, and the
last of several peers to fall silent together was always quarantined.

The tests that start real nodes moved to `test/`. Changing the formats has [an entry of its own](formats.md).

## Heuristics

Each was taken out alone, and the simulation's tests and workloads were run without it.

| in | tried | removed |
| --- | --- | --- |
| `replica` | 11 | the doubling of a released reader's back-off |
| `flow`, `election` | 27 | sending a learner's entries at 64 KB; ignoring the pre-votes of a node that is down |
| `serve`, `locktable` | 13 | forwarding to a degraded reader when far behind |
| `snapshot`, `upkeep`, `reconfig` | about 17 | a longer wait for a busy receiver; a quarter window before a transfer counts as moving; `urgedFor`; a lower weight for leaders' logs; 200 bytes of excess for each key; declining one snapshot after a split |
| `control`, `rebalance` | about 50 | a new leader's warm-up; the rule for accounts that had dipped; `trendCredit`; `gapPerMiB`; the price of owed bytes |
| `liveness`, `detour` | about 9 | a shorter quarantine behind thin links; the allowance for pauses |

Most of the rest are worse to be without. Some examples, with and without:

| | |
| --- | --- |
| the worse of two candidates sits out | an election after a partition takes 681 and 1,842 ms |
| a deposed leader stands at once | 346 and 674 ms |
| a reader also asks the leader if that may be quicker | 7 and 71 late requests under contention |
| evidence is inherited at a split | 1% of the mean, and 6.7% in one workload |
| rescuing a thin site, and the bias against moving leaders | 1,953 and 13,000 failed operations |

**About 25 stay although nothing that we ran was worse without them.** They save CPU, which virtual time does not show, or bound a queue, or
serve faults that are rarer than our samples. `capacity`'s rules and `readpool`'s allowances were not tried.

## Wrong guesses

- That the seeds would judge the rules for elections. Nine of ten moved the seeds' delays by 3 ms or less, although one is worth a factor of
  three. Only one fault, repeated in many clusters, told them apart. `lab/sim/election_test.go` does that now.
- That a test which passes shows its limit to hold. The renaming shifted every seed, and the thin hub's test turned out to have passed on a
  lucky one: on other seeds it had passed four times of six. [link-capacity.md](link-capacity.md) has what was mended.

## Speed

`harbourline.yaml` at half its rate and 0.3 of its length, alternately, on a 32-core machine that ran nothing else. No difference shows.

| | mean, ms, by seed | node CPU, µs an operation |
| --- | --- | --- |
| before | 27.1, 25.9, 51.4 | 423, 415 |
| after | 26.5, 26.2, 31.8 | 419, 416, 431 |

The two third runs came one after the other, and the machine's host seems to have disturbed both. The worse failed five operations.

## A newcomer's trial

A model that had not seen the code followed a Put, a Txn and a switch without the glossary: the Txn easily, and the other two with effort.
Four claims in the documents were wrong, three jumps between packages could not be followed, and two names misled. Those are mended, but the trial
was not repeated. Still overloaded are "closed", "snapshot", "refuse" and `Request`, and the controller's vocabulary is dense.
