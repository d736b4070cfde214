# One admission scheme

**Summary.** Each request has a cost, and waits at the node that its client called, in a fair queue, until the cost fits in a window.
The window is what has finished in the last target latency. This replaces three queues for wide requests, the throttle and two semaphores,
and leaders no longer shed the parts of transactions.

## The problem

With 1,000 groups, batches of 128 keys ran at 18 a second with 60 in flight, and at 0.1 to 2 with 120 (376ec710, 15 nodes on 8 cores). Other clients waited 8 to 20 s.
At four times the load that it could carry, switches held keys for 3.3 to 6.8 s. There were three causes.

- **No limit followed the cluster's capacity.** Each coordinator ran 2,048 parts of wide requests, as many of broad ones, and 24,000 narrow ones, however busy the leaders were.
- **Leaders shed late prepares one by one.** One refusal aborted a batch that 127 other groups had logged, and cost each a further entry.
- **The excess was refused late,** after it had crossed the WAN. The [throttle](overload.md) then had to guess whom to blame, and which of 23 reasons counted.

## The design

- **Cost** is 1 for each group, each 8 keys and each 8 KiB. Bytes alone would miss a `DeleteRange` of 20 bytes over 300 groups.
- **A line** for each connection, split into reads and writes and by each factor of four in cost, since one program often has one connection for everything. Lines get equal cost.
- **The window** is goodput times the target, which is 250 ms and the longest round trip. By Little's law that holds the mean latency at the target, with no constant for the cluster's capacity or size.
- **Headroom** of 2,048 on top carries bursts and stalls. It halves every 250 ms while requests are slower than the target and some node's heartbeat says that it is strained. A slow link or a dead group alone does not close it.
- **A slow request stops counting,** so that a group which is down does not fill the window. Under strain it counts for twice the target, so a window whose requests all expire still lets in only half of what finishes.
- **Resolves, questions to a transaction's home and the cluster's own records** pass no queue. A transaction keeps its place in the window until it is resolved.

A leader still refuses a request for one group that is 800 ms late, after a second of saturation: one hot node among many hardly moves an origin's mean.
Hard bounds on memory, and a full link or disk, can still refuse a prepare, and so do nodes of version 10. So `withdraw` stays.

## In the simulation

`sim/overload_test.go`: five nodes, 1,000 groups, and work that costs 25 times as much. Times are the longest put, of which about 0.2 s is distance.

| | before: a second | light client | in a switch | now: a second | light client | in a switch |
| --- | --- | --- | --- | --- | --- | --- |
| 10 batches of 128 in flight | 9.5 | 0.9 s | 1.7 s | 9.1 | 0.7 s | 1.1 s |
| 20 | 9.4 | 2.9 | 2.3 | 9.2 | 0.7 | 0.8 |
| 160 | 4.1 | 2.5 | 8.2 | 9.6 | 0.6 | 0.9 |
| 1,000 small writes offered | 987 | 0.3 | 0.5 | 979 | 0.2 | 0.5 |
| 2,000 | 980 | 2.3 | 2.2 | 968 | 0.8 | 1.0 |
| 4,000 | 145 | 8.8 | 8.2 | 869 | 0.8 | 1.0 |
| 500, from 8 s later | 97 | 9.0 | none ended | 503 | 0.2 | 0.3 |

The figures for now are of the first version. With the fix for a rising load below, goodput at 4,000 was 842, against a peak of 1,007. Refusing the excess takes about a tenth of the simulated nodes' time.

## On real processes

One run each. Batches of 128 keys over 1,000 groups, on five nodes that shared four cores of a busy machine, for 15 s each:

| in flight | 5bc627cc4: a second | another client's slowest put | now: a second | slowest put | two old nodes and three new | slowest put |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 20.4 | 1.4 s | 14.8 | 0.9 s | | |
| 40 | 8.7 | 9.9 | 14.1 | 0.9 | 17.4 | 1.2 s |
| 320 | 0 | 17.0 | 12.3 | 0.9 | 15.6 | 7.5 |

With the last fix below, a second run gave 12.2, 14.7 and 13.1 a second, and at most 0.8 s.

`workloads/overload-steps.yaml` on the same cores (`--groups 1000 --rate-scale 0.8 --time-scale 0.7`), where even its calm was too much:

| | served of 4,000 a second | of 8,000 | of 16,000 | longest delay by a switch | failed afterwards, of 49,022 |
| --- | --- | --- | --- | --- | --- |
| 5bc627cc4 | 2,040 | 2,330 | 2,870 | 7.2 s | 19,834 |
| now | 2,770 | 3,340 | 4,210 | 1.7 s | 1,375 |

On 32 cores and 15 nodes, the commit before against the first version, one run each. The processors waited 10 to 76 s for their host, most in the last row.

| | before | now |
| --- | --- | --- |
| `saturate` at its full rate, 0.3 of its length | mean 40.3 ms, slowest 1.3 s, none failed; loaded in 19 s | 38.6 ms, 0.6 s, none failed; loaded in 29 s |
| `harbourline` at its full rate, with Rotterdam killed at night | the run was cut off at 170 s | none failed elsewhere; slowest 2.07 s after the kill, and 2.5 s before it |
| `harbourline` at half rate, with 3,000 groups | night 216 ms, slowest 3.3 s | 150 ms, 1.6 s, none refused |

## What failed

- **A target that followed the measured round trip fed itself.** Heartbeats queue too, so the target rose with the queue: at four times the load the light client's mean was 1.2 s, and a switch took 3.6 s. The round trip now counts up to 200 ms.
  That was changed together with the next, and the leaders' 500 ms became 800.
- **One lifetime for all requests.** Twenty deletes of the same 300 groups were all let in within a second or so, and fought over their locks: 9 were served. The lifetime now grows with the logarithm of the cost.
- **Pacing a flood exposed the lanes.** Puts of 1 MiB that arrive one by one each found the Client lane empty and took it, so puts of 100 KB went to the back of Large, for 2.4 s. A large request now follows its like (`outbox/calls.go`).
- **A rising load looked like a slow one.** Goodput lags by a second, so at dusk more was running than had been earned, and the headroom closed although requests were on time. That may be the 2.5 s above; the run was not repeated.
  The running requests must now be old as well (`TestARisingLoadThatIsServedInTimeNeverWaits`).
- **A wait of only 1 s in any standing line** refused a client with four batches in flight at each node. It now applies to lines of over 128.

A second model then found four more. The figures before were taken with less processor time than those after.

- **Renewals had one connection's share.** A flood on 500 connections ended all of 2,000 leases on a real node, and now none: they pass no queue (`sim.TestAFloodOnManyConnectionsHoldsUpNoRenewals`).
- **All clients' other calls for leases shared their lines.** A grant waited 2.9 s behind another client's flood of them, and now 0.3 s.
- **A get costs 1, however large its value.** 2,000 gets of an uncached 400 KB filled the queue for the disk, where another client's was refused. Connections now take turns there too.
  `TestSlowReadersHoldUpNoOtherClientsGet` gives 0.19 and 0.27 s, alternating with 0.32 and 0.52 for 5bc627cc4.
- **A group that was down closed the headroom,** if any node was busy. With half of a client's puts for it, 3,343 of the other 5,001 were refused, and now none (`sim.TestAGroupThatIsDownIsNoSignOfOverload`).

## What it costs, and what is left

- **Peak throughput, on starved nodes.** A short queue makes small batches of messages: see the first row of real processes.
- **The code is 12% shorter, where we had hoped for 1,500 lines:** 2,478 lines became 2,172, over `admission`, `serve/admit.go`, `txn`'s queues, `tickets.go` and `memory.go`, the throttle, `server/memory` and `readpool/scans.go`.
- **Memory still has separate limits** for open requests, small answers and large ones. With one, open requests could leave no room for the answers that would end them. `readpool` keeps short and long scans apart,
  and leaders still pace comparisons and copies, since none of those costs is known at the origin.
- **Slow readers are no better.** A new connection still cannot be told from one of them. Reserving memory before every write that may return a value would make each compare-and-swap wait behind them, so that was not built.
- **While two of a group's replicas are down, its requests never close the headroom,** even if it has a majority. So with two sites down, only the headroom's size holds back an overload.
- **The window is one for each node, and not for each destination.** A client that mostly asks one overloaded node is slowed for other keys too.
