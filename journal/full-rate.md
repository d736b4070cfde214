# The main workload at its full rate

**Summary.** Fifteen nodes on one 32-core machine now hold Harbourline's full rate, 150,000 operations a second at the peak. Three runs had means of 25.3 to 25.8 ms, and nothing failed.
376ec710 failed operations in all three of its runs, with means of 48 to 216 ms. It had the busier host in two pairs, so the fair comparison is the third: **48.2 against 25.3 ms**.
The nodes' CPU fell by only a tenth. No answer was wrong.

The runs compare **all the changes since 376ec710 together**. What each gains by itself is in [forked-steps](forked-steps.md), [permits](permits.md),
[front-end](front-end.md), [cheap-write](cheap-write.md), [cache-misses](cache-misses.md), [flusher](flusher.md) and [one-key-list](one-key-list.md).

## Method

    shapeshift bench workloads/harbourline.yaml --seed 271

Fifteen nodes, the delaying proxies and the generator shared a fresh virtual machine of 32 cores that ran nothing else. The builds ran alternately, with no warm-up and no fault.
Each build ran its own generator, whose lateness is part of every latency. Latencies are in ms. "CPU" is the whole machine's, with the loading of the rows.
"Withheld" is the time that its processors waited for the host.

## Every run

Each is 29,199,458 operations. One that fails counts as 10 s.

| run | build | mean | p50 | p99 | p99.9 | max | failed | CPU, s | withheld, s | node CPU, µs an operation | a node's peak, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 376ec710 | 108.7 | 8.77 | 1,122 | 10,000 | 10,000 | **110,219** | 8,657 | 61 | 223 | 1,911 |
| 2 | 74ace925d | 25.6 | 1.19 | 202 | 363 | 1,062 | 0 | 8,513 | 4 | 200 | 1,892 |
| 3 | 376ec710 | 215.5 | 11.2 | 10,000 | 10,000 | 10,000 | **304,805** | 8,253 | 359 | 213 | 2,017 |
| 4 | 74ace925d | 25.8 | 1.58 | 204 | 358 | 891 | 0 | 8,244 | 270 | 194 | 2,006 |
| 5 | 376ec710 | 48.2 | 4.90 | 424 | 1,012 | 10,000 | **3,419** | 8,563 | 3 | 222 | 1,937 |
| 6 | 74ace925d | 25.3 | 1.18 | 202 | 358 | 1,082 | 0 | 8,498 | 4 | 198 | 1,925 |

Each phase's mean follows, with its p99 in brackets.

| run | build | day | port closure | night | morning | a get by day, p50 | switches | the generator's mean lateness |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 376ec710 | 14.2 (173) | 21.0 (222) | 459 (10,000) | 25.9 (272) | 4.96 | 207 | 3.37 |
| 2 | 74ace925d | 7.27 (157) | 9.55 (198) | 87.7 (264) | 16.1 (185) | 0.93 | 117 | 0.49 |
| 3 | 376ec710 | 9.99 (163) | 25.3 (232) | 878 (10,000) | 191 (10,000) | 2.64 | 169 | 7.00 |
| 4 | 74ace925d | 8.22 (161) | 9.82 (198) | 87.1 (281) | 15.8 (181) | 1.40 | 119 | 0.56 |
| 5 | 376ec710 | 9.97 (163) | 14.6 (210) | 173 (758) | 35.5 (408) | 2.67 | 201 | 0.94 |
| 6 | 74ace925d | 7.08 (155) | 9.31 (198) | 87.1 (268) | 15.9 (183) | 0.90 | 121 | 0.46 |

- **The night is three quarters of the gain** in the calm pair. The generator's lateness is 0.5 ms of it.
- **The full rate now takes what [half of it](results.md#with-snapshot-reads) took,** 26.6 ms. The queues went; the round trips between sites remain.
- **The machine is no less busy:** about 25 of its 32 cores, with either build.
- Only one seed was played, and neither `rowaa` nor etcd at this rate. A later fix to gets that find nothing (3d47a462c) is not in the build.

## Earlier, shorter runs

One run each of 2912bb021, part of the way, with `--time-scale 0.25`. No answer was wrong. Adapting is a larger share of a short run, so these means should not be set beside those above.

| nodes | rate | mean | p99 | night | a get by day, p50 | failed | node CPU, µs an operation | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | full | 47.5 | 461 | 177 | 1.98 | 0 | 217 | 6.8 |
| 15, with `--max-procs 4` | full | 32.9 | 253 | 113 | 1.54 | 0 | 211 | 11.4 |
| 5 | 1.5 times | 805 | not kept | collapsed | 0.72 | **794,398** | 96 | 47.1 |
| 15, with 3,000 groups | 0.3 | 27.7 | 218 | 95 | 0.72 | 0 | 594 | 8.0 |

The second looked like a gain, but the lab gives fifteen nodes four threads each anyway: the first two are the same settings, and show the spread.
The five nodes collapsed while each used only 2.85 cores.

## Later, shorter runs

One run each of 9bb7da7e7, with `--time-scale 0.25 --seed 1`. No answer was wrong. The first two had a starved host.

| nodes | rate | | mean | failed | node CPU, µs an operation | withheld, s |
| --- | --- | --- | --- | --- | --- | --- |
| 15 | full | Rotterdam killed at 55 s, and started at 66 | 525 | 163,630, all Rotterdam's | not kept | 190 |
| 15 | 0.3 | | 24.6 | 0 | 512 | 159 |
| 5 | 1.5 times | 2 GB each, the default | 1,020 | **968,670** | 93 | 11 for both |
| 5 | 1.5 times | 6 GB each, of which they used 4.3 | 792 | **764,115** | 83 | |

- **With Rotterdam killed the other sites failed nothing, but waited too long.** Their maxima were 3.1 to 4.3 s, where the aim is 2. No site went more than 323 ms without an answer.
  The generator itself was late by a mean of 301 ms and at most 7.2 s, and the day took 66 ms before any fault, so the run says little of the store.
- **Most of the CPU is fixed cost.** At 0.3 of the rate the nodes use three quarters of the cores that they do at the full rate.
- **Memory is not the whole cause of the five nodes' collapse.** They used 2.7 cores each. [The causes](five-large-nodes.md) were found later.

## Losing the busiest site at night

Rotterdam's three nodes were killed at the full rate, in two more runs, both with [sized memory](memory-size.md) and the new admission control. The other sites failed nothing.

| length | killed at, s | their slowest operation afterwards, s | withheld, s |
| --- | --- | --- | --- |
| a quarter | 55 | **2.07**; it had been 2.5 before the fault | 18 |
| a fifth | 44, and started at 52 | 1.84 | 5 |

Five nodes at 0.08 of the rate gave 1.45 s. So the aim of 2 s is met on a calm host, with little to spare.

## The night seems bound by the disk

We feared that bulk loads, fair admission and sized memory had slowed the workload since 5bc627cc4. **In the best pair they had not: 33.8 ms against 35.3.**
But the older build had the busier host there, and **the one run at full length took 42.7 ms, not 25.5.** It had no run of the older build beside it, so a loss at full length is not ruled out.

Each letter is one fresh machine. No answer was wrong.

| machine | length, seed | build | mean | day | night | morning | failed | retried | loading, s | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 0.25, 81 | 5bc627cc4 | 56.4 | 29.3 | 161 | 82.3 | 0 | 6,862 | 23.2 | 95 |
| | | 3ed2de1d | 31.5 | 10.5 | 107 | 20.4 | 0 | 0 | 13.1 | 45 |
| | | 3ed2de1d | 76.3 | 8.8 | 198 | 223 | **37** | 13,130 | 15.3 | 94 |
| B | 1, 271 | c4403cd7 | **42.7** | 10.4 | 152 | 40.5 | 0 | 19,665 | 22.6 | 17 |
| D | 0.45, 271 | 5bc627cc4 | 35.3 | 10.5 | 127 | 20.1 | 0 | 2,267 | 24.9 | 47 |
| | | 044f9069 | 33.8 | 8.1 | 118 | **30.5** | 0 | 0 | 12.1 | 5 |

044f9069 is 5b2565ca before it was rebased. Machine C played 4 s each of day and closure, and then 60 s of night, with seed 271. **Every run collapsed:**

| build | mean | failed | withheld, s |
| --- | --- | --- | --- |
| 5bc627cc4 | 565 | 90,398 | 39 |
| 044f9069 | 816 | 231,700 | 3 |
| 044f9069, with `--cache-mib=512` | 325 | 18,173 | 20 |

- **Both builds start the night near 110 ms, and then climb.** On D the machine wrote 550 to 700 MB/s for most of it. Its wait for the disk rose from 4% to 16% as the mean rose to 175 ms, while its CPU stayed level.
  On B the mean swung between 110 and 260 to 360 ms every 40 s. Fifteen nodes share that disk. Sync times were not recorded, but [later runs](night-disk.md) bear this out.
- **The morning was slower with the newer build on D,** and we do not know why.
- **A wrong guess: that moves after the load run into the day.** The day was as good or better in each pair. On B its first 2 s took 138 ms, and on A the older build's took 188.
- **Another: that compacting six flushes together made the night climb.** It climbs with two as well.
- On C each run made 100 to 138 moves for evenness. Whether they fell in the night was not checked.

We also ran 3ed2de1d and 5bc627cc4 alternately on four cores of a busy machine, with fewer rows and about a sixth of the length. The other work varied, so these say little. Failures are in brackets.

| nodes | rate | 3ed2de1d | 5bc627cc4 |
| --- | --- | --- | --- |
| 15 | 0.02 | 96.8, 96.2 | 92.1, 425 (12) |
| 5 | 0.22 | **1,677 (48,163)**, with the generator 241 ms late | 86.8, and 5 ms late |
| 5 | 0.3 | 7,615 (579,045) | 8,517 (1,020,228) |
| 5 | 0.38 | 9,295 (1,580,719) | 9505 (1728536) |
