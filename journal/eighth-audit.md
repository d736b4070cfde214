# The eighth audit

**Summary.** Commit `9dba461d` was checked from outside against [the frozen promises](../test/audit/promises.md), by a model that read the documents and none of the store's code.
Apart from what `recover` did and announced, and one recovery that was told a lie, no acknowledged write was lost and no wrong value was read.
Of 66 promises, 63 were tested, and 10 were broken. Two breaches are new: an old disk that [used to rejoin by itself](#what-is-new) now needs `recover`, and a node once exceeded `--memory-mib`.

## Method

Every node was its own process, on ten cores of one machine. Neither kit was changed. **Every cluster's data was in memory,** so syncs cost next to nothing unless a scenario delayed them.
The times are therefore kinder than a real disk's, and do not show that the late requests of [the seventh audit](seventh-audit.md) are cured.

**Operators' commands.** All 114 scenarios of [test/audit/operators](../test/audit/operators/README.md), which takes no seed, replayed 346,750 acknowledged writes and 504,223 reads. 94 passed at their first run.
Most ran side by side, up to 14 at a time, on cores shared with other work: typically 21% of the CPU was idle, and at worst 5%. The floods, `thousand-groups`, `limits` and `slow-disk` ran in turn.

**Faults under load.** One run of the 14 usual scenarios, with seed 20270112: 974,212 requests answered, 99,835 refused and 18,359 of unknown outcome, with 76 faults or
bouts of them, and 2,467 pins, splits and merges. All 30 planted violations were found. `restart` and `mayhem` broke promises. Other work may have shared the cores for the first four minutes.

With seed 20270113, chosen beforehand, `sole-leader`, `blips`, `transfers`, `crowd` and `thin-link` broke no promise: 232,666 requests answered, with judged delays of at most 1.53 s. The table below leaves them out.
There was no time for `refill` with that seed, or for seed 20270114.

**The cases that showed the newest bugs** were played again, once each. None showed its bug.

| case | result |
| --- | --- |
| Limited reads, alone and beside a put, over 100 groups of large values | All 9 were answered. |
| A backup that is under way during `recover`, with an empty and with a lagging group | It failed as "compacted", and the older file was kept. Both controls were as before. |
| Reads at old revisions after `recover`, in rebuilt and healthy groups | Of 6,616, 4,922 were the same, 1,694 "compacted", and none different; likewise after a split, a merge and a restart. With no recovery all 6,436 were the same. |
| A copy of a rejected replica misses `check --trust`, after a wipe and in a new site | The rejected value was never served. |
| Voters in a site of 28 nodes are paused throughout `recover` | They served nothing when they woke. |

## What is new

**`old-disk-removed` needs an operator.** One site of three is cut off for over a minute, while the others serve. They are then killed, the cut heals, and within 10 s all are back, one with an old disk.
The node that was cut off waits for that one, which cannot get a new ID without it. Nothing was served for 45 s, until `recover`. The scenario stops there, so its answers were not replayed, nor its other two rounds played.
It failed 3 of 3 runs, and 1 of 1 on `b7037b72`. On that commit's parent, `614ea296`, it passed 2 of 2. So it is a price of [stopping given-up nodes](bug-given-up-nodes-serve.md), and one node's long cut is enough for it.

**`flood-streams` took a node to 1,756 MiB,** with a `--memory-mib` of 1,600. Two repeats took 1,293 and 1,224 MiB, and one run of `614ea296` took 1,224. The cause was not found.

## Results

The first run of each scenario counts.

| promise | result | evidence |
| --- | --- | --- |
| P1 | kept | 462,144 writes in the first kit. |
| P2 | **BROKEN** | Only after `recover`: `recover-torn` left 647 transactions in part, and `recover-random` 221. They listed every one. |
| P3 to P9 | kept | P6, P7 and P8: at most 0.92, 1.70 and 1.35 s. |
| P10 | **BROKEN** | As before: `init` (a power cut and one wiped node of three). New: `old-disk-removed`. |
| P11, P12 | kept | P12: at most 1.12 s. |
| P13 | **BROKEN** | Only with delayed syncs. After a kill, four writes in turn took 2.2 to 3.3 s with syncs of 100 to 300 ms, 9.5 s with 0.7 s, and 23 s with 1.5 s. Otherwise at most 1.15 s. |
| P14 | kept | At most 0.62 s. |
| P15 | **BROKEN** | One drain in `outrun-far` had a request of 2.12 s, on crowded cores; that scenario does not judge it. In `refill`, at most 1.08 s. |
| P16 | kept | At most 6.5 s. |
| P17 | **BROKEN** | As before. A restart while another voter is down: `restart` (300 requests), `restarts`, `waiting`, `slower-disks`, and every `stops-*` but `stops-random`. After a long outage: `long-down-and-cut`, `long-down-and-paused`, `long-one-node-down`, `long-one-site`. |
| P18 | **BROKEN** | As before: `recover-alone`, `shrink`. |
| P19 to P29 | kept | P27 and P28 also in all six `outrun-*`. "Compacted" is now [the documented answer](../docs/failures.md) for revisions that a recovery may have lost, and is not counted against P28, whose words do not allow it. |
| P30 | kept | Not tested after `recover`. |
| P31 | **BROKEN** | As P2. |
| P32 to P34 | kept | P34: at most 1.11 s. |
| P35 | **BROKEN** | As before: `stops-copies-killed`, `init`, and those four `long-*`. Also `old-disk-removed`. And in `mayhem` one node was wiped and two others restarted within 3 s; 25 groups still waited for its disk three minutes later, so their final contents were not checked. That looks like [the known wait](bug-empty-disk-excuse.md), but their voters were not recorded. |
| P36 to P41 | kept | P37 for exactness only. |
| P42 to P45 | kept | `clock-*`, `power*`, `packet-loss`, `slow-disk`. P42 not with an old disk, drift or certificates. |
| P46 to P48 | not tested | No benchmark was run. |
| P49, P50 | kept | `etcd`, `stm`, `limits`. |
| P51 | **BROKEN** | Once, in `flood-streams`. In the four floods no bystander's request failed, or took over 0.64 s. |
| P52 to P55 | kept | |
| P56 | kept | Recoveries lost acknowledged writes, up to 1,523 in one, and announced every lost key. |
| P57 | **BROKEN** | As before: `recover-fence`, 148 stale reads and 148 acknowledged writes after a false `--they-are-off`. |
| P58 to P66 | kept | |

"Kept" means that these runs did not break it. The [known issues](../README.md#known-issues) have breaches that neither kit provokes.
