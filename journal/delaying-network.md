# The delaying network

**Summary.** Benchmarks on one machine need WAN delays, bandwidth caps and partitions, with no root privileges and no
fault injection in the server. That rules out `tc netem`, so each site's traffic goes through an HTTP CONNECT proxy. We
compared goroutines for each connection with a few epoll loops, and kept one loop for every eight cores. At 150,000
writes a second that used 3.0 cores against 6.4, and added a median of 0.53 ms beyond the intended delay. The error is
always on the late side. etcd is measured behind the same proxies.

Every latency figure that we publish passes through `lab/wan`, and it shares a machine with the nodes that it
measures. It has to be accurate, and cheap: we expect a peak of 150,000 writes and 400 MB a second over 550
connections. It cannot need root, which rules out `tc netem`, and the server must hold no fault injection. So it is
an HTTP CONNECT proxy for each site, which a node uses as it would a corporate one.

All figures come from `go test -bench . -benchtime 1x ./lab/wan`, in runs of 3 s on a 32-core virtual machine that
other work was using (load average 5 to 15). CPU repeated to about 10%. Lateness did not: the same setting gave medians
from 0.9 to 2.5 ms at peak, and with no proxy at all the measurement itself showed 0.15 ms, with a p99 of 3.3 ms.

## Goroutines or an event loop

Cores used by the proxy, and median lateness beyond the one-way delay. Writes are Poisson, of 2.7 KB on average (0.5 KB
at the lowest rate). A *beat* is the least time between a loop's rounds.

| Relay | 2,000 writes/s | 50,000 | 150,000 |
| --- | --- | --- | --- |
| Two goroutines a direction, `time.Sleep` | 0.54, 1.1 ms | 2.6, 3.7 ms | 6.4, 1.6 ms |
| 1 epoll loop with a timerfd, beat 100 µs | 0.33, 0.26 ms | 1.1, 5.2 ms | 1.1, 17 ms |
| 2 loops, beat 100 µs | 0.40, 0.24 ms | 1.6, 0.51 ms | 2.1, 5.2 ms |
| 4 loops, no beat | 0.48, 0.44 ms | 2.0, 1.3 ms | 3.4, 1.2 ms |
| 4 loops, beat 100 µs | 0.54, 0.32 ms | 2.0, 0.71 ms | 3.4, 0.93 ms |
| 4 loops, beat 250 µs | 0.51, 0.27 ms | 1.8, 0.66 ms | 3.2, 0.97 ms |
| 4 loops, beat 1 ms | 0.44, 1.1 ms | 1.7, 2.3 ms | 2.7, 5.0 ms |
| *A few minutes later, with less noise:* | | | |
| 6 loops, no beat | 0.52, 0.24 ms | 2.6, 0.21 ms | 4.6, 0.23 ms |
| 6 loops, beat 200 µs | 0.60, 0.24 ms | 2.0, 0.46 ms | 3.8, 0.54 ms |
| **4 loops, beat 200 µs** | **0.45, 0.19 ms** | **1.7, 0.46 ms** | **3.0, 0.53 ms** |

We kept the last: one loop for every 8 cores. It costs half of what goroutines do at peak. It meets our aim of 0.2 ms
only at light load; holding that at peak costs 1.6 more cores, and the nodes need those more than a 20 ms round trip
needs the last 0.6 ms. The error is always late, never early, so it cannot flatter the store. Both relays are in the
commit "Add the delaying network, with two relays to compare, and the lab command".

Wrong guesses:

- We expected about one core at peak. It is three, and a profile puts 82% of it in system calls, nearly all `read` and
  `write`: some 20 µs for each write relayed. Nothing in user space is left to win. The lever is the nodes': fewer,
  larger writes.
- We expected the beat to coalesce writes. At 270 writes a second on each connection, 200 µs almost never holds two.
  It saves only wake-ups, 17 to 22% with six loops. Real coalescing happens by itself when a loop falls behind, which is
  why one loop can carry the peak on one core, 17 ms late. Overload therefore shows as lateness, not as collapse.
- Loopback here uses BBR, whose pacing looked like a cost. Reno on the proxy's sockets changed nothing (3.2 and 3.5
  cores against 3.4 and 3.5).

## Under a real load it was later than that

The table above is of the relay alone. Beside a cluster, a read from the next site took 29 ms where the topology says 20, and
a local one 1.5. We first blamed the nodes' batching. But the one relay of a 14-core machine, though only half busy, read each
write late and then counted the whole delay from there.

A relay now takes the time at which the kernel received the bytes, so only its lateness in delivering is left. Bytes that have
waited for a cap or a cut get no such credit. Median waits of the night's reads and puts, in ms, at `--rate-scale 0.06` on 14 cores,
one run each. The delays alone give 80 and 80.5.

| | read | put | nodes' CPU, µs an operation |
| --- | --- | --- | --- |
| one relay | 90.6 | 92.7 | 1,933 |
| with the kernel's times | 85.5 | 88.6 | 1,970 |
| and four relays | 83.5 | 85.5 | 2,272 |

More relays keep better time, but merge fewer writes, and the nodes pay for that. On 32 cores at half rate, eight relays gave a
mean of 27.9 ms and four 26.9 (one short run each, the first on a noisier host), so it stays at one for every eight cores, rounded up.

**This corrects the instrument, and is no gain of the store's.** It takes about a millisecond from every crossing, for
every protocol and for etcd alike. Figures from before the commit "Count a relayed write's delay from when it was sent, and run
more relays" are that much too high.

## A relay waited for a processor

Beside 15 nodes at the full rate on 32 cores, a write was delivered 0.24 ms late by day, and 0.55 ms at night. A relay then spent as long waiting for a core as running.
A real network does not compete with its nodes, so each relay now has a thread of its own, and asks the kernel to run that promptly.

Mean lateness in ms, in plays of 5 or 6 s that took turns against one lab:

| | 32 cores, day | 32 cores, night | 4 full cores, 0.12 of the night |
| --- | --- | --- | --- |
| before | 0.24, 0.23 | 0.55, 0.54 | 0.55, 0.51 |
| a time slice of 100 µs, and timers to the microsecond | 0.19, 0.18 | 0.41 | 0.45, 0.39 |
| a nice value of -15 alone | | | 0.25, 0.22 |
| **both** | | | **0.20, 0.20** |

The first needs no privilege, and the second is skipped without one. Both together were not run on 32 cores. The relays take about a tenth more CPU, since they nap for less. Half of what is left is the beat.
No change in the workload's mean could be told from the noise; by arithmetic it is about 0.2 ms. **This too corrects the instrument.**

We found no way to make the relays cheaper. They take 1.4 to 1.8 cores, five sixths of it in the kernel, and already sleep only once in a round.

## Caps

A site's cap is a first-come, first-served link in each direction, on which a connection may book one quantum at a
time. We chose it over a token bucket because a full link should also *delay* a quiet connection, as a real bottleneck
does: that queue is what the latency model has to notice. Until its turn a connection is simply not read, so the
back-pressure is TCP's own.

The trouble is the kernel's buffers, which hide the queue from the sender. With 48 connections flooding 150 Mbit/s,
where 390 KB on each is a second of queue:

| Setting | Mbit/s | Least / greatest share | Queued on each | Added to a quiet connection |
| --- | --- | --- | --- | --- |
| Default sockets, quantum 1 ms | 149.9 | 0.94 | 3,134 KB | 50 ms |
| Our receive buffer 32 KB | 150.0 | 0.98 | 2,983 KB | 49 ms |
| and segments of 1,460 bytes | 150.0 | 0.98 | 939 KB | 48 ms |
| Receive buffer 8 KB | 150.0 | 0.70 | 513 KB | 27 ms |
| **and quantum 0.4 ms** | **150.0** | **0.84** | **475 KB** | **21 ms** |
| The same, and the sender sets `TCP_NOTSENT_LOWAT` to 32 KB | 150.0 | 0.98 | 56 KB | 21 ms |

Shrinking our own buffer, the obvious step, did almost nothing. The queue was in the *sender's* socket, which Linux
sizes in segments, and loopback's segments are 64 KB. Offering a small segment size cut it threefold. The rest only
the sender can remove, and it would have the same trouble on a real network: a node that wants to see a full link must
limit its unsent bytes. A single connection also reaches 150.0 Mbit/s.

## Cuts

A cut stops the relay from reading or delivering, and holds back closes and refusals too. After a heal the stream
carries on, one delay later. That is kinder than a real network, where TCP's back-off can leave a healed connection
silent for seconds. It is harsher in one way: minutes-old messages do arrive.

## etcd behind the same network

etcd has no setting for a peer proxy, but it obeys `HTTPS_PROXY`. Go never proxies loopback, and sends CONNECT only for
TLS, so `lab/etcdlab` gives members names under `.invalid` and turns on peer TLS. Those names resolve nowhere, so the
delays cannot be bypassed by accident. The price is that etcd pays for TLS between peers and our lab's nodes do not. In
its favour, we move its leader to the best site. Each start checks writes against what the network allows:

| From | rotterdam (leader) | genoa | newark | longbeach | singapore |
| --- | --- | --- | --- | --- | --- |
| Allowed, ms | 80 | 100 | 160 | 220 | 230 |
| Quickest of three, ms | 82.8 | 104.2 | 164.6 | 225.1 | 234.7 |
