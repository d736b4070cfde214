# Packet loss

**Summary.** With 2% and 5% of packets lost between sites, mean latency rose from 10.9 ms to 17.8 and 85.3, because TCP
holds back everything behind a lost segment. We considered tuning TCP, QUIC, sending small messages twice, and forward
error correction. Any retransmission comes too late, so while a path is lossy and not congested, a connection sends UDP
datagrams with Reed-Solomon parity, and keeps TCP for what that misses. No timeout or lease rule changed. The same run
then gave 11.1 ms with no loss, and 11.0 and 11.3 with it, for 1.4 to 1.7 times the bytes. Where UDP is blocked, nothing
is gained.

## How it was measured

Five sites of three virtual machines with 4 cores, and a generator for each site, with the delays of `five-regions.yaml`, an MTU of 1500
and independent random loss each way. The machines were joined by a software tunnel, which adds about 3 ms to a read, and their speeds
differ by up to twice, so compare along a row. The traffic was the day of `harbourline.yaml` at half the rate and a quarter of the rows.
One run has 20 s to warm up and then 40 s each at no loss, 2% and 5%, with 6 s for each change. Each generator checked every answer against what it had
seen itself, and read back the rows that it wrote. Figures marked *model* are from the tests of `fec`, in virtual time: 333 messages of 1 KB
a second over a round trip of 150 ms, with a stand-in for TCP that repairs each loss 1.25 round trips later.

## What loss did

| before | no loss | 2% | 5% |
| --- | --- | --- | --- |
| mean of a write, ms | 165 | 258 | 341 |
| mean and median of a local read, ms | 4.9, 3.7 | 7.5, 3.3 | 46.7, 3.8 |
| mean of a read of `tariff`, which is hardly written | 4.5 | 11.2 | 223 |
| replicas that were readers at the end | 113 | 105 | 82 |
| the slowest operation | 1.4 s | 1.0 s | 7.4 s |

1. **Head-of-line blocking is half of the harm at 2%.** A connection that sends 300 packets a second loses six, and each stalls it for about 190 ms. So it is
   stalled more often than not, and a write waits for the worst of four such connections.
2. **Late heartbeats are most of it at 5%.** One lost heartbeat holds up the next two, which is about as long as the 375 ms after which a node is suspected.
   Readers were dropped, rested and put back all the time: at the end 18 of 20 `rowaa` groups were short of a reader or changing. Those sites read abroad, and one
   read in a hundred took 0.9 s. We inferred this from the plans, and did not log each suspicion.
3. **Bulk took the stalls for a queue**, and shrank to its floor. In a cluster *founded* at 2%, two sites never caught up enough to be given a role.
   All their reads went abroad, and 556,000 of 3 million operations failed.

We had guessed at three more causes. The congestion window was not one: these kernels use BBR, which ignores such loss. The reset of a silent connection fired only 17 times in 90 s.
And no detour was in use whenever we looked.

## The options

To stay within 1.25 times the mean, a write may lose about 60 ms, which is less than any retransmission takes. That ruled out, by arithmetic and without building them:

- **TCP's options** for thin streams, and padding to provoke an early retransmission. They shorten a timeout to a round trip.
- **QUIC.** Its streams do not block each other, but a group's appends must stay in order, a value of 49 KB loses a packet half of the time at 2%, and repair still takes a round trip.
- **Heartbeats sent twice, or longer timeouts.** Either would cure only the second cause, and the latter would slow every failover.

That left redundancy for all the bytes. In the *model*, at 2%:

| | mean delay added, ms | bytes for each byte |
| --- | --- | --- |
| TCP alone | 82 | 1.02 |
| one parity packet for each block | 54 | 1.24 |
| every packet twice | 4.7 | 2.13 |
| parity to suit the loss, in blocks of a sixteenth of a round trip | 0.9 | 1.65 |
| **the same, a quarter** (kept) | **2.3** | **1.37** |
| the same, a half | 7.1 | 1.27 |

Each row is a change to a constant in `fec`. At 5% the kept one adds 11 ms, against 167. With 2% lost in bursts of two on average it adds 18 ms.

## The design

- **It is below the framing.** A record on the connection, or a datagram, carries bytes and their offset. The receiver takes each piece from whichever comes first.
  So order and at-most-once delivery need no new argument, and nothing above knows.
- **A clean link pays about 6 bytes a write**, and asks the kernel for its retransmissions five times a second. `BenchmarkSend` could not tell the difference:
  9.7 to 10.1 µs a packet, against 8.8 to 10.7, on two cores of a busy machine. The connections to a site pool their counts, since heartbeats alone would take a minute to show 0.25%.
- **Each lane says how often it may stall.** For heartbeats that is once in 100,000 blocks, which at 5% means three more copies.
- **TCP is the fallback for everything.** A block that is not confirmed in time goes by TCP. No datagram carries data until a probe has been answered, and none is sent through a proxy.
- **The key is made for one connection and sent over it**, so datagrams are as well authenticated as it is, with TLS or without.
- **Congestion ends it.** If most round trips in half a second meet a queue, or loss is surely over 10%, the site's connections go back to TCP for 1 s, and for twice as long each time, up to 32.
  In the *model* a full link then carries 1.03 bytes for each with a queue, and 1.01 with no buffer at all. In the first five seconds it is 1.07 and 1.29.
- **Connections between sites ask for BBR**, for the sake of the fallback.

## Every run

| mean, ms | no loss | 2% | 5% | slowest at 5% | failed | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| before (951e925) | 10.9 | 17.8 | 85.3 | 7.4 s | 0 | 0 |
| **first version** | **11.1** | **11.0** | **11.3** | **0.8 s** | 0 | 0 |
| **c4ea573, full rate, half of the rows** | **13.1** | **12.8** | **13.3** | **1.4 s** | 0 | 0 |
| the same, begun too soon, with four generators of five | 12.5 | 12.3 | 13.1 | 1.1 s | 0 | 333, see below |
| first version, no UDP | 12.2 | 41.1 | 551 | 10 s | 54,044 | 0, but one generator's last check timed out |
| c4ea573, no UDP | 10.5 | 19.7 | 106 | 6.2 s | 0 | 0 |

The slowest counts every key, with contention or without. In the 6 s in which 2% began, the two bold runs averaged 18.2 and 15.9 ms.
Their datagrams were 1.5 and 1.4 times the stream's bytes at 2%, and 1.7 and 1.6 times at 5%, not counting reports and the headers of UDP and IP. The nodes used 7 to 11% more CPU.
Neither sent a datagram in its 40 s without loss, but both sent some while the rows were loaded, when the tunnel lost packets of its own.
The runs with no UDP had CUBIC as the kernel's default, and their connections between sites did get BBR. We did not measure CUBIC itself.

Other runs, each with one rate of loss from the founding on:

- **Before, with no loss:** 15.1 ms over 40 s with no warming up, and 12.1 over 60 s. **At 2%** it collapsed, as above. **At 5%** we stopped it, with two sites failing nearly everything.
- **First version, 5%:** loading took 37 s, which was longer than we had allowed, so there is no figure.
- **c4ea573, 5%, all of `harbourline.yaml`** at a quarter of the rate and 0.4 of the length: 12.2 ms by day, 15.3 in the closure, 87.3 at night and 20.5 in the morning.
  Nothing failed or was wrong, and the slowest took 1.3 s. It has no twin without loss.
- **c4ea573, 5%, with faults,** at a tenth of the rate. One generator played all sites, which makes the checks strict, and read every row at the end. A node was paused for 4 s, Singapore was cut off
  for 4 s, and a node lost power. No answer was wrong. 89 writes in Singapore, and 14 that were on the node that lost power, had unknown outcomes.

## What went wrong on the way

- **Without UDP, loss looked like a full link.** The learning of capacities, which came at the same time, goes by one-way delay. With UDP blocked it found 63 limits where there were none, and groups switched 442 times.
  The kernel's round trip leaves out waits for retransmissions. So while that shows no queue on a lossy path, packets now say that 2.5 round trips of delay are excused, and the learner and Bulk subtract it.
- **Acknowledgements still come by TCP**, and at 5% three losses in a row looked like a black hole about every ten seconds, somewhere in the cluster. A connection whose datagrams have all arrived now gets longer.
- **The breaker first judged loss only every half second.** On a link with no buffer that cost 1.54 bytes for each in the first five seconds.
- **Three runs reported missing rows, which we put down to our script.** In one it wiped the nodes for the next run while the last rows were being read back. In the other two, generators began by the clock, 2.3 and 0.4 s before
  another had loaded its rows. The examples that were kept are all from those moments, and of rows that others were loading. The last was run again with more time to load, and is the full rate's row above.

## Known limits

- Real loss comes in bursts, and between machines we measured it only as independent. A burst longer than a block's parity costs a round trip, as before.
- The first second or two of loss is met by TCP alone, and longer where there is little traffic.
- **With UDP blocked, 5% is a little worse than before.** The excuse stopped the failures, and the switches at 2%. At 5% limits are still found that do not exist, and groups switched 167 times in 40 s. We did not trace that.
- TLS with datagrams was tested only between two transports in one process.
- Behind a proxy, or anything else that ends TCP, a node cannot see the loss, and none of this applies. Nor does it on other kernels than Linux.
- A link that is both lossy and full gets no parity, and neither does one whose round trip is usually 10 ms and an eighth above its least.
- If many nodes share a link with no buffer, a few of them may keep their parity while the total loss stays under 10%. That was not measured.
- A connection sends at most 25 MB/s of datagrams, with one system call for each.
