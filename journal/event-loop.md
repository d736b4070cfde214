# The loop around the host

**Summary.** A node's whole protocol is one state machine, so one goroutine runs it, and everything else reaches it
through bounded queues. This entry settles when that loop reads the clock, who waits when a queue is full, and two
settings. Log syncs could be spaced never, always or only under load; the three differed by no more than noise, and we
kept the last for the sake of faster disks. For Go's garbage collector, `GOGC=400` took 2.6 times the memory of 100 and
saved no CPU, so the default is 150.

The host is one state machine, so one goroutine takes its turns, and everything else is queues.

**Count, then read the clock.** A lease is judged at the turn's instant, which must be later than the arrival of every
read that it covers. A turn notes each inbox's length, reads [the monotonic clock](bug-slewed-clock.md), and takes exactly that many items. Go's
own monotonic clock stops while a machine is suspended, which would stretch a lease.

**Who waits at a bound.** A full inbox of packets stops its lane's connections being read, and each lane has its own, so
snapshots cannot hold up heartbeats. A full inbox of requests refuses at once, without the loop's help. A turn takes all
the packets but only 256 requests, and starts only so much [new work](overload.md).

The figures below are from one node with `GOMAXPROCS=4`, through gRPC on loopback, with fresh 200-byte values on 100,000
unevenly chosen keys; the load generator counted errors (none) but did not check values. The machine was busy throughout
(load 6 to 46 on 32 cores), and it shows.

## Spacing syncs

A sync costs about the same CPU whatever it holds, so under load they start at least 1 ms apart. The node counts as
loaded after four batches in a row that were already waiting when the one before finished, which one client's
writes, one after another, do not produce.

| spacing | one client, median put (two runs) | 20,000 puts/s: syncs/s | CPU for each put |
| --- | --- | --- | --- |
| never | 1.6, 1.1 ms | 267, 223 | 130, 119 µs |
| always | 2.1, 2.0 ms | 166, 249 | 128, 129 µs |
| under load | 1.3, 2.5 ms | 205, 164 | 126, 118 µs |

We expected thousands of syncs a second without spacing. On this disk there were never 1,000: one write after another
takes a millisecond or more, and a busy loop starts at most one in a turn. So the rule is not shown to help here, and the differences are
noise. It stays for disks that sync in 50 µs. There it [more than doubled a lone node's latency](features.md), so it now applies only in a cluster of several sites.

## The collector

| `GOGC` | collections in 12 s | resident | CPU for each request |
| --- | --- | --- | --- |
| 100 | 13 | 274 MB | 97 µs |
| 200 | 6 | 419 MB | 108 µs |
| 400 | 3 | 715 MB | 125 µs |

That is 20,000 requests a second, half of them puts. We began with 400, expecting the collector to matter. It bought
nothing that we could see, for 2.6 times the memory. The default is 150, which leaves slack for the larger heaps of a
node with a wide-area round trip of requests in flight, under a limit of 1 GiB plus the cache.

In a profile of that load the loop's goroutine was 40% of the CPU, and busy 84% of the time. Half of that was reads that
missed the store's cache of keys. Callers' waits for their replies were 2.6%, and most of the rest was gRPC and its
system calls.
