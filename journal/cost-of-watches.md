# What 100,000 watches and 100,000 leases cost

| goal | measured | verdict |
| --- | --- | --- |
| With both, Harbourline's mean rises by at most 5% | +74%, +70% and +3% at 6% of its rate; +14% at 3% | Missed in three pairs of four, on six cores. Not run at full size. |
| An event arrives within 50 ms of being resolved in its site (p99) | 26 ms among the 100,000, at 3%; 21 ms for the whole store, at 6% | Met in those runs. Probably missed in the two slow runs at 6%. |
| One watch of the whole store keeps up with the night | It does at 6% in five regions, and at 50% on one node | Not shown at the full rate. |

## What was run, and what was not

Five regions of **one** node each, the network's proxies, the load and both tools shared **six cores** of a busy host, with the data in memory. `harbourline.yaml` ran at **6% or 3% of its rate**,
on a fifth of its rows, for a fifth of its length, on a new cluster each time. At 6% the nodes alone took 2.6 cores, but everything together took 4.3 on average.
The full rate, 15 nodes and 32 cores were **not run**. There a node has a third as many watches, and the leases' 5,000 renewals a second are 5% of the requests, where here they nearly equal them.

The watches and leases were at full size. `lab/leasebench -hold 100000` gave each lease a key and a TTL of 60 s. `lab/watchbench -rows 90000 -prefixes 10000 -site-rows 20000` put half of its
watches on a quarter of the shipments, so that a write made two events on average. It checks each event's key, order, version and value, and compares every watch with the store at the end.
**No event was wrong, and in five regions none was missing.** The runs at 6% and on one node predate the [fix for watches that are catching up](bug-watches-catching-up.md).

## The mean

Runs with and without alternated, in pairs of one seed. No operation failed. Times are in ms.

| | without | with both |
| --- | --- | --- |
| 6%: the mean | 24.6, 24.2, 23.8 | 42.7, 41.3, 24.6 |
| the day's | 8.6, 9.8, 7.2 | 9.9, 8.8, 8.9 |
| the night's | 80, 78, 79 | 163, 155, 80 |
| the nodes' CPU for an operation, in µs | 465, 435, 456 | 562, 617, 514 |
| from a put's acknowledgement to its event, p99 | | 61, 79, 12 |
| 3%: the mean, and the night's; the second run was traced | 24.4, 77 | 27.9, 91 |
| etcd 3.7.4 at 6%: the mean | 242.4 | 246.9, with the watches only |
| from its acknowledgement to its event, p99 | | 1.0 |

etcd let a lease expire while the rest were still being granted, which ended the renewals, so those leases ran out about as its job began. The tool renews on one stream to each node,
and a follower probably forwards those one round trip at a time. More streams were not tried.

Both together cost the nodes 0.3 to 1.1 cores, and each node about 350 MiB. The tools took another 0.55 cores. That seems to have filled the six at night in two runs: in the first pair a local read then took 21 ms, against 1.6.
So the rise at 6% is probably mostly queueing for cores, and does not predict a larger machine. The third pair, whose second run came 16 minutes late, probably had a quieter host: its leases were granted in 31 s, against 50.
A trial with all the leases, but with no prefixes and four fifths of its watches on rows that do not exist, had a mean of 26.2, or +6%.

No one thing stands out in the profiles, so nothing was changed for this. In cores, over all five nodes: the feeds took 0.36 at night, of which the search for a key's prefixes was 0.12, and polls 0.10.
The hub and its streams took 0.13. By day the lessor and reapers took 0.17, of which their heap was 0.05. Renewals also cost what other writes do; [a design without those](etcd-leases.md#renewals) is the next to try.

The first try at that run is left out of the table. Its watches took 61 s to create, and 47 s in the second try, where the others took 9 to 12; [starting at a learner](watch.md#what-failed) is the suspect. The tool's time for renewing thus ran out
as the job began, and **all 100,000 leases expired during the night**. The mean was 110 ms, the night's 351, and the slowest request took 4.5 s. None failed, and the last key went 69 s late.

## From resolved to arrived

A build that is not kept logged, at each iteration of the loop, when a subscription's keys were first resolved past an event, and the client logged its arrival.
The difference includes the pause between polls, and any commit wait that is left. One run of each:

| | events | median | p99 | most |
| --- | --- | --- | --- | --- |
| the 100,000 watches, beside the leases, at 3% | 64,339 | 2.4 | 26 | 116 |
| one watch of the whole store, at 6% | 71,973 | 3.1 | 21 | 33 |

Users also wait for an event to be resolved. From a put's acknowledgement, the whole store's watch took 91 ms, and 502 at p99, since it waits for the slowest group. It left the mean at 24.6.

## The night, under one watch

Five nodes cannot play the full night on six cores, so one node played it alone, for 20 s. Delays are from a put's acknowledgement. One run of each:

| | the job | the watch |
| --- | --- | --- |
| half the rate: 25,000 events a second | mean 14.5 ms, none failed | kept up: median 2.7 ms, p99 204 |
| the same on etcd | mean 2.8 s, 24% failed | fell 17 s behind |
| the full rate, with no watch, for 15 s | overloaded: mean 3.4 s, one failed | |
| the full rate | overloaded: mean 5.9 s, 12% failed | gave 4,000 events a second, and fell 20 s behind |

Both watches that fell behind still lacked events when they were stopped. Why ours is so slow on an overloaded node was not found. A leg has one page of 1 MiB under way at a time, so long iterations may bound it.
`sim.TestAWatchKeepsUpWithTheWritesThatAnOverloadedNodeAccepts` is expected to fail: with values of 8 kB, its watch falls 12 s behind in 20 s. With pages of 16 MiB it keeps up, so there the page is the limit. So it does with values of 1 kB, as a simulated iteration takes only 256 requests.
