# The ninth audit

**Summary.** The work of v0.2.0 was checked from outside against [the promises](../test/audit/promises.md), which gained P67 to P94, by a model that wrote none of the store.
Apart from what `recover` announced, and one recovery that was told a lie, no acknowledged write was lost, no wrong value or event was seen, and no node exited by itself.
A long partition or pause beside a dead node no longer needs an operator. A restart beside one still does.
Of 94 promises, 88 were tested, and 9 were broken. [Three of those breaches are new, and one is worse.](#what-is-new)

## Method

Every node was its own process, on ten cores of one machine. No limit, timing, workload or seed was changed. **Commits after `93b9e072` had only [a shorter check](#after-the-last-fixes).**

**Faults under load,** at `742d4acc`, which is before new stores. One run of the 14 usual scenarios, with seed 270108, and with data on disk: 992,168 requests answered, 88,231 refused and 12,042 of unknown outcome,
with 76 faults or bouts of them, and 2,549 pins, splits and merges. All 30 planted violations were found. `restart` and `mayhem` broke promises, as in [the eighth audit](eighth-audit.md).

**Operators' commands,** at `93b9e072`. There was time for 101 of the 139 scenarios of [test/audit/operators](../test/audit/operators/README.md). They replayed 351,784 acknowledged writes and 486,937 reads, and 85 passed at their first run.
Twelve ran at a time, with data in memory, and with only 5 to 13% of the CPU idle, so their times are poor evidence.
Two of the 16 failures were the kit's, and each passed its one run after a correction. `erase` looked for a line of the log only since the last start.
`mixups` founded a cluster on emptied machines, which `init` now refuses.

Not run at that commit: the 18 `long-*`, `flood-*`, `limits`, `thousand-groups`, `slow*`, `single-*`, `twin-*`, `waiting*`, `sites`, `stm`, `strangers`, `tls` and `wide`.

**Pairs of faults, with no operator,** at `93b9e072`, once each. These are the seconds until every key was served. None of 2,390 acknowledged writes was lost. The pairs with a restart were not run.

| | five sites of one node | five sites of three | three nodes |
| --- | --- | --- | --- |
| One node is dead, and all sites are apart for 40 s | 1.9 (376ec710: stayed down) | 2.3 (stayed down) | 0.4 (stayed down) |
| One site is down, and another is paused for 40 s | 2.6 (2.0, 1.9) | 3.2 (2.8, 2.0) | 2.7 (stayed down) |

**Earlier runs,** on two cores, while the new scenarios were written:

- At `37c59232`, 15 of 19 passed. `ready-wiped` broke P94. The other three were the kit's mistakes: `auth-enable` misdated a change, `history-voter` took readiness for a vote, and the proxy of `lease-waiting` ran out of files.
- At `9a3a7898`, 16 of 22 passed. `init`, `restarts`, `waiting` and `shrink` failed as they used to, and `space-back` failed twice. `tls`, `waiting-backup` and five `long-*` passed.
  Three of those used to fail: `long-down-and-cut`, `long-one-node-down` and `long-one-site`.

**The new checks were checked.** They plant 21 kinds of violation in their own records, and found all. `unmounted`, `rolling-client`, `log-reader`, `settings`, `new-addresses` and `ready-wiped` fail on 376ec710, as they should.
`history-voter` could not be played on it. Nothing was planted for P70, P80 or P84, or for the refusals of `finalize`.

## What is new

**A header that was given out just after `recover` was called "compacted"** 1.9 s later, once, in `recover-alone` (P28). The group resumed at a revision 1.6 s ahead of the clock, the node served 0.5 s later,
and the header fell among the revisions that had been declared lost. A fix came after this audit.

**A node that is killed just after a delete keeps its log's space** (P91; 3 of 3 runs). Of 300 MB deleted, the other two nodes kept under 1 MB. It still had 269 MB three minutes later, in one segment and one spare. [A fix](erasing.md#space) came after this audit.

**At 5% packet loss the median write took 74 ms,** against 48 with none (P44). No request failed. The cores were full, and it was not run again, so the cause is not known.

**Drains behind a thin link delay requests more often** (P15). In all six `outrun-*` the first drain took 58 to 75 s, and its slowest request 2.0 to 4.8 s. None failed. Earlier audits had one or two such drains in a pass, of up to 3.1 s.
[Voters' snapshots now carry their history](whole-voters.md), but the cores were also fuller. Those scenarios do not judge this.

**A wiped node said that it was ready before it voted** (P94): 3.1 s early at 376ec710, and 10.2 s at `37c59232`. That was fixed, and `ready-wiped` passed at `93b9e072`.

**Cured since the eighth audit:** P2 and P31 after `recover`, `old-disk-removed`, and the waits after a long outage.

## Results

| promise | result | evidence |
| --- | --- | --- |
| P1 | kept | 437,835 checks in the first kit, and `power*`. |
| P2 to P9 | kept | P6, P7 and P8: at most 0.88, 1.64 and 0.95 s. |
| P10 | **BROKEN** | As before: `init` (a power cut and one wiped node of three). |
| P11 to P14 | kept | At most 1.26 s. P13 was not tried with slow syncs, which broke it before. |
| P15 | **BROKEN** | Six drains, as above. In the first kit, at most 0.92 s. |
| P16 | kept | 1,985 changes, in at most 8.4 s. |
| P17 | **BROKEN** | As before, by a restart while another voter is away: `restart` (895 of 939 requests), `restarts`, and every `stops-*` but `stops-random`. |
| P18 | **BROKEN** | As before: `recover-alone`, `shrink`. |
| P19 to P27 | kept | P23: 902,796 answers in the first kit. |
| P28 | **BROKEN** | New: one read, as above. |
| P29 to P34 | kept | P34: at most 1.26 s. |
| P35 | **BROKEN** | As before: `stops-copies-killed`, and `mayhem`. There a node was wiped and two others restarted. 24 groups still waited for its disk three minutes later, so their final contents were not checked. |
| P36 to P43 | kept | P37 for exactness only, and P40 without the floods. |
| P44 | **BROKEN** | New: only its latency, as above. |
| P45 | kept | Flapping only. |
| P46 to P48 | not tested | |
| P49, P50 | kept | `etcd` and `branches`, but not `stm` or `limits`. |
| P51 | not tested | It was broken before. |
| P52 to P55 | kept | |
| P56 | kept | Recoveries lost acknowledged writes, and announced every lost key. The most was 3,048, in `new-store`, where the old store ran on. |
| P57 | **BROKEN** | As before: `recover-fence`, 110 stale reads and 110 writes after a false `--they-are-off`. P81 now allows that. |
| P58 to P66 | kept | P63 only at `9a3a7898`. |
| P67, P71 to P73 | kept | 6,089 requests were rightly served, and 16,245 rightly refused. No event came after a revocation. Certificates' names were not tried. |
| P68 to P70 | kept | 2,335 watches and 523,738 events. Six were cancelled, rightly. Only some 20 ran at once, and none was slow: thousands that catch up together are known to break P70. |
| P74 to P76 | kept | From real stores of 376ec710, stopped and killed under load. P76 with a build that differs only in its number. |
| P77, P78, P80 | kept | |
| P79 | kept | 1,058 requests to given-up nodes, none served. Each recovery rebuilt a group. One that rebuilds nothing returns before their leases end, and was not tried. |
| P81, P82 | kept | None of the new store's 2,786 writes came by an old port. None of 929 requests to stopped nodes was served. |
| P83, P84 | kept | In `doubt`, 358 transactions lacked a part, and none was served so. 1,086 of 4,304 keys were in doubt. |
| P85 to P90 | kept | P86: 9,324 puts, none failed. |
| P91 | **BROKEN** | New, as above. |
| P92, P93 | not tested | |
| P94 | kept | After its fix. |

"Kept" means that these runs did not break it. The [known issues](../README.md#known-issues) have breaches that neither kit provokes.

## After the last fixes

Another model, which also wrote none of the store, checked `d063fb21`, on ten cores. Each scenario ran once, with new random choices, and with its limits unchanged. Data was on disk, but for `packet-loss`.

| operators' scenario (up to six at a time) | result |
| --- | --- |
| `space-back` | Kept, so P91 is cured. The nodes kept 0, 8 and 0 MB. |
| `new-store`, `doubt`, `recover-torn` | Kept. The recoveries lost 6,640, 455 and 805 acknowledged writes, and announced every lost key. |
| `watch`, `upgrade-killed`, `tls` | Kept. The first two replayed 26,129 acknowledged writes and 13,184 reads. |
| `recover-alone` | **BROKEN:** P18 as before, and P28 twice. |

That breach of P28 is not the earlier one: no header from after the recovery was refused. Both reads named one revision, from 1 s before the kills. It was 8 ms above what `recover` said that it had kept,
and so in the window where [the manual](../docs/recovery.md#what-may-be-lost) promises "compacted". Neither P28's wording nor the kit allows for that window. Both were left as they are.

**The latency at 5% packet loss did not recur** (P44). The two builds ran `packet-loss` side by side, on five cores each, with 67% of the CPU idle. Both passed, so the 74 ms were probably due to full cores.

| median write, in ms, at a loss of | 0% | 1% | 5% | 20% |
| --- | --- | --- | --- | --- |
| `d063fb21` | 37 | 31 | 36 | 244 |
| 376ec710 | 29 | 35 | 37 | 230 |

**Faults under load,** with seed 1146270: `faults`, `disks` and `two-sites` broke nothing. 226,610 requests were answered, 10,951 refused and 4,051 of unknown outcome, with 31 faults and 945 changes.
All 30 planted violations were found. There was no time for the other eleven scenarios.

**P81 was broken** in a way that neither kit provokes: [a new store accepted a port that a lost node had just opened](new-store.md#a-port-that-only-a-lost-node-knew-of), in 4 runs of 4 of its test.
With the fix, `b53048e1`, that test passed 2 runs of 2. Neither kit was run on that commit.

**`flood-streams` and `flood-puts` kept P40 and P51.** No bystander's request failed. During the floods the slowest took 0.24 and 0.51 s, and the flooded node's memory peaked at 1,276 and 1,328 MiB.
A test shared the cores of the second. There was no time for the other two floods.
