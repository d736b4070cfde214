# Ending very large leases, and very many at once

A model reading the code wrote a script: three sites 20 to 150 ms apart, one lease of 200,000 keys that expires, twenty short leases and nine renewed ones. With no fault, renewed leases ended in five of six runs, and others were up to 14 s late.
The README also said that the last of 50,000 leases had ended 14 s late.

All figures are from three real nodes that shared four cores, at times with other tests. Each is one run, unless it says otherwise.

## The trace

The guess was that 20,000 deletions at a time were simply too many. That was wrong. A log of the reapers' transactions showed each taking 0.5 s, until two nodes sent the same one. Every node's event loop then stood still for 3 to 5 s, in turn, as each became leader.

The profile had 32% to 66% of all CPU in one line. `keys.Index` yields a prepare once for each key that it shares with a write, and the leader went through all of that prepare's keys each time. That is 400 million steps for 20,000 keys.
Any two large transactions of clients could do the same. `Index.Distinct` now yields each once, for the callers that go through its keys.

| | other leases, at most late | another client's slowest put | renewed leases lost | the large lease, from its TTL to its last key |
| --- | --- | --- | --- | --- |
| before | 8.9 s, and 8 of 20 failed | 4.7 s | 4 of 9 | 28 s |
| `Distinct` alone | 1.5 s | 298 ms | none | 10 s |
| with pieces, and one reaper at a time | 1.0 s | 126 ms | none | 13 s |

These are from before renewals became reads. With that too, the script's latest lease was 0.8 to 1.1 s late in five runs, and none was lost.

## A large lease goes in pieces

Up to 20,000 keys still go at one revision, as is promised. A lease that is found to have more goes in pieces of 4,000 (`ttl/finish.go`, `spec/pieces.pml`).

| to have one finisher at a time | |
| --- | --- |
| A row that names the finisher, with a term | It needs a timer, and clearing up. Not built. |
| Have later reapers wait longer | No wait is long enough for every lease, and a dead finisher would cost all of it. Not built. |
| **Each piece compares the header, and rewrites it** | The loser of a race changes nothing. Every reaper already follows the header, so each piece restarts their wait. A client that must wait for the end polls the header, and takes over after a second without a piece. |

A piece also deletes the index rows that led to it, so a successor starts where the last finisher stopped. No pause was needed between pieces: the reads and the commit of each leave the loop free.

## A crowd goes apart

More than eight leases of one TTL that come due within 0.1 s are a crowd. They go in batches of 512, by four workers of their own, and every other lease has a worker to itself (`ttl/workers.go`).
A node's heavy transactions name at most 8,000 keys at once (`ttl/pace.go`). A worker finishes what it has sealed, without waiting to see that in its feed.

| to keep other leases from waiting | |
| --- | --- |
| Newest first | The first of a crowd would wait for all the rest. Not built. |
| Shortest TTL first | A long lease would wait behind a crowd of short ones. Not built. |
| **A crowd has its own queue** | A lease with the crowd's TTL that lapses amid it counts as one of it. |

`lab/leasebench` abandoned 50,000 leases of 30 s, each with a key, over 10 s. Its figure includes the margin for clocks, now 1.6 s, and up to a second between its counts.

| | the last key, after its TTL | a lease of 3 s beside them, at most late | another client's slowest put |
| --- | --- | --- | --- |
| before | 18 s | 14.7 s | 637 ms |
| after | 4 s | 1.8 s | 475 ms |
| after, with renewals as reads | 3 s | 1.2 s | 290 ms |

## Which reaper acts

Each site has a reaper for every lease, and each used to join in a second after the last, whatever that one was doing. So a backlog had every lease ended three times, and a dead site cost two seconds.
There is now one rule (`ttl/precedence.go`). A reaper leaves a second to each that is ahead of it and not known to be down. It counts from the last sign of their work: a change to the lease, or the end of one that was due earlier.
A reaper that is merely ending later leases does not count, or one that had missed a lease could keep it alive for ever.

## What it costs

- A node asks about one node of each other site, which keeps up heartbeats with it.
- The lease of 200,000 keys itself took 3 s longer than with `Distinct` alone.
- A lease of 20,000 keys is still one transaction. Other requests waited 0.1 to 0.3 s for each of those.
- If a batch fails, as when one key's group is down, its leases are tried singly. A sound lease of that crowd is then a second or two later.

## A reaper took another's progress for a stop

`TestNoReaperRepeatsTheWorkOfOneThatIsBehind` failed once in CI, with 17,075 operations for 16,384. Its time is virtual, so only the order of goroutines within an instant could differ: whether a feed saw a write at once, or 200 ms later.
The fault was the store's. A reaper waits while it sees leases end that came due no later than its own. But a lease's end counted from its seal, and so passed for a later lease's if it came over half a second after that.
The other reapers then repeated the first one's seals, which wasted work and did no other harm. A lease now counts from when it first came due. The test has a second, slower round trip, with which the old code failed five times of five.
