# The seventh audit

**Summary.** Commit `614ea296` was checked from outside against [the frozen promises](../test/audit/promises.md), by a model that read the documents and none of the store's code.
Apart from what `recover` did and announced, and one recovery that was told a lie, no acknowledged write was lost and no wrong value was read.
All 66 promises were tested, and 12 were broken. Three of those, P7, P34 and P61, were broken only on a starved machine, and were kept when it had room.

## Method

Every node was its own process, on ten cores of one machine, whose disk was shared with other work. Requests and answers were recorded and replayed on a model. Neither kit was changed.

**Faults under load.** One run of the 14 usual scenarios, with seed 20270111: 1,124,260 requests answered, 32,276 refused and 10,923 of unknown outcome, with 78 faults or
bouts of them, and 2,503 pins, splits and merges. All 30 planted violations were found. `sole-leader`, `refill` and `restart` broke promises. `two-bad-disks` broke none.

**Operators' commands.** All 114 scenarios of [test/audit/operators](../test/audit/operators/README.md), which takes no seed, replayed 334,365 acknowledged writes and 496,393 reads. 94 passed at their first run.
57 ran beside the first kit, up to six at a time, at the lowest priority and with their disks in memory. That left as little as 11% of the CPU idle, which is less than the first kit asks for.
Most of the others ran 11 at a time. The floods, `thousand-groups` and `limits` ran in turn.

Four scenarios were repeated, to tell the store's part from the machine's. The first run counts.

| scenario | first run | repeats |
| --- | --- | --- |
| `sole-leader` | Seven requests for contended keys took up to 2.90 s, after one pause of ten. Syncs took up to 189 ms, and one group held two elections in a row. | Once, alone and with disks in memory: at most 1.28 s. |
| `refill` | About a hundred requests were late, and took up to 4.28 s. Syncs took up to 293 ms, and about 15% of the CPU was idle. | Once, in the same way: none was late. |
| `long-scattered` | At the lowest priority, all five nodes served 12.0 s after the heal, where it allows 10. | Four passed. But the first node took 3.1 to 4.0 s for four writes and four reads, which was not explained. |
| `outrun-wiped` | At the lowest priority, a drain had not ended after two minutes. The starved nodes kept taking each other for down. | Three passed, with drains of at most 49 s. |

## Results

| promise | result | evidence |
| --- | --- | --- |
| P1 | kept | 564,690 writes in the first kit. |
| P2 | **BROKEN** | Only after `recover`: `recover-torn` left 409 transactions in part, and `recover-random` 11. They listed every one. |
| P3 to P6 | kept | P6: at most 0.74 s. |
| P7 | **BROKEN** | 9 of 11,678 requests, up to 3.95 s, in `refill` and `sole-leader` as above. |
| P8, P9 | kept | |
| P10 | **BROKEN** | As before: `init` (a power cut and one wiped node of three) waited for `recover --lost`. |
| P11, P12 | kept | P12: at most 1.31 s. |
| P13 | **BROKEN** | Only with slow syncs. 6 of 171,903 requests, in `sole-leader`. After a kill, four writes in turn took 2.1 to 3.4 s with syncs of 100 to 300 ms, 16 s with 0.7 s, and 23 s with 1.5 s. |
| P14 | kept | At most 0.62 s. |
| P15 | **BROKEN** | 99 of 101,182 requests, in `refill`. As [before](bug-snapshot-ahead-of-entries.md), two drains in `outrun-*` had a request of 2.7 and 3.1 s, on crowded cores. |
| P16 | kept | At most 7.4 s. |
| P17 | **BROKEN** | A restart while another voter is down: `restart` (306 requests), `restarts`, `waiting`, `slower-disks`, and every `stops-*` but `stops-random`. After a long outage: `long-down-and-cut`, `long-down-and-paused`, `long-one-node-down`, `long-one-site`. |
| P18 | **BROKEN** | As before: `recover-alone`, `shrink`. New: `long-scattered`, as above. |
| P19 to P29 | kept | P27 and P28 in the five `outrun-*` that finished, and in the repeats of the sixth. |
| P30 | kept | Not tested after `recover`. |
| P31 | **BROKEN** | As P2. |
| P32, P33 | kept | |
| P34 | **BROKEN** | 20 of 151,583 reads, up to 3.11 s, in `refill` and `sole-leader`. |
| P35 | **BROKEN** | As before: the empty disk in `stops-copies-killed`, `init`, and those four `long-*`. No node exited by itself. |
| P36 to P41 | kept | P37 for exactness only. |
| P42 | kept | `clock-one`, `clock-all`: nine jumps each. Not with an old disk, drift or certificates. |
| P43 | kept | `power`, `power-single`: 20 cuts each. |
| P44 | kept | No wrong answer at up to 20% loss. At 5%, writes' median and 99th percentile went from 38 and 86 ms to 43 and 295. |
| P45 | kept | |
| P46 | kept | `hover` at a fifth of its rate: no switch in two minutes of swings. |
| P47 | kept | `saturate` at a tenth: of 1,958,485 operations none failed or took over 0.58 s. But the thin site's reads took 125 ms for a minute after the flood, and **the mean had not recovered when the run ended,** 80 s after it. In the sixth audit it had after 19 s. |
| P48 | kept | `three-ways` at a fifth: a mean of 42.0 ms, and 55.1, 84.2 and 73.9 under `rowaa`, `quorum` and `owner`. These three rows rest on `shapeshift bench`, with one node in each site, disks in memory, and one run each. |
| P49 | kept | `etcd`: 15,000 random requests got the answers and errors of etcd 3.7.4. Also `stm`. Not `Compact`, `RangeStream` or the services that are unimplemented. |
| P50, P51 | kept | In the four floods no bystander's request failed, or took over 0.63 s. |
| P52 to P55 | kept | |
| P56 | kept | Recoveries lost acknowledged writes, up to 492 in one, and announced every lost key. |
| P57 | **BROKEN** | As before: `recover-fence`, 139 stale reads and 139 acknowledged writes after a false `--they-are-off`. |
| P58 to P60 | kept | |
| P61 | **BROKEN** | Once, in `outrun-wiped`, as above. |
| P62 to P66 | kept | |

"Kept" means that these runs did not break it. The [known issues](../README.md#known-issues) have breaches that neither kit provokes, such as a frozen reader, and a second cluster that `init` founds beside silent nodes.

## A shorter check of a later commit

Commit `b1177b41` has later fixes to recovery, backups, disputes, limited reads and retained history.

**Faults under load.** `disks`, `mayhem` and `two-bad-disks`, with the same seed and disks in memory, broke no promise: 94,331 requests answered, 18,275 refused and 3,782 of unknown outcome.

**Operators' commands.** 36 scenarios ran ten at a time, among them every `recover*` but `recover-alone`, and replayed 96,426 acknowledged writes and 152,177 reads. 33 passed.
`recover-fence` broke P57 (133 stale reads and writes), and `long-down-and-cut` P17 and P35, as before. `etcd` stopped because the real etcd timed out on a put that Shapeshift served; it was run again with disks in memory, and passed.
`recover-torn` left 587 transactions in part, and `recover-random` one, all listed. One drain in `outrun-gone` had a request of 2.7 s. The other scenarios and the benchmarks were not run on that commit.
