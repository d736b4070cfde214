# Fifteen machines at three times the rate

**Summary.** **Twice the rate now holds, and three times nearly does.** At twice, nothing failed and the night took 139 ms, where 0b4a8d48 failed 96,947 requests and took 293. At three times the night took **308 ms, against an aim of 130,** and 0.03% failed, nearly all through one machine that lost half of its time.
Every loop was then full, on under half of the cores. At the plain rate no fault failed a request in another site. Only a rolling restart held one there for over 2 s.
Each figure is from one run of ebd9a484, and no answer was wrong. The runs took 102 core-hours.

## The questions

These were written before the machines were borrowed. One machine of 32 cores is full at about the plain rate, so it cannot answer them. Three nodes in each of five sites, and a generator in each, are the fewest that can.

1. **Do 15 machines of 8 cores hold three times the rate,** with nothing failed and a night of 130 ms, now that writes are dealt evenly and the loop is cheaper? Do they hold twice the rate, at which 0b4a8d48 is run on the same machines?
2. **At the plain night's rate, with five minutes of history, does any of these fail a request in another site, or hold one for 2 s:** a node away for 4 s or 30 s, the loss and return of Rotterdam, one machine with a third of its CPU, and a rolling restart?

## Where the time goes

`harbourline.yaml` at its full length and with default settings, on a new store each time, in the order of the columns. The machines had AMD EPYC cores and [the usual tunnel](real-size.md#method). Each site had a generator of 8 cores, of the newer build, which read back all that it wrote.
Three figures in a cell are the median, the 90% and the last node. The limits are [those of the protocols](where-the-time-goes.md#one-machine): 19.3 ms in all and 75 at night, plus about 5 for the tunnel.

| | three times | twice | twice, 0b4a8d48 |
| --- | --- | --- | --- |
| **mean, ms** | **91.3** | **46.8** | **76.8** |
| typical request; slowest 1% | 10; 1,221 | 8.2; 408 | 9.0; 840 |
| day; closure; night; morning | 29; 24; **308**; 87 | 24; 22; **139**; 25 | 16; 25; **293**; 24 |
| failed | **30,106** | **0** | **96,947** |
| longest that a switch held a key, s | 2.7 | 1.8 | 2.9 |
| CPU, µs an operation | 122 | 152 | 151 |
| withheld by the host by day, % | 7, 13, 15 | 6, 27, 28 | 4, 16, 26 |
| *at night:* mean of the median site; of the last | 298; 387 | 149; 186 | 184; 757 |
| computing, cores | 2.6, 2.9, 3.1 | 2.1, 2.4, 2.4 | 2.2, 2.4, 2.5 |
| in the kernel, cores | 0.8, 0.8, 0.8 | 0.7, 0.8, 0.8 | 0.7, 0.8, 0.9 |
| the median machine's idle cores; its tunnel's process | 2.5; 0.7 | 3.2; 0.8 | 3.1; 0.8 |
| threads waiting for a core | 2.1, 2.4, 2.5 | 1.5, 2.1, 2.1 | 1.4, 2.0, 2.2 |
| withheld by the host, % | 3, 11, 15 | 4, 7, 33 | 3, 11, 12 |
| loop busy, % | 96, 98, 99 | 92, 95, 96 | 95, 97, 97 |
| a packet waits for the loop, ms | **11, 20, 20** | 1.7, 8.6, 13 | 5.3, 16, 31 |
| one sync, ms | 1.3, 2.1, 2.2 | 0.8, 1.1, 4.5 | 0.9, 1.4, 1.5 |
| written, MB/s | 114, 151, 159 | 79, 95, 129 | 80, 106, 138 |
| sent to other sites, MB/s | 41, 95, 114 | 34, 84, 96 | 33, 80, 87 |
| shares of its site's writes to disk on the fullest node, over the five sites | 1.11 to 1.33 | 1.02 to 1.50 | 1.18 to 1.64 |
| snapshots, GB | 0.1 | 0.5 | 1.8 |

These hosts were calmer than in [the earlier runs](where-the-time-goes.md#the-same-machines-again), which lost 10% at the median, so only the last two columns compare. One pair of runs does not settle it either. The older build's failures were all Genoa's, in the night's first minute, and it was about as quick afterwards.

**What stands in the way of three times** is the loop, on every node. Its median wait is 11 ms, and a write crosses several loops. Two threads wait for a core while 2.5 cores are idle, which suggests that the work comes in bursts, or that these machines wake threads slowly. We did not find out which.
In the busiest node's profile, the tasks of forked steps were 40% of 4.0 cores, and compactions 14%.

**The last were on slower machines.** Singapore's mean was over 1 s for eight seconds, while one of its machines lost 22 to 39% of its time.

## Faults at night

The plain rate, with the default retention. The first fault came after 315 s of night, which had a mean of 107 ms. The hosts withheld 3 to 6% of the median machine's time. Requests in flight to a node that is killed fail, since the generator does not repeat a write whose outcome is unknown.

| fault | failed in that site | failed elsewhere | slowest elsewhere, s | the node was ready after, s |
| --- | --- | --- | --- | --- |
| none | | 0 | 2.3 | |
| a node of Genoa killed, and started after 6 s | 481 | 0 | 1.4 | **13;** the aim is 5 |
| a node of Rotterdam killed, and started after 32 s | 1,076 | 0 | 1.8 | **30;** the aim is 15 |
| Rotterdam cut off for 30 s | 293,748 | 0 | 1.3 | |
| its return | | 0 | 1.9 | |
| two thirds of each core taken from a node of Rotterdam, for 60 s | 0 | 0 | 1.2 | |
| all 15 restarted in turn, in 149 s | 0 | 0 | **2.7** | 3 to 9 |

The cores were taken by real-time processes, 6 ms at a time. That node led only three groups then, so it is an easier case than [a slow leader](slow-machine.md). A replaced disk, an absence of five minutes, and the loss of Singapore were not tried.

## Hard cases

- **A slow node refuses its own clients, while its neighbours have room.** At dawn at three times the rate, a machine of Newark lost 43 to 57% of its time. It led nothing, but refused 3,000 to 16,000 requests a second, and 30,105 failed. The other two had queues of 20 ms at most.
  The generator repeats only 2,000 refused requests a second, and goes on giving that node its share.

      18:17:25.617 newark-7 "refused work because of overload" reason=overload count=3463
      18:17:26.126 newark-7 "a node's health has improved" peer=newark-7 health=healthy was=degraded
      18:17:28.910 newark-7 "refused work because of overload" reason=overload count=16331

- **The verdict on a slow machine comes and goes.** As those lines show, that node called itself healthy in the midst of it. The one that lost two thirds of its cores was degraded after 18 s, for 4 s, and then again for 10.
- **A killed node takes 7 to 11 s to open its store** at the night's rate, before it begins to catch up. That alone misses the first aim. It has [since been fixed](bug-slow-restart.md).
- **A node that is away for 32 s is rebuilt on its neighbours.** Leaders chose new nodes for 14 of its replicas as `lost`. Rotterdam's nodes were sent 7 GB of snapshots in the next two minutes, nearly all to those neighbours, and five snapshots were abandoned in the whole run. The night took 126 ms meanwhile. [Since fixed](bug-repair-outlives-return.md).
- **A rolling restart holds requests for up to 4.1 s** in the restarted node's own site, mostly just after it starts. Other sites' slowest were over 2 s in four of the 149 seconds. It also moved 7.7 GB. Neither was traced, and [a later build](bug-slow-restart.md) held none for 2 s on one machine.
- **A site that is cut off can stop reading from its clients.** Of Rotterdam's failures, 274,684 were "not sent: the node is behind with its reading", and only 8,840 "no leader". So clients that could go to another site are not told to. They failed for about 6 s after the healing.
  **Later:** that count is of each operation's last error. The generator repeats "no leader" four to eight times a second for 10 s, with no budget, so by arithmetic it sent that site about 500,000 requests a second, and "not sent" is what ends an operation.
  On one machine, a node that was cut off told a client that does not repeat "no leader" in a median of 1 ms, and kept up with 12,000 a second. It was not rerun at full size, and the generator is unchanged.
- **The first 20 s of a day can be slow.** At twice the rate one site's mean was 574 ms in the twelfth second, which is partly why that day took 24 ms against the older build's 16. Its hosts also withheld more. Whether [dealing the writes](dealing-writes.md) is the cause was not traced.
