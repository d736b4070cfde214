# The eleventh audit

**Summary.** Pledges, the new admission and flow control, bulk loads, backups to a directory and a real rolling upgrade were checked from outside against
[the promises](../test/audit/promises.md), by a model that wrote none of the store.
Apart from what `recover` announced, no acknowledged write was lost. No wrong value was read, and no node exited by itself.
Of 110 promises, 69 were tested, and 5 were broken. Three of those then got fixes. P15 and P35 are known issues.

## Method

Every node was its own process, with its data on disk, on ten cores of one machine whose disk others were using. No limit, timing or workload of an existing scenario was changed.
A scenario that broke a promise was played again only on a build with a fix for it. **No commit after `634469ea` was checked,** and `f28d7a7d` then changed the controller.

**Faults under load,** at `eff7a1fc`. One run of the 14 usual scenarios, with seed 5170931: 1,035,668 requests answered, 28,568 refused and 12,798 of unknown outcome,
with 77 faults or bouts of them, and 2,506 pins, splits and merges. Power cuts were reboots, and other restarts were warm.
From the fifth scenario on, one or two of the operators' scenarios shared its cores. Over all, 18 to 47% of the CPU was idle.

The kit said that it had found 29 of its 30 planted violations. The other drops a key from a final read, and expects P1 to break. It happened to pick a write that was never acknowledged,
so the checker reported it under P2, P23, P31 and P37 instead. That is a fault of the planting.

**Operators' commands.** 35 of the 160 scenarios of [test/audit/operators](../test/audit/operators/README.md) ran, seven of them new. They have no seed.

| commit | scenarios | acknowledged writes and reads replayed | failed |
| --- | --- | --- | --- |
| `b5320314` | `pledges*`, `backup-directory`, `upgrade-mixed`, `outrun-*`, `slow-disks`, `slower-disks` | 100,666 and 210,924 | `backup-directory`, `outrun-far` |
| `af14c410` | `overload`, `flood-*`, `slow-disk`, `thousand-groups`, one at a time | 23,484 and 18,409 | |
| `1cda9941` | `bulk-load` | 2,082 and 2,589 | |
| `2526af4c` | `backup`, `backup-directory`, `backup-long`, `backup-partial`, `restore`, `auth-recover`, `recover`, `drain*`, `disk-full`, `batches`, `gets`, `leases`, `stm`, `watch`, five at a time | at least 34,688 and 111,988 | |

Two of the new scenarios had mistakes. `bulk-load` first sent batches over the limit on operations, and was stopped with nothing loaded. In the first `upgrade-mixed` the old binary
exited for an unknown flag, which did not show that it refuses the directory.

## What was broken

| promise | evidence | since |
| --- | --- | --- |
| P26 | 52 of 1,033,897 headers were over 5 ms below an earlier read's, in `in-flight`, `faults` and `refill`. One get's was 19 ms ahead of the wall clock. A loop that was descheduled just after reading its clocks took a later get's reading as of that earlier instant, and so ran ahead. The last release has that code too. | Fixed by `cac51bec`. |
| P59 | A restore that needed an incremental backup gave overwritten keys a version above 1, where the manual says 1: 2,910 times in 12 restores. Every key and value was right. | Fixed by `5515bf9d`. The scenario passed at `2526af4c`. |
| P61 | In `outrun-far` a drain had not ended after two minutes. A snapshot with history took 41 s to cross the thin link, and a new leader replaced it with one without, 0.75 s after it arrived. | `2c7302a1` keeps that history. [The lead still moves too often](bug-snapshot-ahead-of-entries.md). |
| P15 | The other five `outrun-*` drained their first node in 53 to 83 s, and their slowest requests took 0.9, 1.2, 1.6, 2.2 and 3.0 s. None failed. Those scenarios do not judge that. Two runs of `5bc627cc` took 55 and 62 s, with requests of 1.0 and 3.1 s. | [Open](bug-snapshot-ahead-of-entries.md). |
| P35 | In `mayhem` three groups stayed down after a wipe, though every restart was warm. They were changing their voters. That ended the scenario in the second of its three rounds. | [Open](bug-warm-incoming-voter.md). |

The first guess at P26 was a leader transfer just before it, which was of another group.

**Slow, with no promise broken.** In `overload`, where each node has `GOMAXPROCS=1`, the killed node logged nothing for about 22 s after it was started. It was ready about a minute later, while the flood went on. Neither was traced.

## The new scenarios

| promise | evidence that it was kept |
| --- | --- |
| P104 | Two of five sites were 120 ms away, and each write to the busy keys was read back at one at once. 2,914 of 3,587 took less than that round trip, so pledges were in use. None of 27,783 gets was stale, through 32 cuts and pauses of under 0.3 s, 8 other faults and a power cut. Nor was any of 30,490, while a reader's or the leader's clock stepped six times, by 40 ms to an hour. |
| P105 | The same faults, with four different bounds and one node with none: 25,450 gets. That node was not a reader. |
| P106 | After each step, the alert's metric and `nodes` said `clock-disagrees` within a second. They said `on` 5.1 to 5.7 s after the clock was put right. No Prometheus was run. |
| P30, P40, P51 | Up to 24,000 batches were in flight. 198,984 were acknowledged, 772,062 refused and 74,619 of unknown outcome. All 5,973,330 rows were checked, and no refused batch was applied. No light client's request failed, but at the killed node. The slowest took 0.64 s beside the flood, 1.28 s through a kill, and 0.31 s afterwards. |
| P1, P2, P36 | 600,000 rows of 1 kB were loaded in 16 s, through two kills, which happened to strike the same node. Every row was right. Others' requests took at most 0.40 s. |
| P120, P121 | A full and four incremental backups each met a kill, pause or cut, beside 59 splits and merges. Thirteen moments were restored and matched the model, eight of them at or just before a write between backups. A flipped, a cut and a missing file were each named. An incremental backup failed after a `Compact`. |
| P122 | A prefix was restored into a cluster under load while its leader was killed, and no other key or history changed. A whole restore resumed after its command was killed, and two went on through the kill of a node. |
| P76 | Six nodes went from `5bc627cc` to the new build one at a time, with 8 faults and two wipes while both ran, and were finalized. 20,269 writes and 693,074 events of watches were right. During the restarts no request to another node failed, and the slowest took 0.20 s. |

They plant six kinds of violation in their own records, and found all. Nothing was planted for P106 or P122. **No build with a broken gate was run,** so it is not known whether `pledges` would provoke a stale read from one.

## The others

| promise | result | evidence |
| --- | --- | --- |
| P1 to P12, P14 | kept | P1: 405,034 checks. P6, P7 and P8: the longest requests took 0.86, 2.23 and 1.65 s, usual latency included. |
| P13 | kept | At most 1.65 s, and 0.83 s with a thousand groups. With every sync taking 0.1 to 0.3 s, four writes and reads in turn ended 2.7 to 3.6 s after a kill. `slow-disks` does not judge that, and it is [a known issue](bug-slow-disk-elections.md). |
| P16 to P25 | kept | P16: 1,946 changes, in at most 6.4 s. P23: 934,150 answers. **The scenarios that broke P10, P17 and P18 last time were not run.** |
| P27 to P34, P36 to P41 | kept | P27 and P28 also in five `outrun-*`. |
| P45 | kept | At most 0.30 s beside a slow or stuck disk, and 1.16 s beside a node that flaps. |
| P49 | kept | `stm` only. |
| P51 | kept | In the four floods no bystander's request failed, the slowest took 0.75 s, and memory peaked at 1,347 of 1,600 MiB. |
| P52, P56 to P58, P60, P64 | kept | |
| P67 to P70, P73 | kept | `watch` and `auth-recover` only. |
| P96 to P98, P100, P101 | kept | `leases`, `batches` and `gets` only. |

## Again, after the fixes

At `634469ea`, `in-flight`, `faults` and `refill` were played with the same seed, on cores that were as busy (16 to 21% idle). None of their 400,364 answers broke P26 or any other promise, and all 30 planted violations were found.
`pledges`, `pledges-clocks`, `upgrade-mixed` and `outrun-far` passed beside them, with 36,178 writes and 98,156 reads. The old binary now refused the directory for its format.

That drain ended in 78 s, and broke P15 again with a request of 3.2 s. Only one drain in six had stuck, so one that ends does not show that P61 is mended.

## Not tested

P42 to P44, P46 to P48, P50, P53 to P55, P62, P63, P65, P66, P71, P72, P74, P75, P77 to P95, P99, P102, P103 and P123. Nor were S3 stores, a foreign file in a backup, a client's write during a restore,
lopsided routes, a kernel that calls its clock unsynchronised, or `REBOOT=1`. "Kept" means that these runs did not break it.
