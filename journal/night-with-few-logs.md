# The benchmark after few logs, carried resolves and values in the log

**Summary.** Each of those changes saves something by itself, but the whole day is no quicker, and its night collapses more easily than at 1b7a7205. That has since been [traced to moves, and fixed](cost-of-moves.md).
The nodes write about a tenth fewer bytes, and use 2% less CPU. No answer was wrong in any run.

## The whole day

`shapeshift bench workloads/harbourline.yaml --seed 2101 --node-binary BUILD`, alternately, with one generator for both builds, on a virtual machine of 32 cores and one disk. These are all the runs, in order.
Latencies are means in ms, with the p99 in brackets, and a failure counts as 10 s. "Withheld" is the time for which the machine's CPUs waited for its host's.

| build | day | closure | night | morning | **whole run** | failed | CPU, µs | written, GB | switches | groups at night | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1b7a7205 | 8.1 | 9.8 | 119 | 18.9 | **32.6** (268) | 0 | 201 | 128 | 147 | 53 | 149 |
| 7040ab92 | 7.8 | 9.4 | 111 | 16.2 | **30.4** (309) | 0 | 194 | 104 | 103 | 28 | 32 |
| 1b7a7205 | 8.0 | 9.4 | 139 | 16.3 | **36.3** (354) | 0 | 198 | 133 | 189 | 63 | 20 |
| 7040ab92 | 6.9 | 9.4 | 685 | 30.1 | **148** (10,000) | 309,726 | 198 | 120 | 149 | 47 | 15 |
| 1b7a7205 | 7.5 | 9.4 | 123 | 21.7 | **33.6** (322) | 0 | 200 | 126 | 180 | 71 | 9 |
| 7040ab92 | 6.9 | 9.2 | 147 | 23.1 | **38.4** (395) | 0 | 197 | 117 | 144 | 49 | 5 |

1b7a7205's nights were 87 to 126 ms [on an earlier day](cost-of-v0.2.1.md), so this machine was slower for both. 7040ab92 lacks three later changes: a standing line's longer wait, the narrower rule for easing leaders, and the monitor thread's slack.

With those changes, at `--time-scale 0.65 --seed 2103`, it was no better. These are all the runs, in order.

| build | day | closure | night | morning | **whole run** | failed | CPU, µs | written, GB | withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1b7a7205 | 7.6 | 11.2 | 192 | 32.0 | **49.6** (473) | 0 | 197 | 86 | 323 |
| 11f224c3 | 7.6 | 9.8 | 156 | 17.5 | **39.9** (420) | 0 | 191 | 82 | 70 |
| 1b7a7205 | 7.7 | 10.7 | 139 | 19.5 | **37.0** (330) | 0 | 199 | 93 | 8 |
| 11f224c3 | 7.0 | 9.5 | 227 | 36.9 | **56.4** (668) | 11,031 | 192 | 89 | 3 |
| 1b7a7205 | 8.8 | 9.3 | 96 | 19.0 | **28.0** (230) | 0 | 199 | 94 | 4 |
| 11f224c3 | 7.2 | 9.4 | 288 | 20.2 | **66.8** (831) | 40,447 | 193 | 86 | 12 |

## A guess that was wrong

We suspected that fewer groups leave a leader's threads idle. 077e39ec puts back the earlier rule, which splits as soon as a node is pressed. It collapsed as often, and was reverted.
These runs had 12 s of the day and then the night, so the load's write-back fell in the night. Each figure is the night's mean in ms, with the failures in thousands.

| | 1b7a7205 | e546aa10 | with the earlier rule |
| --- | --- | --- | --- |
| 80 s of night; 8 to 125 s withheld | | 979 (321), 610 (167), 151 (0) | 678 (164), 1,013 (332), 586 (135) |
| 70 s of night, on another such machine | 1,997 (106), 126 (0) | 2,842 (167), 117 (0), 1,110 (349) | 845 (118), 321 (51), 244 (28) |

The two rows ran at the same time, and we do not know whether their machines shared a disk. Between collapses the night took 85 to 130 ms.

## What to try next

- **The disk.** On the second machine it took about 600 MB/s, and the processors waited for it for 14% of the time. Trace each second's sync times beside the mean, and run once with the data in memory.
- **Admission.** A collapse is a plateau of 2.5 to 3.5 s with refusals, which is the wait in a line. [The window now narrows for a backlogged disk](queueing-delay.md#overload), and that was tried only in the simulation. 1b7a7205 went through stretches of 200 to 390 ms and refused nothing.
- **Borrowed segments.** Few are reused, so most syncs grow a file, which costs a write of its size too.
- **Moves at dusk.** A snapshot's values are written twice, just when the disk has least to spare.
