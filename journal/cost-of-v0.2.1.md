# What the fixes since 74f1ac49 cost

**Summary.** At the full rate the whole run shows no cost. The morning is about 0.5 ms slower in the two quiet pairs, and an operation takes about 1% more CPU.

These are all the latest runs, in order, with `--seed 1101` and the method below. No request failed, and no answer was wrong. 972e20c9 has [one arena for malloc](bug-malloc-arenas.md).

| build | day | closure | night | morning | **whole run** | slowest | CPU, µs | switches | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 74f1ac49 | 33.1 (872) | 10.1 (198) | 106 (354) | 18.3 (226) | **36.9** (375) | 1,535 | 197 | 169 | 299 |
| 972e20c9 | 7.0 (157) | 9.4 (198) | 87 (245) | 16.1 (187) | **25.3** (200) | 993 | 197 | 126 | 5 |
| 74f1ac49 | 8.0 (155) | 9.4 (198) | 91 (313) | 15.6 (185) | **26.4** (208) | 1,058 | 196 | 136 | 4 |
| 972e20c9 | 7.1 (157) | 9.3 (198) | 126 (586) | 16.0 (189) | **33.3** (350) | 2,102 | 198 | 155 | 5 |
| 74f1ac49 | 7.2 (157) | 9.2 (198) | 104 (358) | 15.6 (183) | **28.7** (259) | 1,484 | 195 | 139 | 9 |
| 972e20c9 | 7.2 (157) | 9.4 (198) | 98 (342) | 16.1 (200) | **27.6** (241) | 1,203 | 197 | 134 | 3 |

## An earlier comparison

At night 74f1ac49 failed requests in two runs of three, and f6170a8e in none.

`shapeshift bench workloads/harbourline.yaml --seed 801`, alternately, on a virtual machine of 32 cores that ran nothing else. These are all the runs, in order. No answer was wrong.
Latencies are means in ms, with the p99 in brackets, and a failure counts as 10 s. "Withheld" is the time for which the machine's CPUs waited for its host's.

| build | day | closure | night | morning | **whole run** | slowest | failed | CPU, µs | switches | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 74f1ac49 | 23.0 (395) | 11.2 (200) | 383 (4,686) | 31.5 (408) | **92.5** (1,270) | - | 55,407 | 186 | 263 | 936 |
| f6170a8e | 7.7 (157) | 9.3 (198) | 103 (354) | 15.8 (181) | **28.8** (251) | 1,170 | 0 | 194 | 133 | 49 |
| 74f1ac49 | 12.0 (167) | 9.1 (196) | 153 (510) | 16.2 (189) | **40.0** (379) | 1,817 | 0 | 195 | 181 | 7 |
| f6170a8e | 7.5 (157) | 9.3 (198) | 149 (684) | 15.9 (185) | **38.1** (387) | 3,106 | 0 | 196 | 173 | 5 |
| 74f1ac49 | 8.1 (157) | 9.3 (198) | 2,195 (10,000) | 575 (10,000) | **526** (10,000) | - | 1,033,279 | 193 | | 7 |
| f6170a8e | 7.4 (157) | 9.6 (198) | 110 (375) | 17.7 (212) | **30.5** (276) | 1,252 | 0 | 196 | 153 | 37 |

The first run was starved by its host. In every night the one disk took 500 to 1,100 MB/s, and the processors waited for it for up to 15% to 22% of the time, the more the slower the night.
So this machine's disk is at [its limit](night-disk.md), and the nights are slower than [the headline figures](results.md).

## The first fixes

While a port was closed, gets were slower in every usable run, by 0.2 to 1.8 ms. Both builds failed many requests in some runs.

`shapeshift bench workloads/harbourline.yaml --seed 601`, at its full rate, alternately, on a virtual machine of 32 cores that ran nothing else. a1a288a6 has every change to plain reads and writes; later ones are to leases, restores and recovery.
These are all the runs, in order. Each exited with 0. Latencies are means in ms.

| build | day, get of own ship | day, put of own ship | closure, get of a hot key | closure, put of one | failed | switches | CPU, s | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 74f1ac49 | 14.9 | 185.8 | 86.9 | 284.7 | 1,179,813 | 315 | 6,962 | 1,788 |
| a1a288a6 | 1.42 | 157.8 | 3.16 | 187.6 | 0 | 152 | 8,371 | 4 |
| 74f1ac49 | 1.41 | 154.3 | 2.96 | 187.9 | 290,980 | 237 | 8,447 | 6 |
| a1a288a6 | 1.37 | 158.8 | 3.52 | 190.4 | 266,152 | 248 | 8,320 | 138 |
| 74f1ac49 | 1.89 | 159.9 | 2.87 | 187.0 | 0 | 166 | 8,434 | 8 |
| a1a288a6 | 1.32 | 153.6 | 4.69 | 193.4 | 0 | 178 | 8,272 | 177 |

The first run was starved by its host, and says nothing of the build. The other two with failures had none by day. They look like [the collapses of the night](night-disk.md), and were not traced.

## The later fixes

From 87ac63d7 to 551a6f92, writes gained a second queue for admission and a count for revocations, and leaders count ceilings by boot. No cost shows.
These are all the runs, in order, with `--seed 701 --time-scale 0.5 --rows-scale 0.5`. No request failed. Restores later added 8 bytes to each operation in memory, which was not timed.

| build | mean | p99 | slowest | switches | CPU, s | withheld, s |
| --- | --- | --- | --- | --- | --- | --- |
| 87ac63d7 | 31.3 | 239 | 1,185 | 144 | 4,214 | 136 |
| 551a6f92 | 25.4 | 198 | 1,116 | 121 | 4,203 | 7 |
| 87ac63d7 | 25.7 | 200 | 1,261 | 134 | 4,199 | 5 |
| 551a6f92 | 25.8 | 206 | 1,003 | 125 | 4,172 | 2 |
| 87ac63d7 | 27.0 | 212 | 1,174 | 126 | 4,207 | 5 |
| 551a6f92 | 28.7 | 243 | 2,221 | 156 | 4,205 | 3 |

From d7c60b98 to 39cdb93e, each write gained a last revision, each request a check for keys of ended leases, and each append a bound for deep buffers. The whole run shows no cost.
The morning was slower in two pairs of three, which was not traced. These are all the runs, in order, with `--seed 901 --time-scale 0.4 --rows-scale 0.5`. No request failed. The workload has no leases and no Auth.

| build | day | closure | night | morning | whole run | p99 | slowest | CPU, µs | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d7c60b98 | 17.9 | 11.9 | 162 | 23.2 | 45.5 | 440 | 2,731 | 193 | 137 |
| 39cdb93e | 8.5 | 11.4 | 106 | 22.0 | 31.2 | 276 | 1,779 | 191 | 40 |
| d7c60b98 | 8.0 | 10.8 | 89 | 17.3 | 26.7 | 212 | 1,260 | 193 | 5 |
| 39cdb93e | 7.9 | 10.7 | 107 | 26.6 | 31.5 | 301 | 1,464 | 195 | 4 |
| d7c60b98 | 8.6 | 11.5 | 125 | 19.8 | 34.8 | 342 | 2,102 | 190 | 70 |
| 39cdb93e | 7.7 | 11.2 | 114 | 39.7 | 34.8 | 346 | 2,253 | 193 | 22 |

From 4579a0be to ea5e8b10, locks gained an interval tree, reads an allowance of locks, and requests a bound for deep buffers. No cost shows.
These are all the runs, in order, with `--seed 1001 --time-scale 0.4 --rows-scale 0.5`. No request failed.

| build | day | closure | night | morning | whole run | p99 | slowest | CPU, µs | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4579a0be | 17.4 | 12.1 | 113 | 18.6 | 34.8 | 305 | 1,489 | 197 | 104 |
| ea5e8b10 | 8.1 | 11.2 | 92 | 18.4 | 27.8 | 208 | 1,154 | 195 | 26 |
| 4579a0be | 8.6 | 10.7 | 86 | 17.6 | 26.3 | 200 | 1,151 | 194 | 15 |
| ea5e8b10 | 7.7 | 10.6 | 87 | 17.2 | 26.2 | 202 | 1,148 | 195 | 7 |
| 4579a0be | 7.9 | 10.3 | 89 | 17.4 | 26.6 | 202 | 1,145 | 194 | 6 |
| ea5e8b10 | 7.8 | 10.6 | 88 | 17.3 | 26.3 | 202 | 1,209 | 195 | 6 |

## Other costs

Those are in each bug's file. The main ones are that `recover` can take 32 s when it rebuilds nothing, and a confined prefix with too few survivors takes no writes.
