# What the fixes since 74f1ac49 cost

**Summary.** By day the benchmark shows no cost. While a port is closed, gets were slower in every usable run, by 0.2 to 1.8 ms; the host withheld CPU in the two worse ones, so the cause is not known.
Both builds failed many requests in some runs. The means of the night and of the whole run were not kept, so this does not replace [the headline figures](results.md).

`shapeshift bench workloads/harbourline.yaml --seed 601`, at its full rate, alternately, on a virtual machine of 32 cores that ran nothing else. a1a288a6 has every change to plain reads and writes; later ones are to leases, restores and recovery.
These are all the runs, in order. Each exited with 0. Latencies are means in ms. "Withheld" is the time for which the machine's CPUs waited for its host's.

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

## Other costs

Those are in each bug's file. The main ones are that a lease ends 5% late however long it is, `recover` can take 32 s when it rebuilds nothing, and a confined prefix with too few survivors takes no writes.
