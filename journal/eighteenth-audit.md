# The eighteenth audit

**Summary.** A model that wrote none of the store checked f1e43bf4, the last code of v0.3.0, against [the 142 promises](../test/audit/promises.md). The list gained P143 to P155 for it.
**No answer was wrong, no node exited by itself, and no acknowledged write was lost,** except those that `recover` said might be. It found 102 promises kept and three broken, and did not test 37.
The three have two causes, both open: [a hold that ends early](#a-hold-ends-early-if-most-clocks-jump-ahead), and [a node that cannot catch up](#a-returning-node-is-outrun-at-night).

| verdict | promises |
| --- | --- |
| broken | P13, at night on full cores; P69 and P153, by clocks that jumped past a hold's end |
| kept | P1 to P12, P14 to P45, P49, P50, P52, P54, P56, P58 to P61, P63, P65 to P68, P70 to P73, P76, P77, P79, P81 to P84, P86, P90, P95 to P101, P104, P106, P120 to P122, P127 to P129, P132, P133, P137, P138, P141, P143 to P149, P151, P152, P154, P155 |
| not tested | P46 to P48, P51, P53, P55, P57, P62, P64, P74, P75, P78, P80, P85, P87 to P89, P91 to P94, P102, P103, P105, P123 to P126, P130, P131, P134 to P136, P139, P140, P142, P150 |

"Kept" means in these runs, which did not try to provoke [the known issues](../README.md#known-issues). The time limits were judged at about 1,100 requests a second, and P8 at 2,000 transactions in flight.
Some were checked only in part. Nothing measured P148's yielding, or P155's number of copies and repairs. P146 had small ranges, but no count of the pieces. P147 had no time service, P145 always a sound copy, and P154 no check of users.
Nothing ran on separate machines, or at the night's full rate of 54,500 operations a second.

## The record

It took 22 minutes on twelve cores. Every node was its own process, with its data in memory. An earlier pass, at 6c345ff4 on eight cores, ran most of it too, and found no loss or wrong answer.

| what ran | recorded |
| --- | --- |
| Three histories on five sites, with everything at once (below) | 48 faults. 37,395 answers and 191,907 watched events were replayed on a model of etcd. 26,563 reads of large values, 358 leases, 51 restores and 15 abandoned ones. 354 sailings sold out exactly. 9,206 uses of rights that kept changing. |
| Nine runs that judge time too: `faults` (in two halves), `disks`, `switches`, `two-sites`, `in-flight`, `thin-link`, `refill` and `mayhem` | 1,012,625 answers, through 42 faults or bouts of faults, and 2,434 pins, splits and merges. The longest judged delay was 1.53 s. |
| 44 operators' scenarios: [the kit's](../test/audit/operators/README.md), and three more for quotas, `--clock-error=auto` and adds through `recover` | 163,220 acknowledged writes, 341,011 reads, 795,874 events and 1,964 leases. All passed. |
| Four runs of the night's mixture, on 101,000 rows and one node in each of the five regions | 9,935,268 operations and 6,181,574 acknowledged writes, through 12 faults. |

The three histories had transactions, ranges, reads of the past, watches, leases, adds and a hold, beside pins, splits, merges and changes of policy. Their nodes were killed, paused, cut off, wiped and given old disks.
What the last release's check left out was covered like this:

| fault | how | result |
| --- | --- | --- |
| Wrong clocks | Before each fault of one history, every node's jumped by up to two hours. Five scenarios moved them by up to 400 days. | No wrong answer. One hold ended early. |
| Lost unsynced writes | Each node had its own ext4, which was shut down with no flush, on all nodes at once too. Some cuts came while every sync was held up. | Nothing lost. |
| Packet loss | 1 to 10% were lost, and as many reordered, throughout one history: 164,451 lost in all. | With no other fault, the median write took 36 ms with none, 32 at 5%, and 206 at 20%. |
| Slow disks | Syncs took 50 to 600 ms, or did not return for seconds. | With one such disk, the other nodes answered within 0.5 s. |
| Auth | It was on in two histories, whose users kept losing and regaining rights. | None was served after a revocation, or refused after a grant. |
| `recover` | Ten scenarios, and `--no-disk-was-restored` after a power cut. | In three of them 1,857 acknowledged writes were lost or withheld, wholly or in part. The report announced every such key. |
| The night | The rate rose in steps. **The cores carried 40,000 a second,** with the recorder, at a mean of 89 to 118 ms. | At 45,000 the mean was 185 ms, and at 50,000 requests were refused. |

Three values were also damaged in nodes' memory, and never shown. Four times a machine rebooted while another was down, and every key was served again.

**The checkers can fail.** All 30 kinds of violation that were planted in `faults` were found. So were those planted in the other records: a lost write, a refused one that was applied, a part of a restore, an add with no marker,
an answer after a revocation, a second holder and more. A control that released its hold failed, as it must.

## A hold ends early if most clocks jump ahead

In one history, reads and watches of a held prefix failed as compacted after two minutes, though the hold was for an hour. Most wall clocks had jumped two hours ahead, and the cluster time had followed them.
A hold's end is a revision, so it had expired. A lease's is not, and none ended early. The manual did not say so, and now does. No event was skipped.

| of three clocks, two hours ahead | time to live | the hold |
| --- | --- | --- |
| none; one; one that is also cut off | 1 h | kept |
| two | 1 h | gone within a second or so, and not listed as broken |
| two | 24 h | kept, with 22 h left |

That history also had two single reads that failed so earlier, each at a node that had just been cut off as the clocks jumped. They were not traced.
Neither kind showed in three more histories, two with a hold of 24 h and one with right clocks. Those are controls, and do not undo the failure.

## A returning node is outrun at night

The trouble began when a node came back, after 4 s, on cores that were nearly full. Only the last fault below, which met that backlog, was late from its start. Figures are for the other sites.

| operations a second; cores | fault | failed | over 2.3 s | slowest |
| --- | --- | --- | --- | --- |
| 20,000; 12 | three kills, a pause and a cut | 0 | 0 | 1.3 s |
| 20,000; 8, at 6c345ff4 | the same; all the late ones came after the cut | 9,668 | 8,774 | 3.0 s |
| 40,000; 12 | a kill, a pause and a cut | 569 | 0 | 1.3 s |
| | then a reboot | 72,972 | 23,087 | 6.8 s |
| 40,000; 12 | a reboot | 59,299 | 85,274 | 11.7 s |
| | then a pause, and another reboot | 1,309 | 102,348 | 18.6 s |

In the last run the node took about 76 s to be ready. Its leaders abandoned 74 snapshots for it as `outrun`, most of them before a byte was sent, two or three a second. Each was begun again.
In the second row, a node that had been paused was sent a group with some 50 MB of live data four times, with 150 to 650 MB each. When another site's cut had ended, the group held its writes for that node.
So the known waits for [a voter's old versions](whole-voters.md) need no slow link. Why the snapshots are abandoned so soon was not traced. In an overload the recorder skipped what exceeded 30,000 open requests, so the true figures are worse.

## Faults of the audit

- The night's recorder first charged requests that were open at a node when it was paused to the fault before. That looked like a wait of 5.8 s after a kill.
- It had no limit on open requests, and one run at 6c345ff4 never ended, so was not judged. `recover-interrupted` ran out of time there too, after three sound rounds, and was not repeated.
- The recorders of the three histories and of the night are not in this repository.

## The manual

The model also compared the rewritten manual with that of 4c3612b1. None of the five promises, the ten limits or the known issues' tests had gone.
It restored some conditions of known issues, a fix that v0.2.1 lacks, three warnings about upgrades, and the rule by which `doubt accept --apply` serves a key.
