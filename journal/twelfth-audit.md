# The twelfth audit

**Summary.** A model that wrote none of the store checked it from outside against [the promises](../test/audit/promises.md), which gained P124 to P135.
No wrong value or event was seen, and no node exited by itself. No acknowledged write was lost except by `recover`, whose report did not clearly identify one such write.
Of 122 promises, 119 were tested, and 7 were broken. A later build had only [a shorter pass](#again-on-a-later-build), and the last [a shorter one still](#after-the-last-change). Each breach is [a known issue](../README.md#known-issues), except that of P57, which has been replaced.

## Method

The main pass was at `fca55351`, with seed 6203847, and took 34 minutes on ten cores. Every node was its own process. No limit, timing or workload was changed.

| kit | runs | recorded | cores and disks |
| --- | --- | --- | --- |
| Faults under load | all 14; none failed | 998,356 requests answered, 17,898 refused and 10,803 of unknown outcome, through 78 faults and 2,538 pins, splits and merges | 16 to 61% idle; data on a shared disk |
| [Operators' scenarios](../test/audit/operators/README.md), which have no seed | 73 of 173, one more with reboots, and 3 from the kit of `eb287c6`; 9 failed | 228,252 acknowledged writes and 470,303 reads | four at a time beside the first kit, and then nine, with 2 to 14% idle; data in memory |
| Pairs of faults, with no operator | 7 of 21; none failed | served again in 1.3 to 6.0 s, with all 1,747 writes | among those nine |

The first kit found all 30 of its planted violations, and the second all of its own. Only `overload` and the workload `saturate` had cores to themselves, five each.

## What was broken

| promise | evidence |
| --- | --- |
| P17 | As before: with reboots, `restarts` stopped a group while another voter was down. It passed with warm restarts. |
| P18 | As before: in `recover-alone` a cluster's last member waited after a restart. |
| P35 | New, and found at `1ff891d9` by following the manual: [fifteen nodes on two cores did not resume](bug-redial-storm.md). The first kit's 39 checks passed. |
| P51 | New: in `overload`, the slowest of 91 light requests beside the flood took 1.14 s, where 1 s is allowed. None failed. The last audit had 0.64 s on ten cores. The killed node was ready after 45 s, and [last time](eleventh-audit.md) 80. Neither was traced. |
| P56 | New: [below](#a-lost-write-that-the-report-did-not-identify). |
| P57 | As before: in `recover-fence`, nodes served behind a cut after a false `--they-are-off`. P81 now allows that. |
| P61 | Again: in `outrun-far` a drain had not ended after two minutes, so `2c7302a1` did not cure it. One group was sending its history over the thin link, and its lead moved seven times between two uncapped sites, whose links were said to be full. |

### A lost write that the report did not identify

In `batches-recover`, a recovery lost 140 of 523 acknowledged writes, wholly or in part. Three keys of one were missing from groups that were said to have kept everything up to 38 ms later.
All three were in doubt, so nothing wrong was served.

The report does list a transaction from the same node as being without effect on those ranges, and it is very probably this one. But the entry names no single key, and its revision is only a lower bound, 11 ms below the one that the client was given.
So the checker could not match the two, and neither could that client. The client's full request was not kept. The checker is unchanged.
The runbook now says that listed transactions can be older than their group's revision.

### Failures of the kit

- `invariant` planted two of its five faults in functions that the node no longer calls. It now uses their successors.
- `mirror`, which is new, skipped the guide's wait for the copy to begin, and left the two stores unequal. In 4 of 14 traced runs the first deletion was missed. Two of those printed the key's revision, which showed that it had been deleted before the mirror's snapshot.
- `clock-all` stopped in its fifth round of nine, because it could not set a starting node's clock on full cores.
- The first draft of `probe` used a monitor's certificate, which the command refuses although the node accepts it. No page promises that it works, so the scenario uses a node's and an admin's.

## What was kept

"Kept" means that these runs did not break it. The known issues have breaches that they do not provoke.

| promise | evidence |
| --- | --- |
| P1 to P5, P9 to P11, P21 | P1: 456,399 checks. P2: 628,687. P3: 276,769. P5: 5,922. |
| P6 to P8 | The longest requests took 0.84, 2.06 and 0.91 s, usual latency included. |
| P12 to P15, P19, P20, P34, P38, P39, P41, P45 | At most 1.29 s. P45 was tested only with a node that flaps. |
| P16 | 2,000 changes, in at most 6.9 s. |
| P22 to P33, P36, P37, P40 | P23: 905,456 answers. In `overload`, none of 483,075 refused batches was applied, and all 6,053,970 rows were right. P37 for exactness only. |
| P43 | `power`: 20 cuts that lost unsynced data. |
| P46, P48 | `adapts`: a suitable plan 2 to 13 s after each of three changes of traffic, and 2 switches in 15 swings. |
| P47 | `saturate`, at a twentieth of its rates and bandwidth and a fiftieth of its rows: none of 979,898 operations failed or was wrong. The mean recovered 16 s after the flood. |
| P49, P50, P99, P133 | `etcd`, `stm`, `limits`, `gateway`, and the next three rows. |
| P67, P71 to P73, P132 | In `auth` and `tokens`, 5,117 requests were rightly served, and 13,427 rightly refused. Disabling Auth was not tried. |
| P68 to P70 | 2,005 watches and 591,045 events. None was slow. |
| P96 to P98, P124 | 1,284 leases and 110 holders. With clocks slewed by 10%, no lease ended early, none of 18,321 gets was stale, and no revoked right was served. **On `74f1ac49`, leases of 30 s ended 1.2 to 1.3 s early,** so that check can fail. A first draft, with leases of 2 to 4 s, passed on that build. |
| P52 to P54, P60, P62 to P66, P77, P85 to P95, P102 | One or two scenarios each. P92 and P93 were tested for the first time. |
| P58, P59, P120 to P123, P131 | Files, a directory and an S3 store, each through faults. The secret key was in no node's memory, disk or log. Of P123, only its credentials were checked. |
| P74 to P76 | Upgrades from `376ec710`, `5bc627cc` and `74f1ac49`, under load. |
| P78 to P84, P100 | In `batches-recover`, 133 transactions lacked a part, and none was served so. |
| P101, P103 | 12,348 gets passed through no loop. A node had several threads in 159 of 180 samples. |
| P104 to P106 | None of 84,966 gets was stale. Lopsided routes were not tried. |
| P125, P127 to P129, P135 | 875 writes were applied 875 times, though 503 retries met their marker. 17 holders that had lost a lock were stopped. No light request failed beside a flood. |

**Not tested** by this pass: P44, P126 and P134, and for the kit's failures P42, P55 and P130.

## Again, on a later build

The server then changed, in its watches, batches and thin links among other things. `11cfecdd` had 16 minutes, with seed 3918265.

- Seven scenarios of the first kit ran: `faults`, `disks`, `refill`, `mayhem`, `restart`, `thin-link` and `two-bad-disks`. They had 458,312 requests answered, 27,608 refused and 7,760 of unknown outcome, through 41 faults.
  No answer was wrong, and all 30 planted violations were found.
- 26 operators' scenarios passed, with 132,105 writes and 229,326 reads, and 2,410 watches of 686,156 events.
- Among them, `clock-all` kept P42 through all nine rounds, and the corrected `invariant` and `mirror` kept P55 and P130.
- `outrun-far` drained its node in 54 s, on cores that were less busy. It has passed before, so that does not show that P61 is mended.

The runs that broke P17, P18, P51, P56 and P57 were not repeated. **P44, P126 and P134 remain untested.** Neither pass had time for `flood-*`, `slow-disk*` or `thousand-groups`.

### A wipe and a warm restart stopped two groups

`mayhem` broke P35. One node was wiped, and another's process was restarted 2 s later. Two groups that had both among their three voters were still waiting for the wiped disk three minutes later, so their final contents were not checked.
Every restart was warm. The second node had also been killed twice just before the wipe, once 40 ms after it logged its start.

That is the symptom of [a bug that was partly fixed](bug-warm-incoming-voter.md). But the logs, which drop lines when busy, show no switch or split of those groups while that node was down. So the cause is not known.

A second model read the logs and the record. They show this:

- The third voter, which led both groups, had booted **cold**, with a new ID, 17 s before the wipe. The second node was then 11 s into a warm boot. Both groups gained their replicas on the third in the next 2 s.
- Both groups acknowledged writes that began after the wipe, the last 0.9 and 0.2 s before the second node's last kill. So its replicas had survived the two quick kills. No write was acknowledged afterwards.
- The third voter restarted warm 6 s after that kill. Both groups had already been reported as waiting.

In the simulation, the quick kills, the loss and the restart alone stop nothing. [Two scripts](bug-warm-unrejoined.md) do end in the same wait. In both, the node had yet to rejoin some *other* group. In one, a voter booted cold meanwhile.

That this happened here is a guess. It needs a replica of the second node to have stayed out for the 11 s after the cold boot, and that node logged no wait for a disk check in that time. The logs show neither lineages nor the replicas' records.

## After the last change

The server then changed only in [when watches that are behind may read](bug-watches-catching-up.md#those-behind-could-then-starve). `0b0c78ea` had about seven minutes, with seed 7720431, and nothing failed.

- `faults`, `disks` and `refill` had 282,999 requests answered, 9,104 refused and 4,384 of unknown outcome, through 32 faults. All 30 planted violations were found.
- 15 operators' scenarios ran: every `watch*` and `lease*`, `mirror`, `fencing` and `gateway`. The four `watch*` checked 2,010 watches of 256,850 events.

Nothing else was run, including `mayhem` and the other runs that broke a promise. Those findings stand.

A run of `31fd6321` with that seed was stopped after 75 s, before any scenario had ended, because the build was replaced. A script had shown that it starved current watches of a distant source.
That script passes on `0b0c78ea`. Neither kind of starvation was tried on real processes.

## As a new user

At `1ff891d9`, from a fresh clone and installed outside it, these worked: the demo's whole day, a lone node, `etcdctl`, `explain`, the booking example, and restores from a file, a directory and an S3 store.
The short tests passed, and took nearly seven minutes on two cores. The README did not say where a node keeps its data, and the lab's page did not say where to run it. Both now do.
