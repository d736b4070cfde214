# The fifth audit

**Summary.** Commit `8dee8cd` was checked from outside against [the frozen promises](../test/audit/promises.md), by a model that read the documents and none of the code.
Apart from what `recover` did and announced, and one recovery that was told a lie, no acknowledged write was lost and no wrong value was read. Of 66 promises, 22 are broken and 7 were not tested.
Three causes were not known before. The first has since been [fixed](bug-rehearsal.md), and the third [in part](bug-slow-disk-elections.md); see [the later run](#again-on-later-fixes).

- **A delete that finds nothing can share another write's revision.** This is a regression.
- **After half a minute with no majority, one absent node stops the whole cluster,** even a node that no longer votes anywhere. This is a regression too, and is documented as `lapse`.
- **When every disk's syncs take 0.2 s, elections do not end.** This is old. It alone breaks nine promises of time.

## Method

Every node was its own process, on ten cores of one machine, whose disk was shared with other work. Requests and answers were recorded and replayed on a model.

**Faults under load.** One run of the 14 usual scenarios, with seed 20270107: 1,080,530 requests answered, 35,804 refused and 11,500 of unknown outcome, with 78 faults or
bouts of them, and 2,572 pins, splits and merges. All 30 planted violations were found. One or two new scenarios at a time were being tried on the same cores. That kit is unchanged, and is not in this repository.
For some 50 s of `faults` the machine's syncs took 200 to 570 ms, which was no part of the plan. The cause was not found; two small clusters of the new scenarios were starting just then. Every late request of that scenario was sent while they were slow.

**Operators' commands.** One run of each of the 62 older scenarios of [test/audit/operators](../test/audit/operators/README.md), a dozen at a time; 55 passed. They replayed about 150,000 acknowledged writes and 260,000 reads.
One of the seven failures was a false alarm: `recover-torn` did not know that `recover` now names a confined prefix's keys by their group's bounds. It was run three more times while that check was corrected,
failing once and passing twice. `limits` passed, but its bystanders waited 5.8 s on the crowded cores, which it does not judge. Run again alone, they waited 0.13 s.

**33 new scenarios** were run on this commit and on an earlier one, from before the fixes that they test. The floods and `thousand-groups` had the cores to themselves on this commit, and shared them in most runs on the earlier one.

| scenario | earlier | `8dee8cd` |
| --- | --- | --- |
| `empty-deletes` | passes | **fails**, in both runs |
| `long-down-and-paused`, `long-down-and-cut`, `long-one-node-down`, `long-one-site` | pass | **fail** |
| the 14 other `long-` scenarios, in which the documents say that service returns unaided | pass | pass |
| `slow-disks` | fails | **fails**, in both runs |
| `outrun-hasty` | fails | **fails** |
| `branches` | fails: untaken branches are "too large" | those are answered; **fails** on a race |
| `flood-puts` | fails: 3,556 MiB | within 1,400 MiB; **fails** its bystanders |
| `barred-names`, `outrun-wiped`, `outrun-down`, `flood-streams`, `flood-compact`, `flood-comparisons` | fail | pass |
| `outrun-drained` | fails: the move waits for history for over 3 minutes | passes |
| `ignore-value-burst` | passes; on eb287c6 it stops every node | passes |
| `slow-disk`, `thousand-groups` | pass, so they say nothing of any fix | pass |

Some were changed after a run. `outrun-down` and `outrun-drained` gave a new node only retired addresses to join, and the second then waited for the system group to obey `--sites`.
`branches` passed with an answer of 52 MiB, which is within the store's margin, and was raised to 64. `flood-puts` was run three times, in three forms, as P51 says.

**`clipped` and `old-disk-removed` still do not provoke their bugs on eb287c6.** Some 18,000 random writes over keys one byte apart did not either, nor did a second way to remove a voter. Those attempts are not kept.

## Results

| promise | result | evidence |
| --- | --- | --- |
| P1 | kept | |
| P2 | **BROKEN** | Only after `recover`: `recover-torn` left 638 transactions in part. It listed every one. Kept otherwise. |
| P3, P4, P5 | kept | |
| P6, P7 | **BROKEN** | **New, slow disks.** `faults`: with syncs of 200 to 570 ms, and one node restarted, groups were leaderless on and off for some 40 s. 302 and 33 requests were late or failed. Kept otherwise. |
| P8, P9 | kept | |
| P10 | **BROKEN** | It catches up before it answers, but `init` (a power cut and one wiped node of three) waited for `recover --lost`. |
| P11 | kept | |
| P12, P13 | **BROKEN** | **New, slow disks,** as P6: 4,583 and 5,991 requests. Kept otherwise: `rolling-kills` took at most 1.15 s, and `thousand-groups` 0.71 s. |
| P14, P15, P16 | kept | |
| P17 | **BROKEN** | **New:** with one of three sites down and a second paused or cut off for 42 s, the two serve nothing afterwards until the first returns or is given up. So in one site of three nodes. **New, slow disks:** in `slow-disks`, with one of three killed, service took 13 and 16 s to return with syncs of 100 ms, and had not after 20 s with 200 or 300 ms. As before: `restart` (300 of 359 requests), `restarts`, `waiting`. |
| P18 | **BROKEN** | `recover-alone`, `shrink`: a cluster's only member waits after a restart, until `recover --yes`. |
| P19, P20, P21 | kept | |
| P22 | **BROKEN** | **New.** A `DeleteRange` with `prev_kv` that finds nothing is answered at a revision that another write has: once in `crowd`, and 173 and 223 times in `empty-deletes`. [The documents](../docs/etcd.md#revisions) say that it takes its own. |
| P23 | **BROKEN** | **New,** as P22: sorting those writes by revision does not give their order. No other answer differed from the model's. |
| P24, P25, P26 | kept | |
| P27, P28 | **BROKEN** | `outrun-hasty`: 39 reads were told "compacted" of revisions under a minute old, after the last replica with the history was wiped before the others had fetched it. |
| P29 | kept | |
| P30 | kept | Not tested after `recover`. |
| P31 | **BROKEN** | As P2. Kept otherwise. |
| P32 | kept | |
| P33, P34 | **BROKEN** | **New, slow disks,** as P6: 2,218 requests met locks of leaderless groups, and 3,092 reads were late or failed. No lock was left afterwards. |
| P35 | **BROKEN** | **New,** as P17. In `long-one-node-down`, five nodes of six, with every voter of every group, served nothing after 42 s apart, for want of the sixth. Also `init`. No node exited by itself. |
| P36 | kept | |
| P37 | kept | Exactness only. |
| P38 | kept | |
| P39, P40 | **BROKEN** | **New, slow disks,** as P6: 15 requests at the restarted node were late or failed, and 48 writes got "too many requests". |
| P41 | kept | |
| P42 | not tested | |
| P43 | not tested | |
| P44 | kept | No wrong answer at up to 20% loss. At 5%, on crowded cores, writes' median and 99th percentile went from 42 and 103 ms to 58 and 319. |
| P45 | **BROKEN** | **New, slow disks,** as P6: five requests took up to 2.33 s while a node flapped. With one disk slow or stuck, `slow-disk` took at most 0.71 s. |
| P46 | not tested | |
| P47 | not tested | |
| P48 | not tested | |
| P49 | not tested | But for `concurrency.STM` and untaken branches, which worked. |
| P50 | **BROKEN** | `branches`: 17 writes that another writer sent down a branch with an answer of 64 MiB were applied, and got "request timed out". The documents allow that, and the promise does not. |
| P51 | **BROKEN** | `flood-puts`: 16 of bystanders' 2,566 requests got "too many requests", though none waited over 0.36 s and memory held. With the flooder held to three cores, none failed. With it in the kit's own process, which may have held up the proxy, 10 failed and one took 2.6 s. |
| P52, P53, P54 | kept | |
| P55 | not tested | |
| P56 | kept | In no recovery was a lost write or a partial transaction left unlisted. A confined prefix's keys are listed only as a range. |
| P57 | **BROKEN** | `recover-fence`: after a false `--they-are-off`, nodes that ran on behind a cut gave 174 stale reads and acknowledged 174 writes. Those that woke or restarted there served nothing. |
| P58, P59, P60, P61, P62, P63, P64, P65, P66 | kept | |

## Again, on later fixes

Commit `b9078d9`, with both kits unchanged and each scenario run once. Outside `recover`, no acknowledged write was lost and no wrong value was read.

**Faults under load,** seed 20270108, all 14 scenarios: 1,048,173 requests answered, 98,398 refused and 13,203 of unknown outcome, with 76 faults or bouts of them and 2,437 changes.
All 30 planted violations were found. The only late requests were the 293 of `restart`, none on a starved machine. No sync took over 71 ms.

**Operators' commands:** 77 of 95 scenarios, 13 at a time, but the floods and `thousand-groups` alone; 64 passed. They replayed about 190,000 acknowledged writes and 290,000 reads.
Not repeated: `absent-sites`, `bad-memory`, `ignore-value`, `limits`, `newcomer`, `packet-loss`, `policy`, `restore`, `restore-ahead`, `retention`, `rolling`, `rolling-followers`,
`short-retention`, `sites`, `slow-disk`, `strangers`, `twin-name` and `wide`.

**Now kept:** P22 and P23 (`empty-deletes`, `crowd`), and P50 as far as `branches` tests it. So were P6, P7, P12, P13, P33, P34, P39, P40 and P45, but the slow syncs that broke those
did not recur in `faults`, so that says little. `slow-disks` now passes: with syncs of 100, 200 and 300 ms, service returned 2.1, 2.9 and 3.3 s after a kill, which is still over P13's 2 s.

| broken | evidence |
| --- | --- |
| P27, P28 | **New: `outrun-wiped`,** which passed before. 54 reads were told "compacted" of revisions within the retention. A replica fetched no history in 82 s, twice what its link needs, while the node that had it was up. That node was then wiped. The cores were crowded, and the cause is not known. As before: `outrun-hasty`, 39 reads. |
| P10, P17, P35 | **New: `mayhem`.** Two nodes of five restarted and a third was wiped. 15 of 45 groups then served nothing for the remaining four minutes, and asked for `recover --lost`. Eleven had a restarted voter and the wiped one, which is a known issue. **In four, the two other voters that `groups` listed had never restarted.** The wiped node had led those, and three had been split in the 4 s before. The kit counts this against P35 alone. |
| P17, P35 | As before: `long-down-and-paused`, `long-down-and-cut`, `long-one-node-down`, `long-one-site`. P17 also in `restart` (293 of 384 requests), `restarts` and `waiting`. |
| P10 | As before: `init`. |
| P18 | As before: `recover-alone`, `shrink`. |
| P2, P31 | As before: `recover-torn` left 561 transactions in part and lost 672 writes. It listed them all, so the scenario passes. |
| P51 | As before: in `flood-puts`, 14 of bystanders' 2,727 requests got "too many requests". None waited over 0.49 s. Memory peaked at 1,455 MiB. |
| P57 | As before: `recover-fence`, 170 stale reads and 170 acknowledged writes after a false `--they-are-off`. |
