# The benchmark after cheaper moves and two polling threads

**Summary.** On the slower kind of machine the whole day takes **27.2 to 27.7 ms**, and nothing fails. 1b7a7205 took 31.5, 46.4 and 570 ms there, and failed 248,000 requests in one run. The goal of 22.5 is not met.
The nodes write a third fewer bytes, and use 7% less CPU. No answer was wrong.

`shapeshift bench workloads/harbourline.yaml --seed N --node-binary BUILD`, alternately, with one generator for both builds, on a virtual machine of 32 cores and one disk. These are all the runs, in order.
Latencies are means in ms, with the p99 in brackets, and a failure counts as 10 s. "Withheld" is the time for which the machine's CPUs waited for its host's.

| build | seed | day | closure | night | morning | **whole run** | failed | CPU, µs | written, GB | switches | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1b7a7205 | 3101 | 7.5 | 9.7 | 114 | 18.5 | **31.5** (264) | 0 | 201 | 122 | 156 | 88 |
| dfa99ffd | 3101 | 8.1 | 9.1 | 95.0 | 16.6 | **27.2** (220) | 0 | 185 | 91 | 122 | 12 |
| 1b7a7205 | 3102 | 8.2 | 9.6 | 1,004 | 2,782 | **570** (7,963) | 247,851 | 197 | 140 | 256 | 135 |
| dfa99ffd | 3102 | 7.8 | 9.9 | 96.2 | 16.6 | **27.7** (216) | 0 | 185 | 84 | 166 | 84 |
| 1b7a7205 | 3103 | 11.9 | 9.5 | 181 | 20.7 | **46.4** (510) | 0 | 200 | 142 | 194 | 45 |
| dfa99ffd | 3103 | 7.6 | 9.3 | 96.5 | 17.6 | **27.6** (243) | 0 | 185 | 89 | 132 | 21 |

The host withheld more from 1b7a7205 in each pair, which may explain part of the gap. That build has taken 25.3 to 33.3 ms [on an earlier day](cost-of-v0.2.1.md). In dfa99ffd's first run, 2,077 requests were retried after errors; we did not find out why.

[The cost of moves](cost-of-moves.md) and [the pollers](pollers.md) say what each change gains by itself.

## What is left

Against [the simulation's 20.8 ms](where-the-time-goes.md), the median run loses 5.3 ms at night, 0.4 by day, 0.5 in the closure and 0.5 in the morning. Its p99 is over the aim of 200 ms.
