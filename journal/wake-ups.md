# The day's fixed costs

**The problem.** An operation costs the nodes 197 µs of CPU, and the aim is 110. At 0.3 of the rate it costs 512, so most of that is not work.

**Summary.** We tried fewer hand-overs between goroutines, fewer threads, cores of a node's own, shorter time slices and longer batches. **None moved the whole job's CPU by more than 4%.**
What is saved is spent on more and smaller iterations, packets and syncs. Only the first was kept.

## The count, and the floor

Harbourline's day on 15 nodes and 32 cores: 96,000 reads and 3,600 writes a second. The machine also ran a little other work, and the nodes used 17 cores.

| | a second |
| --- | --- |
| iterations, of 180 µs each | 32,000 |
| entries applied | 18,000 |
| syncs | 4,300 |
| calls that read | 120,000 to 210,000 |
| calls that write | 80,000 to 150,000 |
| switches between threads | 100,000 to 145,000 |

| | cores |
| --- | --- |
| iterations | about 5 |
| the client port and gets off the loop, with their sockets | 3.5 |
| Go's scheduler and its monitor thread | 2.1 |
| the log's system calls | 1.0 |
| the rest, mostly reading, decoding and writing packets | about 5 |

So a get costs about 40 µs, and **a write about 3 ms**, where at night it costs under 0.5. Each of the day's writes travels alone. It makes nine iterations and a dozen packets, each on a cold core,
and their profile is flat.

A get that arrives alone has a floor of 14 to 30 µs, and two thirds cross two nodes. A write that travels alone needs a dozen packets of 35 to 80 µs with their waking, over one sync of 150, and 80 µs of work.
That puts the day's floor at 5 to 9 cores. Getting near it needs fewer messages for each write, and not cheaper ones.

## Options

| option | result | kept |
| --- | --- | --- |
| **Whoever brings an input runs the iteration,** and then writes its packets and answers | See below. | yes |
| [A cache that holds the rows](memory-size.md) | It freed two cores by day. | yes |
| Each node held to three cores of the lab | A get's median by day 0.96 ms against 1.38, and 193 µs against 199. But the night took 131 ms against 109, since a leader could borrow no core. | branch `node-cores` |
| Leaders gather for an eighth of a write's latency, up to 16 ms | A median of 0.86 ms and 192 µs, on the calmest host. The day's puts took 10 ms more, and the night 123 ms. | branch `long-gathering` |
| Two threads for a node, not four | 17.2 and 16.1 cores by day, against 16.9 to 17.8, and a third less waiting for a core. Two [could not hold the night](cpu.md#threads-again). | no |
| One thread | 12.5 cores, in one sample, but the day's mean was 15.4 ms against 10.7. It batches by making everything queue. | no |
| The kernel's time slice at 0.3 ms | No gain that could be told from the noise. | no |
| No lingering on far links | Likewise, by day. It was not tried at night. | no |
| Syncs that do not wake Go's monitor thread | Not built. That thread takes 8% of a lightly loaded node but 2% of a busy one, and a raw call that stalled would stop the collector, and so the node. | no |

The two branches had one run each of the whole job, at a fifth of its length, on a machine that ran nothing else. Its host withheld 10 and 2 s from them, and 26 s from the run that they are set beside.
A run with 5 s withheld, and without the first option, had a median of 1.11 ms and 196 µs. The other settings took turns of 2 s in one run.

## Running an iteration where its input arrives

A packet used to wake its reader, then the loop, then the flusher or an answerer, and Go woke a thread for each. Now, while iterations average under 300 µs, the reader takes the loop's turn if that is free.
So do the log's writer and the workers. Clients' connections never do, since their gets would wait. A goroutine lends only one iteration, and a busy loop runs as before.

It was switched off and on in turn, by day, within one run:

| | without | with |
| --- | --- | --- |
| 5 nodes on 5 shared cores, 0.15 of the rate: cores, median of five | 2.77 | 2.80 |
| at 0.1 of the rate: cores | 2.8, 2.8, 2.8 | 2.7, 2.7, 2.7 |
| there, thousands of switches a second | 31, 29, 26 | 28, 26, 26 |
| there, the mean in ms | 8.3, 8.6, 8.4 | 7.5, 8.2, 7.9 |
| 15 nodes at the full rate, on 32 shared cores: cores | 17.6, 15.3, 16.1, 16.1, 14.8, 17.5 | 16.2, 14.5, 15.3, 15.1, 15.8, 17.5 |
| there, thousands of switches a second | 112, 95, 97, 102, 102, 111 | 105, 85, 91, 90, 92, 103 |

So it saves 8% of the switches, and about 3% of the CPU, which is within the noise of a whole run. The fifteen nodes were working off a backlog for all but the last pair, so their latencies say nothing.

**We expected most of the scheduler's share to go, and it stayed.** Go also wakes a thread whenever one poll finds several sockets ready, and each sync still needs one.

It costs a connection's next packet the wait for one iteration, which it would mostly have had anyway. An iteration that is stuck on the disk holds back the packets and answers that it has made.
A run of `chaos` with 7 faults kept every promise.
