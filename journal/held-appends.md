# Holding appends, and why the loop has no beat

**Summary.** We hoped to take a third off the nodes' CPU by doing more for each wake-up. Two things were kept, and both gain only by day. Appends for a replica that no write is waiting for share packets, which saves 23% of the packets
between nodes and 0 to 5% of the CPU. Go's monitor thread sleeps longer, which saves 9%. A beat halved the iterations and saved next to nothing. **The aim of 130 µs an operation is not met by any of this.**

## The count

Harbourline at its full rate, on 15 nodes and 32 cores, before [resolves rode in other entries](carried-resolves.md). Thousands a second, for all the nodes.

| | day | night |
| --- | --- | --- |
| operations | 100 | 54 |
| cores | 17.5, of which 8.4 in the kernel | 21, of which 4.8 |
| of those, in iterations | 3.8 | 10, with waits for a core |
| switches between threads | 152 | 86 to 101 |
| iterations | 44 | 29 to 34 |
| writes to peers' sockets | 36 | 62 |
| all calls that write; that read | about 165; 230 | 99; 184 |
| syncs | 5.5 | 0.2 to 2, since the disk was full |
| requests, and as many replies | 4.9 | 119 |
| appends; acknowledgements | 13; 13 | 25; 40 |

A bare prototype, with one log and no beat, took 86 µs for a night's operation, and 30 on a beat of 1 ms. Ours takes about 390.
By day, some 110,000 of the writes are gets and their answers, which pass no loop. So the loop and its packets are about a third of the day's CPU, and that bounds what they can save.

## Holding appends

Under `rowaa` a write waits for the farthest reader. One that is 130 ms nearer was still sent each entry at once, and woke, synced and answered for each.
Now a follower's appends may wait for half of the difference between its round trip and the one that decides, up to 25 ms (`flow/slack.go`). They then leave with the next closings.

Nothing waits on a quiet link, within a site or on a thin link, nor under `quorum` or pledges, nor while a voter is in doubt. Nor does an entry that another site waits for, since that site counts the acknowledgements itself.
At night nearly every packet has such an entry.

Settings took turns every 2 s within one run, by day. Pairs are without and with.

| | cores | iterations, thousands a second | writes to peers | syncs | mean, ms |
| --- | --- | --- | --- | --- | --- |
| 15 nodes, the full rate | 17.52, 17.49 | 43.7, 38.5 | 36.3, 28.1 | 5.5, 5.1 | 7.3, 7.4 |
| 5 nodes on five cores, a quarter of it | 2.80, 2.69 | 9.4, 8.1 | 6.4, 4.6 | 1.6, 1.5 | 7.0, 6.7 |
| the same, as it is now | 2.67, 2.60 | 9.9, 8.7 | 6.6, 4.9 | 1.7, 1.6 | 6.4, 6.4 |
| 15 nodes, the full rate, as it is now | 17.18, 16.40 | 47.4, 41.3 | 36.8, 28.5 | 6.2, 5.4 | 6.7, 6.7 |

In the first two rows, closings could also leave a quarter of their interval early to share any packet. That moved closings to the Log lane of a thin link before it was known to be thin,
and `TestALeaderLeavesAnUplinkOfUnderOneMegabit` failed. They now join only appends that are held.

**What it costs.** A near reader hears up to 25 ms later that a write is stable, where it was 8. Only reads of that key, and watches, wait for that. If the nearest voter stalls, a write waits up to 25 ms more for the next, until the stall is noticed.

## The monitor thread

By day it made a quarter of the nodes' switches between threads: each sync rouses it, and it then looks every 20 µs. Package `threads` gives that one thread 1 ms of timer slack.

| settings in turn; without, with | cores | switches, thousands a second | mean, ms |
| --- | --- | --- | --- |
| 15 nodes, the full day | 16.40, 14.91 | 184, 159 | 6.7, 6.6 |
| 5 nodes, a quarter of it | 2.74, 2.54 | 35, 30 | 6.8, 6.5 |
| 15 nodes, the full night | 22.79, 22.69 | 72, 72 | too noisy |

We had put the gain at 2%, from its share of a profile, and nearly left it out. It needs `CAP_SYS_NICE`, and without that a node is as it was. Setting the slack before the program starts needs none, but every thread would inherit it, and
the scheduler's own sleeps of 3 µs would take as long. A thread that waits for the disk now keeps its processor for a millisecond or two, so a node with under four does without.

## What else was tried

Each took turns with the others in one run. Differences under about 3% of the CPU, or 1 ms of a night, are noise. The small night is 5 nodes on five cores at 0.12 of the rate, and was run twice.

| change | CPU | latency | kept |
| --- | --- | --- | --- |
| a beat of 0.5 ms, which halves the iterations | small night +2%, −2%; full day −8%, +2%; full night 0%, −1%, −5% | small night +1 to +3 ms | no |
| a beat of 1 ms | small night +5%; small day 0%; full night −1%, −5% | small night +6 ms | no |
| no helpers | small night +1%; full night −3%, −3% | the same | no |
| the loop's own goroutine writes the packets | small night −4%, +5% | −2, +1 ms | no |
| no spacing of syncs | −2%, +4% | −1, +1 ms | no |
| gathering for 2 ms, not 4; no lingering | +4%; +4% | +1 ms each | no |
| syncs and riders wait for 16 ms, not 8 | full day +2% | the same | no |
| two threads for a node, not four | full day −6% | the same median, and worse seconds | no |
| lingering for 0.7 ms within a site | full night 0% | | no |
| the whole heap in huge pages | user time −5 to −8% | | no |

**We expected the beat to pay,** as it does in the prototype. But a loop that made half as many iterations was busy for just as long. Its time goes on each message's first touch of a group, and a beat of a millisecond brings few messages for one group together.
The one good figure, for the full day, did not recur. No full night of ours was calm: three were limited by their disk, and one by the cores, so they say nothing of latency.

**Helpers already wake only when work queues:** a step gets one for each 48 pieces of work. That was 5,000 of the night's 90,000 switches, and none by day.

**Huge pages.** On this machine `hugepages` gives up after 10 to 40 MB, since the host takes 7 to 10 ms to supply each. Collapsing a running node's 1.2 GB took up to 7 s of CPU, and stalled it for up to 30 ms at a time.

## What is left

Each packet still wakes its reader, which reads twice. A loop that polled its peers' sockets itself would save that, perhaps a core in fifteen, but TLS and `fec` both expect a goroutine for each connection.
Half of the night's requests and replies, and two thirds of the day's gets, only cross a site, from the node that the client called to the one with the replica.
