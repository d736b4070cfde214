# The tenth audit

**Summary.** Warm restarts, leases, the JSON gateway, large transactions, gets outside the loop, the new gRPC server and threads were checked from outside against
[the promises](../test/audit/promises.md), which gained P95 to P103, by a model that wrote none of the store.
Apart from what `recover` announced, no acknowledged write was lost. No wrong answer was seen, and no node exited by itself.
A crash beside a dead node no longer needs an operator. A reboot beside one still does.
Of 103 promises, 78 were tested, and 4 were broken, all by known issues. The last audit tested 88 of 94, so [much was not tried again](#not-tested).

## Method

Every node was its own process, with its data on disk, on ten cores of one machine. No limit, timing or workload was changed, and nothing that failed was run again.
**No commit after `74ace925` was checked.**

**Faults under load,** at `e284c1bc`. One run of the 14 usual scenarios, with seed 8140219: 1,060,232 requests answered, 21,545 refused and 9,843 of unknown outcome,
with 78 faults or bouts of them, and 2,607 pins, splits and merges. All 30 planted violations were found. No promise was broken.

`lab kill` now leaves the machine's memory, so that kit's power cuts were changed to `lab reboot`, which is what they were. Its other restarts were warm,
and its other old disks met the token of the newer one. That is why `restart` passed. At `74ace925`, `mayhem` and `disks` were played again with every restart a reboot, and broke nothing (117,839 answers).

**Operators' commands,** at `74ace925`, 35 commits later. There was time for 52 of the 153 scenarios of [test/audit/operators](../test/audit/operators/README.md), and 12 of those also ran with `REBOOT=1`.
They replayed 189,920 acknowledged writes and 275,413 reads, and 59 of the 64 runs passed. Eleven ran at a time, with 8 to 21% of the CPU idle, so their times are poor evidence.
A first start played nothing, since the build had failed. `leases`, `gateway-tls`, `batches-recover` and `graceful` also passed at `e284c1bc`, as they were written.

**Pairs of faults, with no operator,** at `74ace925`, in one run, seven at a time. These are the seconds until every key was served, of an allowed 10.
The script is unchanged, so its kills are now warm. All 21 cases passed, where 13 stayed down at 376ec710. None of 6,974 acknowledged writes was lost.

| | five sites of one node | five sites of three | three nodes |
| --- | --- | --- | --- |
| One node is dead, and another crashes | 2.4 | 2.4 | 2.0 |
| One site is down, and the rest restart in turn | 3.1 | 2.9 | 2.3 |
| One node is dead, and all are killed for 5 s | 3.1 | 3.5 | 2.6 |
| The same for 40 s | 3.1 | 3.2 | 2.9 |
| One node is dead, and all sites are apart for 40 s | 1.6 | 1.9 | 0.3 |
| One node is wiped, and another crashes | 6.1 | 4.3 | 3.1 |
| One site is down, and another is paused for 40 s | 2.3 | 2.8 | 2.1 |

## The new promises

| promise | evidence that it was kept |
| --- | --- |
| P95 | In `warm-*` and `stops-*`, 57 restarts beside a voter that was dead, paused or cut off were served after 1.6 to 3.0 s. Old disks beside a newer token lost nothing. |
| P96, P97 | 2,746 leases, each with keys under two to four prefixes, through faults, a kill of every node, a power cut and jumps of the clocks. None ended early, and each one's keys went at one revision. 2,073 expired, and were seen gone 0.4 to 9.3 s after their TTL. |
| P98 | 135 holders of a lock and 156 leaders of an election, by JSON, never overlapped. |
| P99 | The usual load by JSON: 2,530 writes and 3,765 reads, of which 20 streams went by gRPC. By token or certificate, 475 requests were rightly served, and 3,336 rightly refused; some of those with tokens were gRPC's streams too. |
| P100 | 235 guarded batches of up to 984 keys in 13 to 24 groups, beside unguarded ones, through 7 kills and a power cut. A recovery left 84 transactions in part, and served none so. **It put 1,618 of 3,323 keys in doubt,** which is the documented cost. |
| P101 | 55,796 gets were answered. At least 10,061 passed through no loop; a kill resets that count. 11,456 were rightly refused after a revocation, and none was served. |
| P102 | Six stops with open streams took at most 1.3 s. None of 4,790 requests of etcd's client failed. Of 989 puts that failed at a node that was stopping or stopped, none was applied. |
| P103 | 44,786 transactions of 16 keys, beside the usual load, through kills, pauses and switches. A node had several threads in 106 of 125 samples. |

The new scenarios plant nine kinds of violation in their own records, and found all. Nothing was planted for P95, P102 or the flood of P103.

## The others

| promise | result | evidence |
| --- | --- | --- |
| P1 | kept | 513,209 checks in the first kit, and `power`. |
| P2 to P9 | kept | P6, P7 and P8: at most 0.69, 1.73 and 0.83 s. |
| P10 | **BROKEN** | As before, but only after a reboot: `init` (a power cut and one wiped node of three). |
| P11 to P16 | kept | At most 1.20 s. P16: 2,065 changes, in at most 6.2 s. Slow syncs and drains behind a thin link, which broke P13 and P15 before, were not tried. |
| P17 | **BROKEN** | As before, but only after a reboot: 12 times, in `restarts`, `stops-killed` and `stops-copies-killed`. With warm restarts those passed, as did every `stops-*`. |
| P18 | **BROKEN** | As before, and after a warm restart too: `recover-alone`. |
| P19 to P34 | kept | P23: 968,750 answers in the first kit. P34: at most 1.49 s. |
| P35 | **BROKEN** | As before, but only after a reboot: `stops-copies-killed`, with one of three voters wiped. |
| P36 to P43, P45 | kept | P40 without the floods, and P45 for flapping only. |
| P49 to P51 | kept | `stm`, `limits` and `strangers`, but not `etcd` or the floods. |
| P56, P81 to P84 | kept | Recoveries lost acknowledged writes, and announced every lost key. The most was 3,574, in `new-store`, where the old store ran on. |
| P58, P59, P62 to P66 | kept | |
| P67 to P72 | kept | In `auth`, 5,656 requests were rightly served, and 14,128 rightly refused. |
| P74, P75, P77 | kept | From real stores of 376ec710, stopped and killed under load. |
| P86 | kept | 11,363 puts, none failed. |

## Not tested

P44, P46 to P48, P52 to P55, P57, P60, P61, P73, P76, P78 to P80, P85 and P87 to P94. Nor were leases through `backup`, `restore` or `recover`, leases under Auth, or the gateway's streams.

"Kept" means that these runs did not break it. **The first kit passed a build with known bugs.** `e284c1bc` lacked the fixes for a crash when a forked step flushed a queue twice,
and for the header of a get that finds nothing (`95fedc31`). Other tests found both. Neither `threads` nor `gets` was run on that build, so it is not known whether they would have.
