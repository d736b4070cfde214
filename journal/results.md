# What the day costs

**Summary.** This records the benchmark's results, and decides nothing. The main workload, Harbourline, is a day of changing traffic in five regions.
At its full rate v0.3.0 has a mean latency of **27.0 ms,** against 35.5 for the release before. These are medians of three runs. In two runs each it took 21.1 ms with `--clock-error=5ms`, and 35.1 with the best fixed protocol.
In short runs at 0.3 of the rate, etcd took 8.8 times as long. Earlier releases and other workloads follow.

## v0.3.0 against v0.2.1

`shapeshift bench workloads/harbourline.yaml --seed 4201 --node-binary BUILD`, alternately, with the later build's generator and lab for both. The seed had not been used before.
The machine was of the same kind as [below](#v030-beside-the-alternatives), and was prepared in the same way. These are all the runs, in order, and no answer was wrong.

| build | day | closure | night | morning | **whole run** | slowest | failed | CPU, µs | written, GB | switches | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1b7a7205 | 108 (1,171) | 698 (2,671) | 2,121 (10,000) | 2,597 (10,000) | **1,070** (10,000) | 10,000 | 671,855 | 182 | 131 | 326 | 1,135 |
| f1e43bf4 | 7.7 (157) | 36.3 (408) | 89.3 (285) | 16.0 (189) | **36.6** (371) | 1,118 | 0 | 171 | 78 | 133 | 413 |
| 1b7a7205 | 7.4 (155) | 9.5 (196) | 100 (371) | 17.2 (206) | **28.3** (230) | 1,300 | 0 | 199 | 132 | 156 | 4 |
| f1e43bf4 | 6.7 (155) | 9.0 (196) | 89.5 (293) | 16.7 (198) | **25.7** (202) | 1,026 | 0 | 173 | 79 | 111 | 5 |
| 1b7a7205 | 8.4 (159) | 9.4 (196) | 135 (510) | 16.9 (200) | **35.5** (350) | 2,470 | 0 | 201 | 136 | 171 | 9 |
| f1e43bf4 | 7.3 (157) | 9.0 (196) | 95.7 (342) | 16.1 (196) | **27.0** (218) | 1,330 | 0 | 175 | 81 | 138 | 6 |

**The goal of 22.5 ms is missed,** as are those of 24 ms for the worst run, 200 ms for the p99 and 130 µs. The later build was quicker in each pair, with 13% less CPU and 40% fewer bytes written.
The first pair had a crowded host, which withheld far more from 1b7a7205, so only the other two compare the builds. The median is 23% below `rowaa`'s, which ran on another machine; the aim is 25%.

## v0.3.0 beside the alternatives

Commit d10f579c, which is a few fixes short of the release. Fifteen nodes and the generator shared one virtual machine of 32 cores and one disk, with fsync on. Most of its memory was touched once beforehand.
These are all the runs, and the two tables took turns. No answer was wrong. Latencies are means in ms, with the p99 in brackets, and a failure counts as 10 s.
CPU is the nodes', for each operation. "Withheld" is the CPU time that the machine's host took away.

At the full rate and length, where nothing failed:

| | seed | day | closure | night | morning | **whole run** | slowest | CPU, µs | written, GB | switches | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--clock-error=5ms` | 4111 | 4.7 (90) | 6.7 (159) | 77.2 (230) | 11.5 (177) | **21.1** (189) | 962 | 182 | 74 | 78 | 31 |
| `--protocols rowaa` | 4111 | 6.8 (157) | 9.2 (198) | 141 (367) | 18.9 (237) | **36.5** (285) | 1,052 | 181 | 79 | 46 | 36 |
| `--clock-error=5ms` | 4112 | 4.7 (86) | 6.3 (157) | 78.5 (247) | 11.7 (171) | **21.2** (196) | 953 | 179 | 78 | 71 | 7 |
| `--protocols rowaa` | 4112 | 6.8 (157) | 9.1 (196) | 128 (289) | 17.1 (222) | **33.7** (247) | 953 | 179 | 81 | 35 | 20 |

| `long-night.yaml`, with `--retention=30s` | day | night | **late** | whole run | slowest | CPU, µs | written, GB | switches | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 4111 | 8.8 (159) | 93.4 (259) | **103** (276) | 86.4 (261) | 1,438 | 334 | 74 | 71 | 6 |
| seed 4112 | 8.3 (157) | 87.9 (239) | **97.1** (230) | 81.3 (230) | 804 | 329 | 73 | 73 | 2 |

The long night meets its aim of 75 GB. **It misses those of 88 ms and 220 µs, and vouched clocks miss theirs of 18.5 ms.**

At `--rate-scale 0.3 --time-scale 0.1 --rows-scale 0.2`, [as before](#against-etcd-and-the-first-version), with the first working version and etcd 3.7.4:

| store | seed | day | closure | night | morning | **whole run** | failed | median get by day | CPU, µs | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e0a18e8 | 4101 | 44.3 (358) | 15.4 (309) | 1,476 (10,000) | 8,048 (10,000) | **1,358** (10,000) | 105,490 | 1.86 | 829 | 46 |
| d10f579c | 4101 | 15.6 (183) | 13.5 (239) | 83.5 (330) | 23.4 (163) | **29.6** (251) | 0 | 0.67 | 338 | 1 |
| etcd | 4101 | 263 (518) | 273 (545) | 217 (545) | 258 (518) | **257** (537) | 0 | 253 | | 0 |
| e0a18e8 | 4102 | 52.4 (412) | 15.3 (305) | 104 (412) | 26.2 (185) | **44.9** (338) | 0 | 1.88 | 652 | 1 |
| d10f579c | 4102 | 14.7 (157) | 12.4 (212) | 84.7 (338) | 25.1 (198) | **29.3** (251) | 0 | 0.68 | 354 | 2 |
| etcd | 4102 | 264 (518) | 275 (553) | 218 (561) | 259 (510) | **258** (537) | 0 | 253 | | 1 |
| e0a18e8 | 4103 | 46.3 (293) | 21.5 (391) | 114 (444) | 26.9 (187) | **47.7** (375) | 0 | 1.85 | 633 | 8 |
| d10f579c | 4103 | 11.9 (155) | 12.8 (218) | 83.9 (338) | 23.7 (167) | **28.4** (251) | 0 | 0.60 | 339 | 0 |
| etcd | 4103 | 260 (510) | 272 (545) | 215 (537) | 256 (506) | **255** (528) | 0 | 251 | | 0 |

The medians are 29.3 ms, against 47.7 for the first version and 257 for etcd. The first run was also the machine's first. It was stopped after 120 s, when it had reported but not yet ended.

## At the full rate

This section and those after it are of earlier releases.

`shapeshift bench workloads/harbourline.yaml --seed N`: 300 s and 29.2 million operations, with fsync on. Fifteen nodes of 2 GB and the generator shared a virtual machine of 32 cores that ran nothing else.
Most of its memory was touched once beforehand, for all builds alike, since the first run on a fresh machine is otherwise slow. Each build ran with its own lab and generator.
376ec710 is the release before. "`rowaa`" is `--protocols rowaa`, and "5 ms" is `--node-flag=--clock-error=5ms`.

These are all the runs, in their order: six on one machine, and six on another. No answer was wrong. Latencies are means in ms, with the p99 in brackets, and a failure counts as 10 s.
CPU is the nodes', for each operation. "Withheld" is the CPU time that the machine's host took away.

| build | seed | day | closure | night | morning | **whole run** | slowest | failed | median get by day | CPU, µs | switches | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 376ec710 | 521 | 21.7 (192) | 25.2 (228) | 251 (987) | 44.8 (502) | **72.5** (635) | - | 8,229 | 7.01 | 216 | 184 | 218 |
| dca79a35, `rowaa` | 521 | 7.8 (159) | 9.9 (198) | 127 (301) | 17.8 (218) | **34.2** (249) | 960 | 0 | 1.08 | 200 | 52 | 20 |
| dca79a35, 5 ms | 521 | 5.1 (96) | 7.0 (159) | 84.1 (245) | 12.2 (179) | **22.8** (204) | 807 | 0 | 0.98 | 200 | 88 | 15 |
| dca79a35 | 521 | 7.3 (157) | 9.7 (198) | 117 (473) | 18.2 (222) | **32.0** (313) | 1,930 | 0 | 1.05 | 200 | 176 | 10 |
| 376ec710 | 522 | 11.8 (169) | 18.7 (220) | 254 (1,188) | 26.6 (264) | **65.6** (528) | - | 28,785 | 3.76 | 222 | 192 | 5 |
| dca79a35, `rowaa` | 522 | 8.2 (159) | 10.1 (198) | 148 (602) | 20.0 (322) | **38.9** (362) | 1,687 | 0 | 1.08 | 197 | 51 | 46 |
| 97d7ee2f, 5 ms | 522 | 4.9 (86) | 7.3 (159) | 76.7 (222) | 11.8 (175) | **21.3** (189) | 900 | 0 | 0.96 | 196 | 91 | 69 |
| 97d7ee2f | 522 | 7.3 (157) | 9.4 (198) | 91.1 (293) | 15.7 (181) | **26.2** (208) | 935 | 0 | 0.94 | 197 | 162 | 8 |
| 376ec710 | 523 | 10.0 (163) | 15.2 (212) | 335 (1,974) | 43.1 (528) | **82.3** (905) | - | 36,062 | 2.74 | 223 | 208 | 4 |
| 97d7ee2f, `rowaa` | 523 | 6.9 (155) | 9.2 (198) | 123 (268) | 16.7 (212) | **32.6** (234) | 814 | 0 | 0.88 | 196 | 48 | 4 |
| 97d7ee2f, 5 ms | 523 | 4.7 (86) | 7.1 (159) | 81.3 (251) | 11.5 (173) | **22.1** (204) | 1,026 | 0 | 0.89 | 196 | 88 | 23 |
| 97d7ee2f | 523 | 7.7 (157) | 9.3 (198) | 87.0 (285) | 16.1 (185) | **25.5** (200) | 1,009 | 0 | 0.92 | 196 | 132 | 11 |

- **Only 376ec710 failed requests.** All but two were refusals.
- **The night is still uneven.** With no flag it took 117 ms on the first machine, where `rowaa`'s once took 148, and 87 to 91 on the second. [The shared disk](night-disk.md) is suspected, but was not watched.
  The builds differ too, so these runs cannot tell the build from the machine.
- **The gain over `rowaa`** is 23% between the medians. It is 7% and 22% in the two pairs that shared a machine and a seed. In those the night's p99 was 57% and 6% above `rowaa`'s.
  `rowaa` was not run with `--clock-error`.
- **A calm run is no faster than [the best before](memory-size.md#at-full-length),** of 25.7 ms.

## Against etcd and the first version

These ran in turn on one such machine, at `--rate-scale 0.3 --time-scale 0.1 --rows-scale 0.2`: 30 s and 876,000 operations each. Nothing failed, and no answer was wrong.
The first version, e0a18e8, ran with its own lab and generator. etcd 3.7.4 is five members behind the same delays, with its leader in the best site.
Each of its runs followed one of 8197c5ee, and the CPU withheld was counted for the two together.

| store | seed | day | closure | night | morning | **whole run** | median get by day | CPU, µs | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e0a18e8 | 501 | 13.9 (159) | 21.3 (330) | 113 (502) | 27.4 (196) | **38.7** (350) | 1.48 | 589 | 80 |
| 8197c5ee | 501 | 39.3 (264) | 18.6 (264) | 95.4 (367) | 30.9 (189) | **41.4** (293) | 9.15 | 376 | 454 |
| etcd | 501 | 270 (528) | 282 (561) | 224 (561) | 263 (528) | **264** (545) | 259 | | |
| e0a18e8 | 502 | 72.3 (379) | 30.1 (354) | 162 (676) | 44.0 (264) | **70.1** (502) | 9.15 | 512 | 719 * |
| 8197c5ee | 502 | 31.7 (379) | 14.8 (222) | 85.4 (346) | 24.3 (163) | **35.0** (317) | 1.35 | 427 | 165 |
| etcd | 502 | 264 (518) | 279 (561) | 225 (569) | 267 (537) | **262** (545) | 253 | | |
| e0a18e8 | 503 | 39.3 (309) | 14.3 (305) | 119 (502) | 27.5 (204) | **44.1** (350) | 1.91 | 617 | 76 * |
| 8197c5ee | 503 | 13.9 (155) | 12.6 (239) | 82.3 (334) | 25.2 (161) | **28.7** (247) | 0.69 | 411 | 27 * |
| etcd | 503 | 261 (506) | 271 (537) | 215 (528) | 258 (518) | **255** (528) | 251 | | |

\* Counted together with a run of the next section.

The medians are 35.0 ms, against 44.1 for the first version and 262 for etcd. **With seed 501 the first version was the faster,** on a host that withheld far less from it.
The day phase lasts 8 s here, so the time spent switching weighs ten times what it does at full length. etcd has no such cost.

## With thousands of groups

At 8197c5ee, on the same machine, one run each. Nothing failed, and no answer was wrong. This is Harbourline at `--rate-scale 0.3 --time-scale 0.25 --seed 510`:

| groups | day | closure | night | morning | **whole run** | median get by day | CPU, µs | switches | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as the store splits them | 9.21 (163) | 13.9 (218) | 79.7 (313) | 17.6 (167) | **26.4** (216) | 1.19 | 452 | 114 | 719 * |
| `--groups 3000 --node-flag=--no-merging` | 8.35 (155) | 8.59 (196) | 87.6 (334) | 20.8 (169) | **26.1** (212) | 0.79 | 523 | 10,668 | 76 * |

**The pair does not show that 3,000 groups are free,** because the host was far noisier around the first. The second is 6% above the 24.6 ms of an [earlier run](runs.md) with a few dozen.

Then 15 nodes held 20,000 groups of two small rows, with `--no-merging` and seed 511. The host withheld at most 27 s. Every site used every key. For 40 s there were 5,700 gets and 150 puts a second,
then for 32 s a night of 750 and 3,750, and then 20 s of the first mix. Last, under 750 puts a second, the node that led the most groups was killed and started again, and only the other sites' clients ran.

| | measured |
| --- | --- |
| starting, splitting and loading | 77 s |
| groups under `owner` 2 s before nightfall, and 10, 20 and 29 s after | 5, 19,952, 19,983 and 19,983 of 20,001 |
| the day and the night: mean, p99 and slowest | 47.0, 224 and 544 ms, with 42,415 switches |
| the 20 s after the night | 44.7, 202 and 516 ms, with 20,545 switches |
| `shapeshift groups`, three times under load | 1.21, 1.33 and 1.19 s |
| the slowest request when the leader of 3,236 groups was killed | 1.34 s |
| its restart, until it served | 4.6 s |

## With snapshot reads

Half the rate, seed 1, one run each, on 32 cores that ran nothing else. The first two are full length, and etcd's is 0.15 of it. Nothing failed
and no answer was wrong. Mean latency in ms, with the p99 in brackets.

| | Shapeshift | `rowaa`, the best fixed protocol | etcd |
| --- | --- | --- | --- |
| by day, each region reads its own keys | 9.7 (165) | 7.7 (157) | 297 (741) |
| a port closes, and one range is hot | 10.8 (200) | 10.3 (200) | 301 (627) |
| at night, every region writes everywhere | 86 (259) | 123 (297) | 235 (594) |
| morning | 16.6 (179) | 16.8 (210) | 296 (717) |
| **the whole day** | **26.6** (202) | **33.3** (243) | **286** (659) |

The host withheld 421 s of CPU from the first run, 166 from the second and none from etcd's. That may be why the switching run's day is slower than
`rowaa`'s, where earlier pairs were level, but it was not shown. Shorter runs against the build before are in [snapshot-reads.md](snapshot-reads.md).

## The baseline

`baseline` is e0a18e8, the first commit at which `harbourline.yaml` ran to its end with right answers. It could
not hold half the rate: in three shortened runs (`--time-scale 0.14`) its mean was 1893, 3410 and 2265 ms, and at least
363,115 operations failed in each. [cpu.md](cpu.md) has the steps from there. It was not run at full length.

Against dfd7bb1, alternately on one machine of 32 cores, at `--rate-scale 0.5 --time-scale 0.2`:

| seed | `baseline`: mean, ms | failed, of 2.9 million | dfd7bb1: mean, ms | failed | CPU that the host withheld, s |
| --- | --- | --- | --- | --- | --- |
| 1 | did not end in 200 s | | 33.1 | 0 | 359 and 168 |
| 2 | 2,405 | 681,761 | 28.3 | 0 | 83 and 12 |
| 3 | 2,414 | 684,913 | 27.4 | 0 | 6 and 14 |

## The figures at the end of the first round

At 8234305, fsync on, 15 nodes and the generator on one virtual machine of 32 cores. No answer was wrong in any run. "Withheld" is the
seconds of CPU that the machine's host took away. Waits are in ms, and these are all the runs that were made.

| `harbourline.yaml` | day | closure | night | morning | **whole run** | p99 | failed | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| half rate, seed 1 | 8.28 | 10.5 | 83.8 | 15.2 | **25.4** | 204 | 0 | 144 |
| seed 2 | 7.12 | 9.69 | 83.1 | 14.9 | **24.6** | 200 | 0 | 3 |
| seed 3 | 7.38 | 10.5 | 92.1 | 18.0 | **27.2** | 222 | 0 | 274 |
| `--protocols rowaa`, seed 1 | 7.20 | 10.0 | 119 | 15.6 | **32.1** | 228 | 0 | 13 |
| 88122b9, before these changes, two hours earlier and briefly profiled | 7.99 | 10.2 | 85.5 | 16.1 | 25.7 | 202 | 0 | 72 |
| full rate, half length, seed 1 | 7.87 | 10.7 | 90.8 | 18.6 | **27.2** | 216 | 0 | 1 |
| full rate, full length, seed 2 | 9.36 | 16.7 | 270 | 21.3 | **66.7** | 518 | 57,094 refused, of 29 million | 1 |

| short runs | ours: mean | failed | the other: mean | failed |
| --- | --- | --- | --- | --- |
| against `baseline`, alternately, half rate, `--time-scale 0.14` | 28.0, 30.9, 27.0 | 0 | 54.4, 38.2, 1,771 | 0, 0, 331,825 |
| against etcd at half rate, its `--time-scale 0.15` | as above | 0 | 276.8 | 0 |
| against etcd at 0.8 of the rate, `--time-scale 0.15` | 28.6 | 0 | 325.1 | 5,771 |
| alone at 1.3 times the rate, likewise | 134.7 | 42,984 | | |

**The baseline is far better than we had recorded**, when the host leaves it alone: it collapsed only in its third run, from which 286 s were withheld.

| aim | measured | |
| --- | --- | --- |
| a mean of 1.10 times the reference of 21.2 | 1.16 to 1.28 | **missed** by 1.3 to 3.9 ms |
| 25% below the best fixed protocol | 23% for the calm run, and 21 and 15% for the others | **missed** |
| below the best static plan for each group, 30.9 | yes | met |
| the p99 guard: each phase against `rowaa`'s | at night 281, 257 and 330 against 261; the other phases at most 1% above | held in the calm run; **7 and 26% over** at night in the others |
| the full rate, with no failure and within 1.25 times that mean | held at half length; at full length the first 25 s of night overloaded it, and it then settled near 150 | **missed** |
| local reads by day: p50 under 1 ms, p99 under 5 | 1.01 to 1.13, and 6.3 to 23, with held reads and the generator's lateness | **missed** |
| a tenth of etcd's wait | 9.0 to 10.2 times lower in the short runs at half rate, and 11.4 at 0.8 | about met |
| the highest rate held | ours 0.8, and 1 in one run of two; etcd 0.5, and not 0.8 | |
| `kill:singapore-1` at the closure's peak | other sites: none failed, the slowest took 1.0 s; 69 failed in Singapore | met |
| under 2 GB a node | 1.65 GB, 400 µs of CPU and 1,235 bytes between sites an operation; 1.9 GB and 215 µs at the full rate | met |

**[The fourth round](turn-order.md) is not shown to have moved the mean at half rate.** Its calm run is no better than the calm runs below. The night's best seconds are
lower (82 to 85 ms, where they were 87), but that run had bursts to 100 ms every 5 to 10 s, which were not traced. Flushes of fifteen nodes to one disk are a suspect, and so is
the new wait for a prefetch. The reason for the misses is the same as before: the machine is full, and [the profile](cpu.md#the-third-round) is flat.

## The round before

At 9011fe7, `shapeshift bench workloads/harbourline.yaml --rate-scale 0.5`, full length, fsync on, 15 nodes and the generator on 32 cores.
Nothing failed and no answer was wrong. Two later commits change how reads are retried around faults, and were not timed.
**The host was noisy**: it withheld 120, 139 and 247 s of CPU from the three switching runs, and 1,348 and 287 s from `rowaa`'s two,
against 18 to 45 s in most of the earlier runs below.

| | mean, switching | mean, `rowaa` | p99, switching | p99, `rowaa` |
| --- | --- | --- | --- | --- |
| day | 7.48, 7.62, 8.01 | 11.3, 7.99 | 157, 157, 157 | 167, 159 |
| port closure | 9.60, 10.0, 10.3 | 12.3, 9.93 | 198, 198, 200 | 204, 200 |
| night | 80.4, 80.4, 80.6 | 126, 120 | 247, 249, 251 | 281, 255 |
| morning | 15.8, 15.4, 15.9 | 18.0, 16.6 | 177, 175, 179 | 218, 210 |
| **whole run** | **24.2, 24.4, 24.7** | **35.9, 32.6** | 198, 200, 200 | 241, 226 |

| aim | measured | |
| --- | --- | --- |
| a mean of 1.10 times the reference of 21.2 | 1.14 to 1.16 | **missed** by 0.9 to 1.4 ms |
| 25% below the best fixed protocol | 25% in the fairer pair, whose `rowaa` had the noisier host; 21 to 23% on a quiet one | **not shown** |
| below the best static plan for each group, 30.9; p99 no worse than `rowaa`'s | yes, in every phase | met |
| the full rate, with no failure and within 1.25 times that mean | 55.1 ms, and 10,997 of 14.6 million refused, all at night (one run at half length) | **missed** |
| local reads by day: p50 under 1 ms, p99 under 5 | 1.37 to 1.58, and 6.9 to 9.3, with held reads and 0.5 ms of the generator's lateness; 0.94 and 4.7 at a tenth of the rate | **missed** |
| a tenth of etcd's wait | 23.4 against 242.8, below | met at a tenth of the rate |
| under 2 GB a node | 1.8 GB; 399 µs of CPU and 1,230 bytes between sites an operation, and 214 µs at the full rate | met |

**The [third round](cpu.md#the-third-round) did not move the mean at half rate**, as far as runs on different hosts can tell, and that page
has the profile. What it moved is the full rate: from 92 ms and 0.34% refused to 55 ms and 0.08%, and the morning there from 189 ms to 26.
The night at half rate settles at 87 to 88 ms where its plans allow 75. About one of those is a flaw of the model: the accounts' groups are near a
tie between plans, and choose differently, so a transfer reads from the slowest reader and then writes to the slowest writer (195 ms, against about 175).

### etcd

At c9f6d65, both on the same 14 cores, one run each. etcd is five members behind the same delays, with its leader in the best site.

| `--rate-scale`, `--time-scale` | ours: mean, ms | failed | etcd: mean, ms | failed |
| --- | --- | --- | --- | --- |
| 0.1, 1 | **23.4** | 0 | **242.8** | 0 |
| 0.3, 0.2 | 41.1 | 0 | 282.2 | 0 |
| 0.4, 0.2 | 96.1, beside other work | 0 | 336.6 | 681 |

So on 14 cores etcd holds 0.3 of the rate and we hold 0.4, the highest tried. The tenfold gain needs processors to spare: at 0.3 it is sevenfold.

## Harbourline's day, earlier

At 26aa882, `--rate-scale 0.5`, full durations, default policy, fsync on. Fifteen nodes, the delaying network and the
generator shared a virtual machine of 32 cores that ran nothing else. Seeds 1 to 3, alternately with `--protocols rowaa`. Each run
was 14.6 million operations, with none failed and none wrong. Waits are in milliseconds, one for each seed. The machine's host
kept it waiting for 259 s of CPU in the first run, and for 18 to 45 s in the others.

| | mean, switching | mean, `rowaa` | reference | p99, switching | p99, `rowaa` |
| --- | --- | --- | --- | --- | --- |
| day | 8.21, 7.15, 7.27 | 7.13, 7.02, 7.02 | 5.4 | 159, 155, 155 | 157, 157, 157 |
| port closure | 10.3, 9.55, 9.93 | 9.26, 9.23, 9.28 | 8.8 | 200, 198, 200 | 198, 198, 198 |
| night | 84.1, 80.9, 80.5 | 120, 116, 118 | 83.6 | 264, 251, 259 | 358, 241, 249 |
| morning | 15.4, 15.2, 15.1 | 16.3, 16.1, 16.2 | 5.4 | 179, 177, 175 | 206, 206, 206 |
| **whole run** | **25.4, 24.1, 24.2** | **32.0, 31.1, 31.5** | 21.2 | 202, 200, 200 | 226, 218, 222 |

The reference is what the delays alone allow with four-hop writes, instant switches and no ramps between phases.
The means are 1.14 to 1.20 times it, and 21 to 23% below `rowaa`'s. No phase's p99 is more than 4.3% above `rowaa`'s.

- **All the gain is at night.** By day the controller picks `rowaa` for what is read, and is a little slower than it.
- **The night settles at 86 to 91 ms**, where the plans that it chose would allow a little under 80. The rest is queues,
  syncs and batching, on the half-dozen passes through a loop that a write makes.
- **The morning is three times its reference**, for `rowaa` too. Its first 10 s are a ramp that still has the night's
  writes in it. It settles at 6.8 ms.
- In the closure's second half, reads of the hot range averaged 2.7 to 3.3 ms, and at most 3.9 ms from the worst site.
- Local reads by day had a p50 of 1.54, 1.16 and 1.13 ms, and a p99 of 14.1, 5.4 and 5.3. That counts those held behind a
  write, and about 0.4 ms of the generator's lateness.
- A run had 118 to 126 switches, at most 8 of one key. The slowest operation took 1.0, 1.6 and 1.0 s.
- The model was within 1% for the median group at the end. What it predicted for a switch was off by 15 to 17% at the
  median, and within 15% or 2 ms for 54 to 58% of them. Weighted by the mix that then came, that is 98%.
- The nodes used 395 to 399 µs of CPU an operation, and at most 1.9 GB each. About 1,230 bytes crossed between sites an operation.

At 805156d the same runs gave 24.4, 24.7 and 24.4 against 32.7, 31.8 and 31.6, with one night's p99 14% over. **So the
second round of [cpu.md](cpu.md) did not move the mean**, as far as runs on different hosts can tell. It was for the peaks.

### Higher rates

At 828e93c, one run each. No answer was wrong.

| | day | closure | night | morning | whole run | failed |
| --- | --- | --- | --- | --- | --- | --- |
| `--rate-scale 0.75 --time-scale 0.3` | 8.7 | 11.8 | 92.2 | 18.9 | 28.2 | 0 |
| `--rate-scale 1`, full length | 9.7 | 14.4 | **293** | **189** | **92.2** | **98,997** of 29 million |

**The full rate is missed.** The machine carries 150,000 operations a second in the closure, at 217 µs of the nodes' CPU each over the
day, but not the night's 50,000 keys written a second: see [cpu.md](cpu.md). Nearly all the failures are refusals. Over half came
in the morning's ramp, as the load was falling; the groups' return to `rowaa` is suspected, and has not been traced.

### Faults at the closure's peak

At 828e93c, `--rate-scale 0.5 --time-scale 0.3 --fault 35s:...`, one run each. Every row was read back, and no answer was wrong.
These are the four other sites, for 20 s from the fault, or until the cut was healed after 10.

| fault | failed | p99, ms | slowest, ms | in the site itself |
| --- | --- | --- | --- | --- |
| `kill:singapore-1` | 0 | 206 to 239 | 1,266 | 79 writes in flight had an unknown outcome |
| `kill:rotterdam-2` | 0 | 214 to 293 | 1,178 | 74 likewise |
| `kill:singapore` | 0 | 317 to 404 | 1,281 | |
| `cut:rotterdam` | 0 | 214 to 232 | 1,113 | its clients waited for the heal, and 1,685 failed |

### The other fixed protocols, and etcd

At f5d41dc, `--rate-scale 0.1 --time-scale 0.25`, one run each, on a noisier machine. None failed. etcd is five members behind
the same delays, with its leader in the best site.

| | switching | `owner` | `quorum` | etcd |
| --- | --- | --- | --- | --- |
| mean | 25.8 | 53.0 | 117.7 | 241.1 |
| p99 | 220 | 185 | 293 | 485 |

So `rowaa` is the best fixed protocol, and etcd waits 9.3 times as long.

### The collapse

One run at 202e95e stalled at the closure's peak and never recovered, with 4 million operations failed. It was not
reproduced exactly, but four causes of just such a run were found on that machine and mended: huge pages that stalled the loops,
handlers that starved them, a generator that retried without limit, and a collector that froze it. See
[overload.md](overload.md) and [cpu.md](cpu.md). **That machine still cannot carry half the rate**, since its host takes a quarter of its
CPU. The last try there was a night that began at once: 1.3% of operations failed, all in the first 12 s, and the mean was 516 ms.

## Other workloads

`shapeshift bench workloads/W.yaml --rate-scale 0.5`, full durations, seed 1, on a 32-core virtual machine. None had a
failed operation or a wrong answer. These are single runs, not three seeds. Those marked * shared the machine with a second
cluster, which adds a millisecond or two. Waits are in milliseconds.

| workload | commit | mean | reference | ratio | seconds to come within 20% of the settled mean |
| --- | --- | --- | --- | --- | --- |
| `follow-the-sun` * | c5a477b | 33.3 | 27.9 | 1.19 | 2, 1, 1 |
| `follow-the-sun` | 202e95e | 32.7 | 27.9 | 1.17 | 2, 2, 1 |
| `three-ways` * | c5a477b | 44.2 | 42.9 | 1.03 | |
| `hover` | 377e9d8 | 60.7 | 66.2 | 0.92 | 0 and 1, for the two lasting changes |
| `saturate` | c5a477b | 39.3 | 35.5 | 1.11 | |
| `parcels-and-scans`, half length | 377e9d8 | 35.5 | 29.5 | 1.20 | |
| `clearing-house` | 377e9d8 | 25.5 | 18.8 | 1.36 | 2 for each sudden change |
| `caravan` * | 377e9d8 | 17.1 | 11.1 | 1.54 | 2 for the sudden change |

In the first row's second phase the mean left that band again, and stayed inside only from 10 s.

**Two of our own workloads miss the 1.30 that the others meet.** Their phases are 20 to 30 s, their waits are short, and the
reference counts no ramps, no start and no disks. `clearing-house` settles at 12.7, 29.2, 38.4 and 4.7 ms, against 10.6, 31.1,
42.3 and 2.5. `caravan` settles at 15.6, 15.8 and 9.0, against 12.6, 12.6 and 8.5, and spends its first 2 s at 45 to 72 while a
table that loaded too quickly to be cut is cut. `parcels-and-scans` showed writes of 200 KB being held for a second for the
sake of a standby behind a thin link. Single values are no longer held; it has not been run since.

### Hovering

No group switched during the 120 s of swings. The mean there was 65.2 ms: 52.1 when low and 78.3 when high. With
`--protocols rowaa` * it was 67.1. `owner` and `quorum` were not run; the reference puts them at 85 and 122, and `rowaa` at 80.
When the writes returned, every group had chosen `owner` within a second, and settled at 87 ms where `rowaa` waits 150.
The first lasting change needed no switch. [Three hops](three-hops.md) moved the crossover just past this file's swings, so
it tests the rule less than it was meant to. The swings in [switching-rule.md](switching-rule.md) straddle the new one.

### Three tables, two protocols

With `--protocols rowaa,quorum,owner` *, `three-ways` gave 45.6 (377e9d8) and 43.5 (c5a477b, seed 2), against the reference's
48.1. It was meant to end with a different protocol for each table, and **it does not**: `berth` goes to `owner`, not `quorum`.
Measurement agrees with the controller:

| `berth`, 60% writes | reads | writes | mean |
| --- | --- | --- | --- |
| as chosen, `owner` | 87.3 | 105.6 | 98.3 |
| `--protocols quorum` | 76.1 | 134.0 | 110.8 |

With four hops `quorum` would have won, at 120 ms by arithmetic. Three hops help `owner` more. We kept the faster write.

### A site behind an overfull link

`saturate` at half rate takes most of the machine, so the variants were run with `--rate-scale 0.25 --rows-scale 0.5`, which
keeps the ratio of the data to the link. "Back" is the seconds from the flood's end until Singapore's mean stayed under 10 ms.

| protocols | rate | commit | flood's mean | limit | Singapore in the flood | back | a node's memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all | 0.5 | c5a477b | **60.2** | 84.3 | 105 | **45** | 1.9 GB |
| all, seed 2 * | 0.25 | c5a477b | 60.4 | 84.3 | 135 | 38 | 1.8 GB |
| all * | 0.25 | 377e9d8 | 62.8 | 84.3 | about 130 | 58 | 1.7 GB |
| three | 0.25 | 26aa882 | 75.8 | 105.3 | 95 | 29 | 1.7 GB |
| three, `--node-flag=--no-queue-terms` | 0.25 | 26aa882 | 253.9 | | 283 | over 80 | 1.7 GB |
| three * | 0.25 | c5a477b | **113.2** | 105.3 | 122 | 27 | 1.7 GB |
| three, `--node-flag=--no-queue-terms` * | 0.25 | c5a477b | 160.8 | | 214 | 63 | 1.8 GB |

The last two ran side by side and starved the machine: their generators were 6 and 17 ms late on average, where 0.5 is usual.
The two above them ran alone, but on a machine with background work (2 and 30 ms late).
One more, at half rate on a machine that others were using, collapsed in the flood for lack of CPU (0b41b47, before the
second round of [overload.md](overload.md)).

Before these commits Singapore was back after 76 s in one run (values of 10 KB), and not within 80 s in another. Three things
wasted its link:

- **Logs longer than the data.** A leader kept up to 192 MB for a copy whose group held 50. It now gives up a log, and any
  snapshot that the log follows, once finishing would take more bytes than starting again. That never happens to a copy whose
  link is quicker than its group's writes.
- **Old versions in snapshots**, a fifth of their size. One that follows an abandoned one now has next to none.
- **Splits that the lagging copy asked for**: see [splitting.md](splitting.md).

Singapore also starts every run behind, since the rows are loaded faster than its link can take them. It read locally from 32 s
into the first calm at half rate, and not at all before the flood in most runs at a quarter. In those, the store had no queue
to notice: it was not yet waiting for Singapore.

Loading had a cost without any thin link too. A standby yielded to other traffic as soon as half a megabyte waited for it,
which one batch of rows is. It then fell so far behind as to need a snapshot, and `harbourline`'s day began with 11 s of reads
from abroad, against 2 to 5 s without that rule (one run each, at a tenth of the rate). It must now be 2 s late as well.
