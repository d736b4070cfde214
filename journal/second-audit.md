# A second audit, from outside

**Summary.** An auditor who had not read the code listed the store's promises, wrote a new recorder and checker, and
tested real clusters against faults, operators' mistakes and hostile clients. This is a check, with no options to choose
between. The first pass found a split brain after disaster recovery, two ways for one client to stall others, and puts
that hung on a full disk; all are fixed. In the last pass, of 1.1 million operations, no fault that the promises cover
lost a write or gave a wrong answer. Two excluded faults still do, and one stall of 2.9 s is unexplained.

An auditor who had not read the implementation listed what the requirements and the documents promise, wrote a recorder and a
checker, and ran them against real processes: first on four commits as the fixes landed, and again on the last, bd0e177.

On bd0e177, in 1.1 million recorded operations, **no fault that the promises allow for lost an acknowledged write or gave a wrong
answer.** Two faults that the documents exclude still do both (findings 5 and 12). The first pass found a split brain after
`recover`, two ways for one client to stall others, and puts that hung on a full disk. Those are fixed. One stall of up to 2.9 s is not explained.

## Method

The recorder uses etcd's client with no retries. It sends gets, puts, deletes, comparisons, transactions across groups, ranges
and reads at a revision, with a unique value in each write. Probes use keys that nobody else does. At the end every key is read through every node.
Porcupine checks each key, and each family of keys that transactions share, against a serial model. Real-time order between different families is not checked.
Other rules check revisions, snapshots, errors, minorities and delay. A backup is restored, and checked as one more read.

The checker rejects twelve histories that were spoiled by hand: a stale read, a read that goes back, a lost write, a refused write that is seen, half a transaction,
a torn read, write skew, an invented value, a falling revision, a wrong snapshot, an answer from a minority, and a late answer.
On 15a2309 it finds the write lost to one old disk, and the scripts find the group left with too few voting sites.

## What was run

| | commits | lab runs | runs on separate machines | operations | answered | refused | unknown | pins under load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first pass | e9bb6e9, 791dc0a, afca229, 5232fa2 | 51 | 6 | 1,238,394 | 947,934 | 96,613 | 193,847 | 276 |
| last pass | bd0e177 | 44 | 5 | 1,107,842 | 860,576 | 93,643 | 153,623 | 282 |

"Unknown" includes every request to a node that was down. The hostile clients' own requests are not counted.

- **Labs** had 5, 6 or 10 nodes, at 30 to 200 operations a second besides the probes. They covered kills, pauses, cuts of sites and links in one or both directions, old, empty,
  unmounted and swapped disks, random overlaps of those, policy changes during outages, drains, removals, `recover` (also interrupted, under load, and from one
  survivor), whole and partial backups, full quotas, a value altered in a node's memory, and transactions over 300 groups.
- **Separate machines** were five of 4 cores, with the five regions' delays, at 1,000 to 1,500 operations a second. They lost power with unsynced writes, singly and all at once.
  They also had a full disk, a slow disk, packet loss, and 22 kinds of hostile client. Their network is a software tunnel, and their speed varies.

## The promises, on bd0e177

| promise | result |
| --- | --- |
| An acknowledged write survives | Kept, within the documented faults |
| Reads are linearizable and transactions serializable; a switch never goes back | Kept, likewise |
| A write that was "not applied" is never seen; none is applied in part | Kept |
| Revisions rise, and a read at one is a snapshot | Kept |
| A minority refuses | Kept: from about 2 s into a cut, 8,964 requests were refused and none served |
| At most 2 s of delay around a switch or one failure | Kept in 215,214 operations: at worst 1.0 s on unshared keys, and 1.8 s on shared ones. The first pass had one of 2.04 s, on a shared key |
| An old or empty disk on a minority of voters costs only time, and the wait is named | Kept, but see finding 1 |
| No policy change, drain or removal leaves too few voting sites | Kept |
| Only `init` founds a cluster; SIGHUP and a mistyped site do no harm | Kept |
| `recover` loses only what it says, and fences the lost nodes | Kept, except finding 12 |
| `groups`, `nodes` and `backup` work while groups are down | Kept |
| A replica that differs is found and rebuilt | Kept, by `check` and in the background |
| A nearly full disk refuses puts, and serves reads and deletes | Kept |
| No client stalls another by over 1 s | Kept for 21 of 22 kinds; **not shown** for finding 13 |
| A node stays within its memory | Kept: at most 1,758 of 2,048 MiB |
| Paging is linear | Kept: a million keys in 2.8 s, at an even pace |

Not tested: wrong clocks, TLS, the dashboard and alerts, damaged files, log entries that do not decode, disputes with no majority,
whether the controller chooses well, and Harbourline's size and rate.

## Findings

1. **Wrong mounts two seconds apart can still stop a group. Documented.** Three nodes boot in turn without their volumes, and take over their names. Their votes then live on
   the temporary disks, so mounting the real ones together loses a majority. No answer was wrong, and `recover` brought the data back. Still open: the second takeover is allowed
   while a group counts on the first's old ID, and one node's log says that it waits for two nodes that are up.
2. **The guide said that nothing recovers a lost majority. Fixed.**
3. **Paused nodes served again after `recover` had given them up. Fixed.** With no cut, for a quarter of a second after waking, they gave stale reads and acknowledged writes that were lost.
4. **So did lost nodes that restarted together behind a cut,** for as long as it lasted. **Fixed.**
5. **One old disk and one unmounted disk, of three, lose an acknowledged write. Documented, and still so.** The empty boot excuses its node from checking the old disk, though the unmounted volume has the write.
6. **`merge` waits 30 s while one site is cut off,** and then names no node. **Open.**
7. **A flood of counts got "no leader"** from a healthy cluster. **No longer seen.**
8. **300 puts of 1.4 MB, through a node that does not lead, stalled other clients for up to 6.4 s. Fixed:** the probes now wait 0.4 s.
9. **Ten deletes over 2,000 groups stalled other groups for up to 5.2 s. Fixed:** now 0.4 s.
10. **With a nearly full disk, a put that met a switch hung for 8 s. Fixed.**
11. **A later page's `count` missed an acknowledged write. Fixed.**
12. **Nodes given up by `recover` that wake from a pause behind a cut still serve. Documented, and still so.** In some ten seconds they lost writes to 293 keys.
13. **100 connections that each read 40 MB stalled one other connection for 1.5 to 2.9 s,** in three tries of four. **Open, and not traced.** Other connections to that node were
    served meanwhile. All shared one client machine, so the cause may be its link.
14. **`check` is slow over many groups:** it had not finished after 60 s with some 300 or 2,000, nearly empty. Once in each pass it also failed because a running node sent
    no checksum, probably for [a reason found later](bugs.md#check-blamed-replicas-that-were-added-after-the-comparison). It found no difference that had not been planted. **The slowness is open.**

## The audit's own mistakes

Four scripts were corrected after they failed. No limit, load or seed was changed, and a second model read the corrected scripts.

- One misread a partial backup's list of missing keys.
- One removed a drained node a second time, after the first removal had succeeded.
- One restarted nodes that `recover` had fenced, without emptying their disks as the guide says.
- One looked for the value to alter in too little of a node's memory, and so altered nothing.

In one run of the last pass, the spare node for restoring a backup could not be reached, and its log was not kept. That backup went unchecked.
