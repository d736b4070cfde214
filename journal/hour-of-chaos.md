# Another hour of chaos

**Summary.** An hour of `shapeshift chaos` on 614ea296 lost one write, after a `recover`, and broke the 2 s bound 1,359 times. 1,314 of those
came while the machine was out of memory. The other 45 were for contended keys, were all answered, and were at most 2.84 s late; 38 of them fell in a refill.
So did six pins that took up to 14.9 s. **Those delays are not fixed.** [long-runs](long-runs.md) has the earlier hours.

    shapeshift chaos --duration 1h --seed 1

It ran once, with 15 nodes on six cores of their own, of which the default load takes [five or six](long-runs.md#before-snapshot-reads). The disk was shared with heavy work, which saw syncs of
up to 300 ms. Neither CPU nor syncs were recorded. There were 236 faults and 2,460 changes, and 1,739,197 requests: 1,509,295 answered, 62,928 not applied, and 166,974 unknown.

| row | checked | broken | cause |
| --- | --- | --- | --- |
| 1 no acknowledged write is lost | 1,260,920 | 5 | [one write](#the-lost-write) |
| 2 each key is linearizable | 5,304,734 | 1 | the same |
| 2 all is strictly serializable | 1,451,540 | 1 | the same |
| headers are an exact order | 1,509,295 | 5 | the same |
| 5 a switch delays at most 2 s | 392,107 | 1,358 | 1,314 out of memory, 37 in refills, 7 beside silent nodes |
| 5 served within 2 s of a fault | 709,245 | 1 | a refill |
| a change is carried out | 2,090 | 8 | 2 out of memory, 6 in refills |

Every other row was kept.

## The lost write

A transfer's write to `chaos-1/5/0106/a1`, sent just before the `recover-group` of 05:52:13. Clients read it from a healthy group after the loss, and `recover` listed it and rolled it back. That is [fixed in part](bug-read-since-loss.md).

## Out of memory

Other work exhausted the machine's memory. All 31 stalls of the recorder lie between 06:07:43 and 06:08:04, for 17.2 s in all and 5.8 s at most.
The 1,314 requests were sent between 06:07:44 and 06:08:04. They include every one that failed, and every one for unshared keys; the worst was 19.3 s late.
A merge (19.9 s, timed out) and a pin (27.1 s) waited through it. A site was being refilled too.

## Late requests in refills

`chaos` takes a fault to be over once the nodes serve, which is when an emptied node begins to be refilled. Each of these was sent within about 7 s of that.

| sent at | after | late | worst | snapshots installed, and elections |
| --- | --- | --- | --- | --- |
| 05:53:02 | `recover-group` | 1 | 2.39 s | 446 and 130, in 7 s |
| 05:55:53 | `recover-cluster` | 5 | 2.64 s | 1,583 and 430, in 16 s |
| 05:57:01 | `replace-node` | 1 | 2.14 s | 233 and 112, in 7 s |
| 05:57:52 | `power-cut-rollback` | 8 | 2.30 s | 589 and 459, in 8 s |
| 05:58:53 | `recover-group` | 4 | 2.33 s | 596 and 201, in 8 s |
| 06:01:27 | `recover-cluster` | 16 | 2.78 s | 1,826 and 680, in 18 s |
| 06:04:06 | `remove-node` | 1 | 2.16 s | 259 and 199, in 6 s |
| 06:08:59 | `power-cut-rollback` | 2 | 2.20 s | 1,082 and 462, in 15 s |

Everything was slow in those seconds. The quickest tenth of gets took up to 30 to 180 ms, where the hour's figure is 1 ms. The median snapshot within a site took 50 to 390 ms, and not 11,
and the median insert of unshared keys 550 to 1,090 ms, and not 211. A transaction on contended keys waits for several such writes in turn.

The request of 05:57:01 shows it. It needed three keys, in three prefixes that were all being switched, as a site came back. Three older transactions wanted two of
those keys, and ended at 01.9, 02.3 and 03.0. It ended at 03.6.

That the refill is what slowed the nodes is a coincidence in time, eight times out of eight, and not an experiment. Whether they lacked CPU or the disk is not known.
The disk is not the whole cause: with its data in memory, a run of five `recover-cluster` on 37d47dd4 still had two requests late, by up to 2.15 s. Its cores were about 80% busy then, and its longest change took 8.3 s.
A second such run, of two recoveries, had 3,857 requests late or failed (by up to 9.3 s) and three slow pins (up to 23.2 s). The recorder stalled 11 times, nodes' health worsened 633 times in 40 s,
and other work was seen on its cores just afterwards. It was not traced further.

## Late requests beside silent nodes

Seven requests of 05:30:39 to 41 were up to 2.84 s late, with no burst of snapshots. Inserts were already taking 400 ms, just after three pins. Then two nodes in different sites fell silent at the same moment,
a third followed, and readers were evicted. The recorder did not stall. The shared disk is the suspect, but **why they fell silent was not traced**.

## Slow pins

| asked at | after | took, not counting the fault |
| --- | --- | --- |
| 05:55:49 | `recover-cluster` | 12.5 s |
| 06:01:25, 25 and 27 | `recover-cluster` | 12.3, 13.4 and 14.9 s |
| 06:08:48 | `power-cut-rollback` | 11.6 s |
| 06:14:37 | `recover-cluster` | 13.5 s |

All six ended well. Each overlapped a refill of 1,000 to 2,200 snapshots, which went on throughout. After `recover-cluster` nine of the fifteen nodes are empty, and the groups must get voters
and readers there. `chaos` keeps four prefixes pinned, and [pinned groups queue among themselves](bug-refill-burst.md). Replicas were also moved again within their sites, to even those out.
At 06:01:25 one site's uncapped link was [judged full](bug-stuck-switch.md) as well, at 3 Mbit/s. The logs do not say which group a pin waited for last.

These pins covered small groups, and far fewer than those that are slow in the simulation. **No test shows this case.** A script for it was begun, and did not get as far as the refill.

## The hour after the last fixes

It was run once more, on 9dba461d, with eight cores and the disk to itself. **It lost no write and gave no wrong answer, but still exited with 1.** There were 239 faults and 1,757,433 requests, of which 1,528,163 were answered.
The recorder never stalled. Recoveries announced the loss of up to 14,103 writes.

| row | checked | broken | the worst |
| --- | --- | --- | --- |
| 5 a switch delays at most 2 s | 394,190 | 18, in two bursts | 2.63 s; 1.19 s on unshared keys |
| 5 served within 2 s of a fault | 718,266 | 6, in one burst | 2.64 s; 1.73 s on unshared keys |
| a change is carried out | 2,113 | 4 pins | 13.3 s |

All 24 late requests were for contended keys, beside pins that were under way. They were not traced further. An earlier run, on 189291ec, was interrupted within half an hour and left no result.

On that commit 16,000 new seeds of ten families lost no write and gave no wrong answer. [One](bug-woken-leader-voters.md) failed another check. `TestSeeds`, `TestCongested` and `TestGivenUp` did not finish their shares.
