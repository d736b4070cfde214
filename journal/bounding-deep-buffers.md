# Keeping out of a deep buffer

**Summary. This design lost.** It is commit e47ef87d, which has been reverted. Four marked tests have one cause: a router's buffer takes a second of bytes at once, and heartbeats wait behind them.
We had the transport keep only as much in flight as its acknowledgements showed the path to deliver in a round trip and 100 ms, and three of those tests passed.
But [a route that got longer held every connection to 30 kB/s](bug-longer-route-throttles.md), which is worse, and no repair kept the gain. The tests have their marks again.
Down to [Why it lost](#why-it-lost), this entry describes that commit.

## The problem

[The outbox's bound](bug-deep-queue.md) works in whole messages, and only once the site's capacity is known. So it did nothing for a value that takes a second to cross, or for a link whose limit was learned late or laid to the wrong site.
To see what was to be had, we gave the simulated buffer 100 ms in place of a second. All four tests passed.

## Options

| option | outcome |
| --- | --- |
| Pace every lane at the known capacity | Lost on paper. In two of the tests the capacity is what is not known. |
| Pace by the acknowledgements that there are, one in 250 ms | Lost on paper. It would overshoot by 300 ms, which is nearly enough to be taken for dead. |
| Acknowledge more often everywhere | Lost on paper. It adds up to a quarter to the packets of a large cluster. |
| **A window, only where heartbeats queue too, with an acknowledgement for each read only then** | Built. We wrongly thought that a link with room would be untouched. |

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

## Why it lost

One connection cannot tell a longer route from a queue that it shares with others: neither shortens when it alone holds back.
We tried three repairs on the package's model of a link. A limited connection's path became ten times as wide, and gained a delay. These are the shares of the path that it used 10 to 15 s later.

| | 120 ms more each way | 250 | 600 | jitter of up to 400 ms | the queue that ten flows keep on a full link |
| --- | --- | --- | --- | --- | --- |
| e47ef87d | 2.5% | 0.1% | 0.1% | 0.2% | under 200 ms |
| discount a queue that outlasts 2 s of holding back | over 80% | 29% | 1% | 0.2% | 299 ms |
| end the limit then | over 80% | 31% | 0.2% | 0.2% | 1.1 s |
| all halve their limits at once, and end them for a minute if the delay stays (a25707ef) | over 80% | over 80% | over 80% | over 80% | under 200 ms |

The last mends the throttling, but all four tests failed again: the write after an import took 2.6 s, the drain's took 2.9 s, the pin was not in force, and the large values failed 148 requests.
We did not trace why. Probably the connections that had no limit kept the queue up during the probes. It would also need the nodes' clocks to agree.

## What is left

- The four tests are marked, as they were before.
- `sim.TestASiteThatReadsMoreThanADeepLinkCarriesFailsNoRequest` is marked too, and fails 20,820 requests. It failed with the bound as well, since a site's remote reads kept a queue of just under 200 ms, at which their connections got no limit.
- Another attempt needs evidence of a full link other than delay, and must pass `transport.TestALongerRouteDoesNotThrottleAConnection`. The simulation told the bound the true queue, so it could not have shown this bug.
