# Why five nodes collapsed at 1.5 times the rate

**The problem.** With one node in each site, Harbourline at 1.5 times its rate [failed up to 970,000 operations](full-rate.md#later-shorter-runs) at night, while the nodes seemed to use only 2.7 cores each.

**Summary.** There were two causes. The loops saturate at dusk, since a quarter to a third of their work is not forked. The load generator then locked itself up, and turned a queue into a collapse.
The second is mended. The first is not.

## How we knew

Every node's metrics were read each 2 s, on 32 cores, with 12 GB for each node. The night began at 10 s, and asks for 82,000 operations a second.

| seconds | answered a second | loops busy | cores a node | entries applied a second, on each | open at the nodes |
| --- | --- | --- | --- | --- | --- |
| 12 to 14 | 69,000 | 99% | 3.5 | 52,000 | 17,000, and 13,000 queued |
| 16 to 18 | 11,000 | 97% | 3.0 | 47,000 | 3,100 |
| 18 to 20 | **3,000** | **35%** | not kept | 8,000 | **339** |

So at the worst moment the nodes had almost nothing to do. The generator was using 6.9 of its 8 threads.

**The generator.** It has one connection to each node, which allows 8,192 streams. At 16,000 requests a second those are all in use once an answer takes half a second.
Further callers waited on a condition, and all were woken every 50 ms to check their deadlines. Tens of thousands then queued for the lock that the reader needs for each frame, so it freed no streams.
Calls now wait in a list, and whoever frees a stream sends the next (`lab/bench/unary`).

**The loops.** In a profile of five saturated nodes on five cores, the forked steps were 34% of the nodes' CPU and the rest of the iterations 17%. So eight threads can at most triple a loop.
No part of that rest is large:

| not forked | % of the nodes' CPU |
| --- | --- |
| draining outputs at the joins | 2.8 |
| ticks | 2.3 |
| replicas that stop for the loop, mostly at splits | 2.2 |
| finding each request's replica | 1.7 |
| starting requests that have waited for admission | 1.2 |
| publishing permits | 1.1 |
| encoding the log | 0.8 |

The last three could each run beside something else. The ticks and the admission grow with the backlog, so a node that is behind has less capacity.

## After the generator was mended

| build | length | night's mean, ms | failed | withheld by the host, s |
| --- | --- | --- | --- | --- |
| 9bb7da7e7, with 6 GB a node | a quarter | collapsed | 764,115 | at most 11 |
| with this, [sized memory](memory-size.md), a wider window in the lab, and the new admission control | a fifth | 1,246 | 171 | 48 |

Each is one run. The second recovers in the morning, but it does not hold the rate.

A third run shared its 32 cores with 7 of other work, and its night began from 20 groups. It answered a steady 43,000 to 48,000 a second, after a dip to 21,000, and had failed 278,000 by 26 s into the night.
Its loops were always in an iteration, but on a core for only two thirds of the time: they waited for joins, or for the kernel. A quarter of their work was not forked. Groups tripled by splitting meanwhile, while switches all but stopped.

## Wrong guesses

- **That the nodes had cores to spare.** 2.7 was the mean of the whole run, the collapse included.
- **The collector, near its limit.** The run above had 12 GB for each node, and collected every 2 or 3 s.
- **Pebble's stalls, or the disk.** There were no stalls, and the log was being synced for a fifth of the time.
- **Windows, or one goroutine for a connection.** No queue to a peer held more than 0.8 MB. The lab's window had allowed only 100 MB/s to the farthest site, where one leader of every group would send 80. We made it four times that before this run, which collapsed all the same.
