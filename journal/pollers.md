# Two threads that poll

**Summary.** Go woke two threads for each packet, and so moved a node's work to a cold core each time. Now one thread reads all the peers' connections and runs the loop's short iterations, and another reads
clients and neighbours. Each connection's reader is a coroutine, so TLS and HTTP/2 are unchanged. With [huge pages for the code](huge-program.md), that saves about a tenth of the foreground's CPU by day, and 5% at night, in noisy runs.
The switches between threads fall by a fifth, and the reads by a third or more. **No gain in latency has been shown, and the aim of 130 µs an operation is not met.**

## The ledger

5ead2c58 at Harbourline's full rate, with 15 nodes on 32 quiet cores and the data in memory. Times are from 4 s of `perf` with the kernel, in µs for each operation and all the nodes.

| | day | night |
| --- | --- | --- |
| the loop's iterations | 25 | 131 |
| storage's background work, with moves and checks | 16 | 57 |
| Go's scheduler and monitor, with their system calls | 17 | 34 |
| writing to sockets, in the kernel | 14 | 21 |
| reading from them | 5 | 10 |
| decoding packets | 3 | 19 |
| writing the log | 2 | 11 |
| the rest, mostly the client port and gets off the loop | 27 | 51 |
| **all** | **109** | **334** |
| of that: allocating; copying; the collector's marking | 4; 3; 0 | 19; 7; 1 |
| iterations | 0.5 | 1.5 |
| switches between threads | 1.8 | 3.6 |
| calls that write; that read | 1.9; 3.0 | 3.2; 6.8 |
| allocations | 16 | 100 |

The counts are means of three runs with a fifth of the rows. [Where the time goes](where-the-time-goes.md) has the milliseconds. With the data in memory the settled night took 79.4 ms, against 77.7 simulated.

The scheduler was the largest cost that does no work. One thread sleeps in Go's poll. When a packet comes, it runs the reader and wakes a second thread, which looks for work, finds none, and takes over the poll.
The next packet wakes that one. Each reader also read until it was refused, which doubled the reads.

## The design

`socket.Poller` takes a socket out of Go's poll and into its own. Its thread switches to the reader with `iter.Pull`, which involves no scheduler, and a read that would wait switches back.
After a short read the reader waits for the next event without asking the kernel. One iteration follows all the readers that a poll has found, and the links' and the loop's timers run on the same thread.

One thread must not become a limit, so three rules give the work back to goroutines:

- Readers that have waited 150 µs for the others of their poll each get one.
- So does a reader whose last turn took that long, or that keeps finding more to read.
- A job that blocks for 10 to 20 ms keeps its thread, and the poller takes another.

A connection that takes to UDP has a goroutine from then on. A process with under four processors has no pollers.

## Options

Short runs at the full rate with a fifth of the rows. They come from several batches, between which other changes landed, so they show only the size of the gain. Background work varied from 2 to 4.7 cores at night, so these are the cores of the rest, by `perf`.

| | day | night |
| --- | --- | --- |
| no poller | 9.2, 9.9, 9.2 | 15.1, 16.5, 15.7 |
| a prototype with one thread for everything | 8.1 | 14.2 |
| a prototype with two threads | 8.1 | 13.8 |
| two that give up their processors to sleep, with huge pages | 8.2, 9.2, 8.0 | 14.6, 15.5, 15.5 |
| **two that keep them, with huge pages** | **8.8, 8.0** | **14.8, 15.1** |

One thread saves no more, and a get would wait behind iterations: its median was 0.33 ms, against 0.29 with two and 0.31 with none. The first run without a poller had all the rows.

## A sleeping poller keeps its processor

Go leaves a thread its processor during a system call, until its monitor thread takes that away. So two pollers would leave a node two of its four. Our first version (3ae04615) called the runtime's `entersyscallblock`, which gives the processor up at once.

**That was a mistake, which the benchmark hid.** With every processor idle the monitor sleeps, and the end of each poll then woke it. The benchmark's nodes may [calm that thread](held-appends.md#the-monitor-thread), and most nodes may not.
Ten nodes on eight shared cores played a tenth of the day, with no calming. Builds took turns:

| | cores | switches, thousands a second |
| --- | --- | --- |
| three processors each, no poller | 1.99, 1.80, 1.86 | 48, 49, 48 |
| the first version | 2.25, 2.08, 2.03 | 97, 97, 97 |
| four processors each, no poller | 1.96, 2.03, 2.03 | 48, 50, 47 |
| **as it is now** | **1.79, 1.98** | **42, 40** |

The third run of the last row was cut off. Now a poller sleeps in an ordinary call, and the node raises `GOMAXPROCS` by two. Helpers are still counted from the old number.
A poller yields every 4 ms, or the monitor would take it for a goroutine that has run too long. Under a container's quota the two further threads may bring throttling a little sooner, and Go no longer follows a change of that quota. Neither was tested.

One saturated node on four shared cores (`lab/peak`) is as fast as it was. In two runs each, in turn, it took 56,300 and 53,800 puts a second without pollers, and 54,600 and 54,800 with them.
Gets were 389,000 and 368,000, against 382,000 and 370,000, and each took 4.5 µs where it took 5.2.

## What did not pay

These took turns of 2 s within one night at the full rate, with values of 300 bytes in memory. Each is the median of ten turns. Turns of one setting differ by about a core and 0.5 ms.

| | cores | mean, ms | calls that write, thousands a second |
| --- | --- | --- | --- |
| as it is | 15.8 | 79.1 | 189 |
| leaders gather for 2 ms, not 4 | 16.9 | 78.9 | 226 |
| links do not linger | 17.0 | 78.9 | 211 |
| timers to the microsecond | 16.8 | 79.2 | 189 |
| TCP is asked to delay its acknowledgements | 16.8 | 79.3 | 187 |
| no helpers, and the poller runs iterations of up to 2 ms | 15.8 | 79.5 | 185 |

We had put gathering and lingering at 2 ms of the night by arithmetic. Halving the one or dropping the other gains 0.2, which is 0.05 ms of the whole day.

- **Keeping each group on the same place in every site** (`reach = 0`) should have cut the pairs of nodes that talk. In two runs it saved a tenth of the night's writes, and no CPU: 14.4 and 15.0 cores against 14.6.
- **A shorter path for numbers of one byte** in the codec moved `BenchmarkPacket` by less than its noise.
- **A get's reply is now encoded without reflection,** which was kept. That takes 0.18 µs where it took 0.35, and package `proto` fell from 2.1% of the day's profile to 0.9%, less the new code's share.

## What is left

The iterations are two fifths of the night, and flat: no function of ours has 1.5%. A follower spends 10 µs on an entry, mostly in first reads of memory. A batch of four keys in four groups is still four prepares.
Each sync still wakes the log's writer through the scheduler. No message was removed: the count that would matter is the day's, where each write travels alone.
