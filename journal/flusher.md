# One goroutine for the small writes to all peers

**Summary.** On the main job the transport took 2.8 of 32 cores, and Go's scheduler 2.2 more. Each iteration of a loop woke a goroutine for
every link that it had sent to. One flusher now makes those writes. That saves about a tenth of a packet's cost, and adds no wait.
The rest is the kernel's, so only fewer packets will save much more.

## What the packets are

Writes a second in the whole cluster, from 15 nodes playing Harbourline's day at 6% of its rate, before unhurried messages rode on other packets:

| lane | to other sites | within a site | mostly |
| --- | --- | --- | --- |
| Control | 4,126 | 550 | closings alone 1,756, with a heartbeat 1,673; heartbeats alone 645; load reports 491 |
| Client | 970 | 1,334 | Raft's acknowledgements 662; requests and replies within a site 1,321 |
| Log | 1,328 | | entries 811; notices alone 612 |

The transport's own acknowledgements were suspected, but a connection sends at most seven a second, except on Bulk.

## Options

| | |
| --- | --- |
| **One flusher, whose writes never block** | Chosen. It uses the client port's `socket.Backlog`. A full socket, or 32 KB in a queue, goes to the link's own goroutine. |
| **Linger with no timer until a packet waits** | Chosen. A far link used to sleep after each small write, and mostly woke to find nothing. |
| Write from the loop | Not built. It would save the last waking, but put 0.8 cores of system calls on the loops, which limit the night. |
| Fewer of TCP's own acknowledgements | Not built. They are at most 0.4 cores in the nodes and the lab's network together, and only half could go. |
| Skip the read that finds nothing | Not built. It is under 0.1 cores, by estimate. |

A direct connection to another site goes through `fec`, whose writes may wait. It gains only the lazy timer, and its goroutine still writes.
So the lab, whose sites meet through proxies, gains more than a real cluster does. A real one has cores to spare for waking.

## Measured

The two chosen changes were timed together, on four cores of a busy machine.

| | before | after |
| --- | --- | --- |
| `BenchmarkSend`, µs of CPU at both ends for a packet, at 10,000 a second | 62, 55 | 51, 50 |
| at 50,000 a second | 15.0, 13.3 | 12.4, 12.7 |
| its median delay at 50,000, in µs | 223, 197 | 248, 246 |
| 15 nodes at night, samples in senders, scheduler and monitor thread (receivers had 1,195 and 1,197) | 2,781 | 2,308 |
| the same run, µs of node CPU an operation (syncs took nearly twice the samples in the second) | 4,382 | 4,540 |
| 5 nodes, both builds at once, µs an operation: day; night | 256; 2,539 | 253; 2,480 |
| 5 nodes at night, one after the other | 1,432 | 1,506 |

So the saving shows in the part that was changed, and is lost in the noise of the whole. Writes are now made in turn, which costs the last of a burst some tens of microseconds.
