# The sixth audit

**Summary.** Commit `9c5e956` was checked from outside against [the frozen promises](../test/audit/promises.md), by a model that read the documents and none of the code.
Apart from what `recover` did and announced, and one recovery that was told a lie, no acknowledged write was lost and no wrong value was read. Of 66 promises, 9 are broken.
All were tested, seven of them for the first time. No regression was shown. Two things were not known before:

- **On slow disks a clean restart outlasts its own [last word](bug-restart-outage.md).** With syncs of 0.7 s the stop went on for 5 s after the word, and the boot took 13 s. Every group then waited for the third voter.
- **During a drain behind a thin link, requests took up to 3.1 s,** on crowded cores. The cause was not found.

That commit had a fix for clean restarts which [has since been undone](bug-restart-outage.md). So `restart`, `restarts` and the clean stops below wait for the third voter again, and break P17.

## Method

Every node was its own process, on ten cores of one machine, whose disk was shared with other work. Requests and answers were recorded and replayed on a model.

**Faults under load.** One run of the 14 usual scenarios, with seed 20270109: 1,149,734 requests answered, 40,322 refused and 9,315 of unknown outcome, with 76 faults or
bouts of them, and 2,475 pins, splits and merges. All 30 planted violations were found. No request was late. The slowest sync took 186 ms, in `in-flight`, and otherwise 100 ms.
Up to six of the new scenarios ran beside it, at the lowest priority and with their disks in memory. That kit is unchanged, and is not in this repository.

**Operators' commands.** All 95 older scenarios of [test/audit/operators](../test/audit/operators/README.md), and 19 new ones, in 123 runs that replayed over 375,000 acknowledged writes and 550,000 reads.
That kit takes no seed. The older ones ran 13 at a time, with about a fifth of the CPU idle, and no sync took over 86 ms. The floods, `thousand-groups`, `slow-disk` and `limits` ran in turn, beside at most two others.
Eleven scenarios fail, and are named below. These were run more than once:

| scenario | runs | why |
| --- | --- | --- |
| `waiting`, `outrun-gone` | failed, passed | They ran `check` with a node dead. They now start it first. |
| `recover-behind` | failed, passed | The checker took the start of a listed range for a lost key. The saved list was right. The second run need not have had such a range. |
| `invariant` | failed, passed | Its first patch overwrote a stack frame, so the node died with status 2. |
| `clock-all`, `clock-one` | stopped twice, passed; passed twice | A clock that was set as a node started did not last. That is now checked. |
| `stops-random` | passed twice | |
| `outrun-drained` | passed twice | Again alone, for P15. |

**Two old bugs are now provoked from outside.** On eb287c6, `clipped-deleted` takes the wrong branch 29 times of 30, and `old-disk-hearsay` loses 573 acknowledged writes. Both pass on this commit.
Two earlier forms of the second could not remove the node, and a third served from the old disk but did not count the loss.

**Clean stops** were played with the third voter killed, paused or cut off. With the node's own disk, all 33 restarts within 20 s served 1.8 to 2.1 s after the start; on `6b514af`, five of five did not serve (three more do not count, as a stray signal had woken the paused voter).
With an old copy, an empty disk, or the stopped disk used a second time, nothing was served until the third voter was back, and nothing was lost.

## Results

| promise | result | evidence |
| --- | --- | --- |
| P1 | kept | |
| P2 | **BROKEN** | Only after `recover`: `recover-torn` left 487 transactions in part, and `recover-random` 514. They listed every one. |
| P3 to P9 | kept | |
| P10 | **BROKEN** | As before: `init` (a power cut and one wiped node of three) waited for `recover --lost`. |
| P11, P12 | kept | |
| P13 | **BROKEN** | Only with every disk slow. After a kill, four writes in turn had succeeded after 2.5 to 3.4 s with syncs of 100 to 300 ms, 28 s with 0.7 s, and 23 s with 1.5 s. Otherwise at most 1.27 s. |
| P14 | kept | |
| P15 | **BROKEN** | **New.** Two of the 16 drains in `outrun-*` had a request of over 2 s: 2.45 and 3.08 s, soon after the flood. None failed. Those scenarios do not judge that, and the cores were crowded. Alone, one run took at most 1.08 s. `refill` took at most 1.10 s. |
| P16 | kept | At most 7.5 s. |
| P17 | **BROKEN** | **New:** `slower-disks`, as above, at 0.7 and 1.5 s. As documented: `stops-long` (a stop of 24 s; a voter that fails after the stop; two stops at once), `long-down-and-paused`, `long-down-and-cut`, `long-one-node-down` and `long-one-site`. Now kept in `restart`, `restarts` and `waiting`. |
| P18 | **BROKEN** | As before: `recover-alone`, `shrink`. |
| P19 to P26 | kept | |
| P27, P28 | kept | In all six `outrun-*`, `outrun-hasty` and `outrun-wiped` included. |
| P29 | kept | |
| P30 | kept | Not tested after `recover`. |
| P31 | **BROKEN** | As P2. |
| P32, P33, P34 | kept | |
| P35 | **BROKEN** | One voter wiped and another restarted: two groups in `mayhem`, and all in `stops-copies-killed`. Also `init`, and the four `long-` scenarios. No node exited by itself. |
| P36 to P41 | kept | P37 for exactness only. |
| P42 | kept | `clock-one`, `clock-all`: nine jumps each, of 0.3 s to 400 days, with kills, pauses and cuts. No calm request failed after a jump, or took 0.4 s. Not with an old disk, drift or certificates. |
| P43 | kept | `power`, `power-single`: 20 rounds each, in which ext4 was shut down with no flush, at times again during the boot. A file that was not synced was lost each time. The device itself tore and reordered nothing. |
| P44 | kept | No wrong answer at up to 20% loss. At 5%, writes' median and 99th percentile went from 37 and 89 ms to 47 and 179. |
| P45 | kept | |
| P46 | kept | `hover` at a fifth of its rate: no switch in two minutes of swings. |
| P47 | kept | `saturate` at a tenth: of 1,958,485 operations none failed or took over 0.64 s. The mean recovered 19 s after the flood, and that of the slowest site after 71 s. |
| P48 | kept | `three-ways` at a fifth, in its second half: its tables' means were 6.8, 112.2 and 47.1 ms, and 8.6, 112.5 and 46.7 under the best single protocol for each. These three rows rest on `shapeshift bench`, with one node in each site and one run each. |
| P49 | kept | `etcd`: 15,000 random requests, 1,185 of them refused, got the answers and errors of etcd 3.7.4. Also `stm`. Not `Compact`, `RangeStream` or the services that are unimplemented. |
| P50 | kept | |
| P51 | kept | In `flood-puts` none of bystanders' 3,117 requests failed, or took over 0.31 s. Memory peaked at 1,479 MiB. |
| P52, P53, P54 | kept | |
| P55 | kept | `invariant`: status 70 within 0.2 s, from five places, the admin's and clients' handlers among them. That nothing more is sent or saved was not observed directly. |
| P56 | kept | |
| P57 | **BROKEN** | As before: `recover-fence`, 93 stale reads and 93 acknowledged writes after a false `--they-are-off`. |
| P58 to P66 | kept | |

## A shorter check of a later commit

Commit `0a0732b6`, which has the later fixes to retained history and lacks the fix for clean restarts, was checked in the same way. Nothing was run twice.

**Faults under load.** 13 of the 14 scenarios finished, with seed 20270110: 1,205,141 requests answered, 68,462 refused and 12,523 of unknown outcome. All 30 planted violations were found.
Of the first twelve, only `restart` broke a promise. `mayhem` broke: P35. `two-bad-disks` was stopped for lack of time, and has no verdict.

**Operators' commands.** 32 scenarios ran on six cores, up to four at a time (`slow-disk` and `flood-puts` alone), and replayed 170,297 acknowledged writes and 251,786 reads. 27 passed.
No wrong answer was given. The only acknowledged writes lost were 1,552 in one round of `recover-random`, which gave up three sites of five and announced every lost key.

| promise broken | evidence |
| --- | --- |
| P10 | As before: `init`. |
| P15 | As before: one of the 12 drains in `outrun-*` had a request of 2.37 s, in `outrun-drained`, which does not judge that. The others took at most 0.83 s, and none failed. The cause was [found later](bug-snapshot-ahead-of-entries.md). |
| P17 | A restart while another voter is down waits again: `restart` (294 requests), `restarts`, `waiting`, and three rounds of `stops-copies-killed`. |
| P18 | As before: `shrink`. |
| P35 | As before: the empty disk in `stops-copies-killed`. |

**Not run:** the benchmarks, and the other 82 scenarios, among them every `long-*`, `slower-disks`, `etcd`, and every `recover*` but `recover-random`. So this says nothing new of the breaches of P2, P13, P31 and P57 above.
