# Large values beside small ones

**Summary.** Writing 49 KB documents must not delay the small operations beside them. We suspected the event loop and
the network, but the cause was the disk: log syncs queued behind the storage engine's flushes. We tried smaller writes,
a fixed rate of flushing, and a rate that follows the incoming writes. We chose the last, since a fixed rate would stall
any load above it. On a disk of 125 MiB/s, the p99 latency of a small write fell from about 54 ms to between 1.7 and 6.4
ms. The entry also counts the bytes that go to disk and between sites.

A 49 KB document must not hold up the small operations behind it. `documents.yaml` plays the same small reads and writes
alone, and then beside 200 documents written and 500 read a second, which is twice Harbourline's writes.

All runs were on one virtual machine of eight cores, with one node in each site. Its host took 0 to 17% of the CPU away, and
the p99 of a small read **alone** ranged from 0.7 to 4.7 ms between runs. So trust only large differences.

## What holds them up, and what does not

We expected the loop (copying and checksums) or a lane. It was the disk.

| waits of the small operations, ms | read, p50 | read, p99 | write, p50 | write, p99 |
| --- | --- | --- | --- | --- |
| *before pacing*: alone, then beside documents in other groups | 0.46, 0.52 | 1.0, 2.9 | 67.1, 67.1 | 123.4, 125.4 |
| beside documents **in another lab** on the same machine | 0.65, 0.64 | 3.4, 4.2 | 67.1, 67.1 | 126.5, 127.5 |
| every site's link capped at 300 Mbit/s | 0.42, 0.55 | 1.0, 4.5 | 67.1, 68.1 | 123.4, 129.5 |
| all in one group | 0.51, 0.57 | 2.4, 6.7 | 193.5, 193.5 | 199.7, 207.9 |
| the five nodes' disk capped at 300 MiB/s | 0.88, 1.14 | 4.7, 9.3 | 68.1, 69.1 | 128.5, **148.5** |
| *with pacing*, in other groups | 0.82, 0.78 | 4.3, 5.0 | 68.1, 68.1 | 128.5, 128.5 |
| all in one group | 0.61, 0.65 | 2.9, 3.3 | 193.5, 193.5 | 199.7, 199.7 |
| the disk capped | 0.85, 0.90 | 4.3, 5.3 | 68.1, 68.1 | 128.5, **129.5** |

- **Not the loop.** It was 12% busy with the documents and 11% with them in the other lab, and one turn in 700 took over 1 ms.
  Reading a document now [leaves the loop](cold-reads.md) too.
- **Hardly a lane.** A document is 1.3 ms of a 300 Mbit/s link, and the mean small write grew by 2.5 ms, against 0.8 with no cap.
  We built no lane for large entries: it would share the same link. The lab loses no packets, though, and on a lossy link it might pay.
- **Seldom the same group.** The controller [cuts where the size of values changes](splitting.md), so those rows needed
  a build that never cuts. In one group the p99.9 of a read is 16 ms, against 7 alone.

## Pacing the flush

Documents fill a 64 MB memtable every six seconds, and Pebble then writes it as fast as the disk will go. On a disk with a
limit, as in any cloud, the log's syncs queue behind that. One node with no distance shows it best: the same workload on
`one-site.yaml`, with 200 documents read a second, on a disk of 125 MiB/s that was a fifth used.

| a small write beside documents, ms | mean | p99 | p99.9 |
| --- | --- | --- | --- |
| not paced, two runs | 2.7, 3.8 | 54.5, 53.0 | 78, 79 |
| handing the kernel 128 KB at a time, in place of 512 | 2.1 | 39.2 | 67 |
| a fixed 30 MB/s | 1.5 | 5.3 | 8.9 |
| **16 MB/s, plus twice the rate of new writes**, two runs | 2.0, 0.8 | **6.4, 1.7** | 9.2, 2.8 |
| 140 s with old versions being collected: not paced | 2.9 | 64.3 | 84 |
| the same, paced | 1.0 | **3.0** | 5.2 |

A fixed rate would stall any load above it. With the chosen rule (`mvcc/pace.go`) a flush ends before the next memtable is half
full, at any rate. The rewriting of blob files is paced in the same way, and the store levelled off at 1.9 GB against 1.8.
Compactions are not, nor is a flush that an install or a shutdown waits for, so **a node that is being rebuilt can still have
slow syncs**. Nor are values under 256 bytes, which go into the tables.

The first version paced even when the disk itself was the limit. Loading 1 GB then stalled Pebble for 2.3 s, against 0.6.
Pacing now stops while a memtable and a half are unflushed. Loading 2 GB took 31 s with it and without, and both stalled for 3 to 3.6 s.

## Bytes written for each byte stored

By the disk's own counter. The kernel's count for each process said ten, probably because it counts large pages whole.

| | log | store | in all |
| --- | --- | --- | --- |
| values separated, as they have been [from the start](versions.md) | 1.0 | 1.0 | **2.4** |
| not separated | 1.0 | 3.0 | 4.5 |
| separated, with no values in the log | | 1.0 | 1.4 |
| separated, once old versions are being collected | 1.0 | | 3.2 |

The first three are from the first 40 s of overwrites, which flatters the second. Separation made no difference to the waits on
a disk with no cap. The 0.4 that is left over is mostly the log's last page, which each sync writes again.

**A value is still written twice.** The third row is a build that cut every batch of the log to 2 KB. From it we estimated a saving of
under a third of the bytes in steady state, and some 4% of the CPU, at the price of a log whose files could not be reused. That was too
gloomy: [a working version](value-once.md) saved half of the bytes, and up to a twelfth of the CPU. It was not finished.

## The failures with 10 KB values

One early run with 10 KB values behind a thin link had 26,509 failures. We ran `saturate.yaml` with such values, a tenth of the
rows and operations, and `--time-scale 0.6`. At half rate nothing failed. At the full 50 MB/s, 52,347 and 24,392 operations did,
and **with no thin link 79,076**. The machine had no idle CPU left, and the generator was up to 360 ms late. So it is overload,
and not the link; nearly all were refusals, and no answer was wrong. `parcels-and-scans.yaml` at a quarter of its rate had no failure.

## What crosses between sites

Sixteen seconds of `harbourline.yaml`'s night at a tenth of the rate, counting each message as it was sent: 426 MB, or about
5,000 bytes an operation. The figure of 1,230 for the whole day is so low only because reads by day cross nothing.

| | share |
| --- | --- |
| values, from the leader to the copies | 53.9% |
| values, from the leader **back to the site that wrote them** | 13.4% |
| values, from that site to the leader | 13.4% |
| the rest of the entries: keys, tickets, and the entries that unlock | 8.5% |
| reads and their answers | 4.1% |
| the rest of the proposals, and replies | 2.3% |
| Raft's framing, acknowledgements, echoes and notices | 2.2% |
| packets' headers | 1.6% |
| reports of traffic, and heartbeats | 0.6% |

Four fifths is values, and nothing was sent twice: a put's entry crossed four times, once to each other site. Standbys
get theirs in batches, though at night those are small. Nothing was cut. Two savings are left:

- **Not sending a value back**, 13%. The writer's copy would have to rebuild the entry byte for byte from a request that it may
  have dropped since, and ask again if it cannot. That is a second way into the log, for no less waiting. It was not built.
- **Relaying.** Rotterdam would pass entries on to Genoa, or Newark to Long Beach. That was [built and measured](ocean-relay.md):
  a quarter fewer bytes cross oceans, and the waits, the CPU and the bytes into each site stay as they are.
