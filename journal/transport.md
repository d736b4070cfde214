# The transport between nodes

**Summary.** A node's one event loop sends about 50,000 packets a second, so sending must cost it little. We compared
writing to the socket from the loop, a gRPC stream for each peer, and our own framing over TCP with a goroutine that
writes. We kept the last, which takes 1.1 µs of the loop for each packet, against 10 to 12 and about 3. Background
replication also paces itself by delay, as LEDBAT does. On an overloaded link, that kept the median latency of replies
at 82 ms in place of 106, and delivered as much.

All figures are from one 32-core virtual machine that was busy with other work (load average 20 to 26), so
tails and absolute CPU costs are pessimistic. The benchmarks are in `internal/network/transport`; run them with
`-benchtime 1x`.

## Who writes to the socket

A node's one event loop sends about 50,000 packets a second, and whatever `Send` costs is taken from that loop.
`BenchmarkSend` has one loop send 500-byte packets to 14 peers in the same process, in bursts a millisecond
apart. CPU counts both ends. Two runs each, at 50,000 a second, with `GOMAXPROCS=4` and `GOGC=5000`:

| Design | Taken from the loop | CPU a packet | Median delay |
|---|---|---|---|
| Encode into a queue; a goroutine writes (kept) | 1.1 to 1.2 µs | 13 to 15 µs | 0.21 to 0.25 ms |
| Write from the caller | 10 to 12 µs | 22 to 24 µs | 0.11 to 0.15 ms |
| A gRPC stream for each peer | 2.5 to 3.2 µs | 18 to 19 µs | 0.36 to 0.43 ms |

Writing directly saves a tenth of a millisecond, but takes half of the loop's time and cannot merge packets. We
guessed that it would at least save CPU, by waking no goroutine. It did so only at 10,000 a second, where there is
nothing to merge, and only with 32 threads (111 to 117 µs against 129 to 146; with 4 threads, 57 to 71 against
52 to 53). gRPC was closer than expected, and twice our cost only at the default `GOGC` (26 to 27 µs against 12).
But its `SendMsg` may block, so it would need our queue in front of it anyway, and it offers no way to pace one
stream by delay. Both rivals are in the commit "transport: damp the Bulk window, and measure direct writes and
gRPC streams".

A surprise: `GOMAXPROCS` mattered as much as the design. With 32 threads the kept design cost 20 to 24 µs a
packet, and 32 to 33 µs at the default `GOGC`. Nodes that share a machine should each be given few threads.

A receiver reads through one reusable buffer and copies each packet into an allocation of its own. Decoding in
place would save the copy, but one value kept in a log would then pin all that was read with it.

## Making Bulk yield

When a site's link is overfull, no longer waiting for that site does not unload it: standby entries still arrive,
and the replies to its clients queue behind them. Separate connections do not help, as the queue is in the network.
So the receiver acknowledges bytes, and Bulk paces itself to keep 5 ms of queue (`window.go`).

`BenchmarkOverfullLink` offers 25 MB/s beside 5 MB/s of replies, over 36 pairs of nodes, into 18.75 MB/s and 75 ms.
The ranges are over three periods of 4 s, after the first:

| The flood goes on | It delivers | Replies, median | Replies, p99 |
|---|---|---|---|
| nothing (the period before it, in three runs) | | 76 to 79 ms | 83 to 109 ms |
| Log, which does not yield | 13.7 MB/s | 106 to 107 ms | 121 to 122 ms |
| Bulk | 13.6 to 13.7 MB/s | 82 ms | 90 to 93 ms |

On a free link of 150 ms, `BenchmarkFreeLink` nears 100 MB/s in the fifth second and settles at 110 MB/s, which is
the lab network's own limit for a connection.

The lab's link serves connections in turn, which flatters the flood that does not yield. So the window was
developed against the worst case, one first-come, first-served queue with an endless buffer, in virtual time
(`window_test.go`). With 13 MB/s spare, 1, 40 and 200 flows all fill it, with mean queues of 4.8, 6.3 and 6.5 ms.
What went wrong on the way there:

- We did not try LEDBAT's own rule of one segment more each round trip: by arithmetic it needs half an hour to
  reach 100 MB/s over 150 ms. The window is scaled instead, and grows faster the longer it sees no queue.
- The first version cut the present window on each sample of a queue, so it answered one queue several times,
  left the link idle, sped up and overshot. From 3 s after other traffic took two thirds of the link, the queue's
  p99 was 37 ms. We guessed that scaling the window of a round trip ago would cure that: 41 ms. Holding back the
  faster growth after a long queue gave 23 ms, and a lower gain made it worse (28 ms). Not cutting while the queue
  is already draining fast enough gave 11 ms.
- 200 flows kept a 13 ms queue. Smaller writes for small windows and a weaker fairness term, made together with
  the first cure above, brought it to 7 ms.
- When a route grew from 20 to 80 ms, the window accepted the new base but still stepped at the old pace, and
  oscillated at 4 MB/s of 50. Steps now follow the measured round trip.

Known limits. Finding a link's capacity overshoots: a sudden flood queues 60 to 80 ms for a moment, and a sudden
rise in other traffic queued 140 ms and took under 2 s to clear. A receiver that is steadily more than 5 ms
behind slows Bulk too. On a real
long link, Linux's default `tcp_wmem` of 4 MB should cap one connection near 25 MB/s at 150 ms; that is unmeasured.

### One-way delay, and a lower floor

The window first steered by the round trip, so a queue in the other direction starved it. Now an acknowledgement carries the receiver's
clock. The clocks' offset is unknown, but each sample bounds it: the way out had no less queue than none, and no more than the whole round trip had.
The estimate is kept between those bounds, and the corrections that this takes give the clocks' drift. LEDBAT's least delay of the last minutes
would instead be out by 12 ms for each minute at 200 ppm. In virtual time, 12 flows keep all of 12 MB/s with a mean queue of about 6 ms, beside a reverse queue of
8 to 200 ms and with that drift either way. We first judged drift every 5 s, and took 0.25 ms of noise for 50 ppm.

The floor was 4 KB a round trip, which for 36 flows is most of a 10 Mbit/s link, or more. It is now 512 bytes a second. With 0.35 MB/s spare on such a link, 36 and 400 flows
keep a queue of about 10 ms, and take over 85% of the link within 10 s of its being free. The rule that accepts a longer route then took a crowded link's level queue for one, and
let it creep up to 60 ms; it now needs the window to have shrunk sixteenfold in vain. A new connection still starts with 32 KB, so 400 that start at once on that link queue 11 s, and take a minute to settle.

On a path that loses packets, TCP's stalls look like a queue: see [packet loss](packet-loss.md).

## Noticing a cut, and coming back

TCP retransmits into a cut ever more rarely, and then delivers what has long been stale. A connection that has bytes
outstanding and hears nothing for a second plus two round trips is reset instead. A receiver held up by its own
node keeps saying so, and is waited for. While one dial hangs, [another starts](bug-heal-storm.md) every 200 ms. In `BenchmarkHeal`, with
75 ms each way, a fresh packet arrived 87 ms after a cut of 0.5 s healed, and 327 and 384 ms after cuts of 2 and
4 s. Most of that is the new connection's round trips. Sending packets behind the hello, without waiting for the
verdict, would save one; it was not built, as they would be lost with every dial that loses its race.
