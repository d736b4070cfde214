# The fourth audit

**Summary.** Commit `20e7968` was checked from outside against [the frozen promises](../test/audit/promises.md), by a model that read the documents and none of the code.
Apart from what `recover` did and announced, and one recovery that was told a lie, no acknowledged write was lost and no answer was wrong. Of 66 promises, 14 are broken and 7 were not tested.
The new failures are the price of no longer trusting an empty disk: a wipe that overlaps a restart can now wait for an operator.

## Method

Every node was its own process, on ten cores of one machine. Requests and answers were recorded and replayed on a model.

**Faults under load.** One run of the 14 usual scenarios, with seed 20270105: 1,067,387 requests answered, 103,695 refused and 25,389 of unknown outcome, with 76 faults or
bouts of them, and 2,177 pins, splits and merges. All 30 planted violations were found. `mayhem` ended in the first of its three bouts. That kit is not in this repository.

**Operators' commands.** One run of each of the 55 older scenarios of [test/audit/operators](../test/audit/operators/README.md), about a dozen at a time; 46 passed. They take no seed.
With the new ones they replayed about 150,000 acknowledged writes and 240,000 reads. The kit as it was before its listed changes stops in `init`, `restore-ahead` and every
`recover` scenario but `recover-power-cut`: at the refusal to give up a majority, at status 3, or at the wait for `recover --lost`. It also raises a false alarm in `backup-partial`.

**Seven new scenarios** all pass. `mounted-over` and `old-disk-removed` failed at first through faults of their own, and were corrected: one left out a documented `replace`, and the other
left down a node that was still a member. `mounted-over`, `strangers` and `backup-elsewhere` fail on eb287c6, as they should. **`clipped`, `ignore-value` and `old-disk-removed` pass there too,**
so they do not provoke the bugs that they were aimed at, and say nothing of those fixes. `packet-loss` was not run there. `clipped`, `ignore-value` and `strangers` were made harsher
after passing on both commits, and passed on `20e7968` in every run.

## Results

| promise | result | evidence |
| --- | --- | --- |
| P1 | kept | |
| P2 | **BROKEN** | Only after `recover`: `recover-torn` left 590 transactions in part. It listed every one, and exited with 3. Kept otherwise. |
| P3, P4, P5, P6, P7, P8, P9 | kept | |
| P10 | **BROKEN** | **New.** It catches up before it answers, but may need an operator: `init` (a power cut and one wiped node of three) and `mayhem` waited for `recover --lost`. |
| P11, P12 | kept | |
| P13 | **BROKEN** | `rolling-kills`: 8 of 9 kills, each as soon as the last node's `/readyz` was 200, stopped the others for 8 s. The faults kit's longest was 1.30 s. |
| P14 | **BROKEN** | `thin-link`: 102 of 5,448 requests were late or failed, the last sent 21 s after the kill. No node logged a wait. |
| P15 | kept | |
| P16 | **BROKEN** | `switches`: 1 of 1,672 pins took 13.4 s, with no fault. It went through the farthest site, among some seven other pins a second. |
| P17 | **BROKEN** | `restart`: 298 of 356 requests failed after one of three voters restarted while another was down. Also `restarts` and `waiting`. |
| P18 | **BROKEN** | `recover-alone`, `shrink`: a cluster's only member waits after a restart, until `recover --yes`. |
| P19, P20, P21, P22, P23, P24, P25, P26, P27, P28, P29 | kept | |
| P30 | kept | Not tested after `recover`. |
| P31 | **BROKEN** | As P2, whose count includes writes of every outcome. Kept otherwise. |
| P32, P33, P34 | kept | |
| P35 | **BROKEN** | **New.** `mayhem`: one wipe that overlapped two other nodes' restarts left groups down for the remaining four minutes, waiting for `recover --lost`. No node exited by itself. |
| P36 | kept | |
| P37 | kept | Exactness only. |
| P38, P39 | kept | |
| P40 | **BROKEN** | `thin-link`: 87 writes got "too many requests" after the flood had ended. |
| P41 | kept | |
| P42 | not tested | |
| P43 | not tested | |
| P44 | kept | No wrong answer at up to 20% loss. At 5%, in two runs, writes' median and 99th percentile went from 36 and 70 ms to 39 and 92, and from 43 and 121 ms to 62 and **1,297**. |
| P45 | kept | Flapping only; no slow disk. |
| P46 | not tested | |
| P47 | not tested | |
| P48 | not tested | |
| P49 | not tested | But for `concurrency.STM`, which worked. |
| P50, P51, P52, P53, P54 | kept | |
| P55 | not tested | |
| P56 | kept | In no recovery was a lost write or a partial transaction left unlisted. |
| P57 | **BROKEN** | `recover-fence`: after a false `--they-are-off`, nodes that ran on behind a cut gave 100 stale reads and acknowledged 100 writes. Without that word it refuses. |
| P58 | **BROKEN** | `waiting-backup`: not even a partial backup while one group waited. `backup`: 1 of 10 failed, when its node was killed within 0.3 s of its start, on crowded cores. No file was wrong. |
| P59, P60, P61, P62, P63 | kept | |
| P64 | **BROKEN** | `waiting`, `waiting-backup`: `groups` lists no wait while no write is served. **New,** in `mayhem`: nodes said that they waited for healthy nodes, and advised `recover --lost` of those. |
| P65 | **BROKEN** | `restarts`, `waiting`: `/readyz` is 200 at a node that can serve no key. |
| P66 | kept | |

## Again, on later fixes

Nine of the fault scenarios were run once more on `7cb03e7`, with seed 20270106 and the same kit: `switches`, `transfers`, `blips`, `sole-leader`, `faults`, `disks`, `two-sites`, `mayhem` and
`two-bad-disks`. Of 576,477 answers none was wrong, and no acknowledged write was lost. Two promises were broken, as before:

- **P16.** One pin of 1,431 took 10.4 s. It went through the farthest site during a burst of others, which fits [a known cause](bug-starved-policy-change.md).
- **P35.** In `mayhem` a wipe overlapped a restart, and [four groups waited for `recover --lost`](bug-empty-disk-excuse.md). The advice named only the wiped node.

The other five scenarios, among them `restart`, `refill` and `thin-link`, were not repeated, and nor were the operators' commands.
