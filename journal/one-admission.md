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

## What failed

- **A target that followed the measured round trip fed itself.** Heartbeats queue too, so the target rose with the queue: at four times the load the light client's mean was 1.2 s, and a switch took 3.6 s. The round trip now counts up to 200 ms.
  That was changed together with the next, and the leaders' 500 ms became 800.
- **One lifetime for all requests.** Twenty deletes of the same 300 groups were all let in within a second or so, and fought over their locks: 9 were served. The lifetime now grows with the logarithm of the cost.
- **Pacing a flood exposed the lanes.** Puts of 1 MiB that arrive one by one each found the Client lane empty and took it, so puts of 100 KB went to the back of Large, for 2.4 s. A large request now follows its like (`outbox/calls.go`).
