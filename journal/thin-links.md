# Thin links, measured

**Summary.** We set five figures for full links and good plans, and measured them on real processes. The workload that used to
collapse failed nothing in ten seeds. Eight met its mean of 43.4 ms, and two, short of CPU, did not. Of six other capped workloads,
three met the aim given enough CPU, and one failed 7,180 operations when starved of it. Without caps, every workload
that we ran missed its limit, on cores too few to judge by. Packet loss is cured where UDP passes. Twice the night's rate is
still too much. No run for the first three figures gave a wrong answer.

[link-capacity](link-capacity.md) has the design. Times are in milliseconds unless they say otherwise. A workload's *limit* is its mean under the
best plans by distance alone, with [three-hop writes](three-hops.md), instant switches and no caps.

## How the runs were made

Figures 1 to 3 are of 2bfcd56, on a quiet 32-core machine, with three nodes in each site and every answer checked. Every run is here.

    taskset -c 0-15 shapeshift bench workloads/thin-hub-filing.yaml --seed 2 --load-cores 0.33 --json run.json

To save time, **most runs shared the machine with a second lab**, each held to 16 cores of its own, with one disk between them. That was a
mistake for several workloads. The machine is also virtual, and although nothing else ran on it, its host was at times busy. So the tables give three signs of starvation:

- **Used** is the cores that the nodes used, on average. The generator took another 0.5 to 1.8, and the delaying network is not counted.
- **Late** is the generator's mean lateness, which [should be a few tenths of a millisecond](../docs/bench.md#reading-the-report).
- **Withheld** is how many of the 32 cores were waiting for the host, on average, over that run and those that shared the machine with it.

**Back** is the report's [recovery](../docs/bench.md#reading-the-report), in seconds, for each quiet phase that follows a surge. "Never" means that the
phase's last 5 s were over 1.2 times the first quiet level, and over 2 ms more than it.

## 1. The thin hub: no failures, and the mean met in eight seeds of ten

The aim for `thin-hub-filing.yaml` was no failure, a mean within 1.4 times the limit of 31.0, which is 43.4, and the quiet level back within 15 s.
Before the work, two runs in three failed: 77,825 operations in one, and 565,661 in the other. Each run has 6.85 million operations.
Even seeds loaded their rows on a third of the lab's cores.

| seed | cores | mean | p99 | failed | wrong | back | the hub's own mean | load, s | used | late | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 16 | **46.3** | 214 | 0 | 0 | 1 | 37.5 | 93 | 10.2 | 1.3 | 1.4 |
| 2 | 16 | **53.7** | 313 | 0 | 0 | 1 | 42.2 | 107 | 10.2 | 1.7 | 1.4 |
| 3 | 32 | 39.4 | 179 | 0 | 0 | 1 | 23.7 | 81 | 13.3 | 0.9 | 7.6 |
| 4 | 32 | 35.8 | 169 | 0 | 0 | 1 | 16.9 | 75 | 15.4 | 0.4 | 0.7 |
| 5 | 16 | 41.0 | 198 | 0 | 0 | 1 | 18.7 | 88 | 10.6 | 0.8 | 0.0 |
| 6 | 16 | 41.2 | 189 | 0 | 0 | 1 | 22.4 | 87 | 10.5 | 0.8 | 0.0 |
| 7 | 16 | 38.8 | 179 | 0 | 0 | 1 | 21.3 | 80 | 10.4 | 0.6 | 0.0 |
| 8 | 16 | 40.4 | 191 | 0 | 0 | 1 | 22.7 | 80 | 10.3 | 0.6 | 0.0 |
| 9 | 16 | 39.4 | 183 | 0 | 0 | 1 | 19.8 | 90 | 10.5 | 0.6 | 0.0 |
| 10 | 16 | 39.9 | 185 | 0 | 0 | 1 | 20.0 | 80 | 10.4 | 0.7 | 0.0 |

The ten average 41.6. Seeds 1 and 2 ran side by side and **missed**. The mean roughly follows the lateness from run to run, and seed 2's worst phase was
`telemetry`, whose bytes fit the link easily. So we blame the CPU, but we did not run those seeds again to prove it.

The surges follow one another, so only the last has a quiet phase after it. The hub itself was back within 3 s in every run.
The phases in between are slower to settle at levels of their own: `telemetry` took 2 to 22 s, and `hub-files` 6 to 32 s.

Earlier, seed 1 at 8b213a4 gave 35.0, failed nothing and was back in 1 s, and the simulation gave 32.6. Only those numbers survive.
The results of eight seeds at 2a45c11 were lost unread.

## 2. Six other capped workloads: missed

The aim was no failure, and the quiet level back within 15 s of each surge. All ran as written, with seed 1.
`outpost-survey`'s quiet phases are easier than in its first version. The two that were starved ran a second time with the whole machine.

| workload | cores | limit | mean | p99 | failed | wrong | back | used | late | withheld | aim |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `outpost-survey` | 16 | 27.5 | 58.9 | 553 | 0 | 0 | 5, **never** | 7.6 | 0.3 | 1.0 | missed |
| `middle-voter` | 16 | 16.5 | 28.2 | 165 | 0 | 0 | 4, 5 | 7.6 | 0.3 | 1.0 | met |
| `straits-settlement` | 16 | 41.6 | 282.0 | 4,489 | **7,180** | 0 | **never**, 10 | 8.5 | 3.6 | 7.8 | missed |
| | 32 | | 61.2 | 449 | 0 | 0 | 0, **never** | 14.1 | 0.6 | 2.1 | missed |
| `studio-dailies` | 16 | 14.6 | 17.6 | 272 | 0 | 0 | 5, 0 | 5.9 | 0.2 | 1.0 | met |
| `exchange-bursts` | 16 | 10.3 | 71.2 | 1,188 | 0 | 0 | 2, then **never** four times | 7.9 | 3.7 | 7.8 | missed |
| | 32 | | 30.0 | 469 | 0 | 0 | 2, 1, 4, 7, 3 | 12.4 | 0.3 | 0.8 | met |
| `island-sale` | 16 | 13.7 | 19.5 | 157 | 0 | 0 | **never**, 0 | 6.5 | 0.3 | 1.0 | missed |

- **`outpost-survey`** is a true miss, and [a known one](link-capacity.md#what-is-not-solved). In the last quiet phase Perth waited 144, against 30 in the one before,
  and the other sites 5 or 6. The mean fell from 35 to 23 in those 35 s, towards a quiet level of 9.8. A second design was tried and reverted.
- **`straits-settlement`, starved,** failed 5,307 operations at Jeddah, 659 at Colombo, 409 at Valletta, 298 at Hamburg, 256 at Oakland and 251 at Busan.
  All but 269 were in `settlement`, its heaviest phase. The run ended at its quiet level. With the CPU that it needs it failed none, but this
  shows that **a thin link and a shortage of CPU together still fail requests**, at sites with no cap too.
- **`straits-settlement` on 32 cores** was at 21 to 23 for the 20 s after its last surge, against a quiet level of 21.9. Its last three stretches of 5 s were 26, 24 and 34.
- **`island-sale`** is alike: after its first surge came 15, 12, 13, 14 and 23, against 11.5, and the sites with no cap were slower too.
  We traced neither relapse. Our guess is that a replica had caught up and was being taken back as a reader.
- **The thin site can take longer than the whole.** Dakar took 10 and 17 s in `middle-voter`. In `exchange-bursts` on 32 cores, Istanbul was not back by the end of any lull,
  and waited 720 during its auctions. It was back 8 s into the last phase.

Earlier, the simulation at a fifth of the rate failed nothing, with means of 59, 26.6, 57.8, 18.0, 25.6 and 17.3 in the table's order. `outpost-survey` never
came back there either. Real processes at 8b213a4 gave 60.7 for `straits-settlement` and 58.3 for `outpost-survey`.

## 3. No caps: missed

The aim was a mean within 1.2 times the limit, or 2.5 ms of it. Each ran once, with seed 1, on 16 cores beside another lab.
**The host withheld about a quarter of the machine during all of them**, so these runs say little of what the store does with enough CPU.
The last column is [the simulation's](shared-transactions.md#how-far-from-the-limit), from an earlier build at half the rate, and is the better guide to the plans.

| workload | rate | limit | mean | of the limit | p99 | failed | wrong | used | late | simulated, of the limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `three-ways` | 0.5 | 39.4 | 52.0 | 1.32 | 194 | 0 | 0 | 7.3 | 0.9 | |
| `documents` | 1 | 10.2 | 16.0 | 1.57 | 142 | 0 | 0 | 5.3 | 0.6 | |
| `couriers` | 1 | 51.2 | 81.8 | 1.60 | 338 | 0 | 0 | 7.7 | 0.8 | 1.25 |
| `exchange` | 1 | 36.1 | 89.5 | 2.48 | 561 | 0 | 0 | 8.7 | 1.9 | 1.20 |
| `caravan` | 1 | 10.5 | 26.7 | 2.54 | 187 | 0 | 0 | 6.9 | 1.2 | 1.47 |
| `clearing-house` | 1 | 14.6 | 104.8 | 7.2 | 561 | 0 | 0 | 5.8 | 1.8 | 1.66 |
| `depots` | 1 | 34.3 | 323.0 | 9.4 | 3,621 | **73** | 0 | 8.1 | 4.5 | 1.26 |

`flash-sale`, `follow-the-sun`, `hover` and `nightfall` were **not run**, for want of time.

- Four of five miss in the simulation too, where CPU is free. That excess is the second or two after each change of phase, and disks and hops inside a site.
- The rest grows with the lateness, so we guess that most of it is starvation. That is not shown.
- `depots` has 21 nodes. Its failures were all transfers in `restocking`: 31 at Jakarta, 26 at Manila and 16 at Karachi.
- `clearing-house` stayed at 160 to 330 through both of its clearing phases, whose limits are 22 and 30. The simulation of the same commit, at the same
  rate and rows, settled at 27 and 36, with a mean of 23.6 for the run. So neither the plans on offer nor contention explains it. Transfers waited longest, and our guess is
  that leaders did not gather, since they [stay where they are](reservations.md#not-known) when every loop looks busy. We did not keep the plans, so this is **open**.

These workloads need a run each with the machine to themselves.

## 4. Packet loss: met where UDP passes

On separate machines, the day's mean was 11.1, 11.0 and 11.3 with no loss, 2% and 5%. The aim was 1.25 times at 2%, and no wait of 2 s at 5%; the slowest took 0.8 s.
Where UDP is blocked it is **missed**, because TCP holds back everything behind a lost segment: 10.5, 19.7 and 106. [packet-loss](packet-loss.md) has every run.

## 5. Night at twice the rate: missed

On 15 machines, night fell at 1.25 times the rate with no failure. At 1.5 times 220,418 operations failed, and at twice 722,016.
A node's loop uses only one core, and every replica applies every write, so [requests are refused](overload.md) once the loops are full.
No handover of the final build stopped its group for over 1.0 s, although under overload requests queued for up to 3.4 s around a switch.
[reservations](reservations.md#measured) has every run.

## What it cost

The main job is as quick as it was. `harbourline.yaml`, at half the rate and a quarter of the length, was run with each build in turn, and used the same CPU:

| build | means |
| --- | --- |
| before, 654249d | 28.4, 25.6, 27.0 |
| after, ad060ca | 27.5, 25.8, 27.5 |

- With no caps, a bulk load on virtual machines [takes 50 to 70 s](link-capacity.md#false-capacities), where it took 30 to 32.
- A first surge can [attract a leader into a thin site](link-capacity.md#what-is-not-solved) before its link is learned. At 4 Mbit/s, 105 operations failed.
- The backlog of a voter in the background [can break the 2 s failover](bugs.md#found-by-reading-the-code-that-feeds-followers).
