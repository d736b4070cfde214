# Keeping out of a deep buffer

**Summary.** Four marked tests had one cause: a router's buffer takes a second of bytes at once, and heartbeats wait behind them. The transport now keeps only as much in flight as its acknowledgements show the path to deliver
in a round trip and 100 ms. It needs no verdict on the link's capacity. Three of those tests pass, and the fourth fails a few requests or none. **No rule could be deleted for it,** and one workload still fails behind such a buffer.

## The problem

[The outbox's bound](bug-deep-queue.md) works in whole messages, and only once the site's capacity is known. So it did nothing for a value that takes a second to cross, or for a link whose limit was learned late or laid to the wrong site.
To see what was to be had, we gave the simulated buffer 100 ms in place of a second. All four tests passed.

## Options

| option | outcome |
| --- | --- |
| Pace every lane at the known capacity | Lost on paper. In two of the tests the capacity is what is not known. |
| Pace by the acknowledgements that there are, one in 250 ms | Lost on paper. It would overshoot by 300 ms, which is nearly enough to be taken for dead. |
| Acknowledge more often everywhere | Lost on paper. It adds up to a quarter to the packets of a large cluster. |
| **A window, only where heartbeats queue too, with an acknowledgement for each read only then** | Chosen. A link that is fair, or has room, is untouched. |

`network/bufferbloat` is a pure state machine. The transport runs it, and so does the simulation, with a model of the acknowledgements (`lab/sim/acks.go`).
A packet asks for the extra acknowledgements in a new field of its header. A peer whose build lacks version 16 is not bounded.

## Measured

`BenchmarkDeepBuffer` in `transport` has real sockets, 1.25 MB/s, 40 ms and a buffer of a second. One run each.

| | delivered, MB/s | a heartbeat's delay after the first 4 s, median and p99 |
| --- | --- | --- |
| without the bound | 1.25 | 1,042 and 1,045 ms |
| with it, before the shares below | 1.25 | 140 and 142 ms |

The rest is from the simulation. Whole nodes were not run behind a real deep buffer, since the lab's links have none.

| test | before | after |
| --- | --- | --- |
| a small write after an import | 7.2 s | under 0.5 |
| a write during a drain | 3.0 s | 1.7 |
| a pin behind puts of 60 KB | not in force after a minute | in force |
| values of 1.4 MB at 75% of the link: failed | 201 | 0 to 5, by the variant |

## What failed

- **Each connection learning for itself.** Every lane to every peer then filled the buffer once, and requests were sent again. A node's connections now share what they see.
- **Waiting for a heartbeat to come out of the queue.** The drain's write took 1.97 s. One that is overdue while other bytes are being acknowledged now counts.
- **Scaling alone.** It keeps the shares that it finds. Replies had filled the link, so the entries that would have ended them stayed at 4 KB in flight, and their replica 10 s behind.
  Connections now get a bonus, and those with entries or snapshots a larger one.
- **Deleting the outbox's bound.** The scripts passed without it, but `island-sale` failed 5,844, 12,408 and 17,349 requests, against 11,527, 33 and 0. That was before the bonus.
- **Letting entries bear 80 ms more queue than replies** ("bufferbloat: let copies bear a longer queue", since reverted). It was the best for `island-sale`, but the write after an import took up to 850 ms, and the large values failed 107 requests.

These are the requests that failed, of 55,000, in the first 50 s of `island-sale` behind a deep buffer, at a tenth of the rate.

| seed | 111 | 113 | 116 | 118 |
| --- | --- | --- | --- | --- |
| before any of this work on links | 19,456 | 20,829 | | |
| scaling alone | 20,147 | 8,026 | 17,215 | |
| bonuses of 6 and 14 | 8,508 | 2,347 | 5,881 | 8,587 |
| those, and 80 ms more for entries | 0 | 24 | 6,676 | 0 |
| bonuses of 6 and 36 | 579 | 6,276 | 13 | 168 |
| **14 and 36** | 7,009 | 3,617 | 8,033 | 81 |

The seeds differ more than the last four rows do, but for the one with 80 ms. We kept 14 and 36 so that a long copy leaves replies their part.

## What it costs

A connection with a limit has every read acknowledged, and takes a few round trips over a burst that is larger than any before. That lasts until a minute after the last queue.
A node that stalls for over half a second under load can bring it about too. Its cost to the benchmark was not measured.

## What is left

- The first burst still fills the buffer, and its sender can be taken for dead once. With sizes from 0.5 to 1.5 MB the test of large values failed 0 to 25 requests. It keeps its mark.
- A site's remote reads keep a queue of just under 200 ms, at which their connections get no limit, and those with entries that have one shrink. `sim.TestASiteThatReadsMoreThanADeepLinkCarriesFailsNoRequest` is marked.
  The next thing to try is a shorter aim for the windows of requests while the site has a replica catching up.
