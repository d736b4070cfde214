# The third audit

**Summary.** Reads, revisions and clocks had been redesigned, so the promises were checked again from the documents alone, with new clients
and a new checker. In 5.1 million requests and 1,471 faults there was no wrong answer, even with wall clocks stepped by up to a minute.
The 2 s bound did not always hold. Two range reads took 2.07 and 2.00 s when a node was paused just as it was handed a group.
Transactions across groups on contended keys took up to 3.1 s. A pause of half a second costs more than a crash does.

## Method

The auditor read the requirements and the documents, and none of the code. There were 38 runs on `shapeshift lab up`, of up to six minutes each:
27 on `bf6d062`, and then, after more fixes, 8 on `0cad626` and 3 on `d0488a8`.

**Clusters.** Five regions; three sites, with and without a thin link; one site of three nodes; and a single node. Sites had one node each,
except for that one site and for one run of five regions with two.

**Load.** Some 70 clients sent 400 to 1,500 requests a second, mostly on 60 shared keys: puts, gets, deletes, compare-and-swaps, ranges across
groups, and transactions that compare, read and write keys in different groups. They also read at past and future revisions, and compacted.
Other requests went at a fixed rate to keys that one client alone wrote, and to groups that went unwritten for over a minute.

**Faults.** Nodes and sites were killed, restarted, paused for 0.25 to 23 s, wiped, rolled back to an older disk, and cut off in one direction
or both. Single links were cut. Some runs had one fault at a time, and only those are judged on delay. Others overlapped them, and rolled a
disk back while the nodes that could notice were down. Meanwhile 4,291 pins, 963 splits and 1,231 merges were accepted. Each run ended by
killing every node, restarting, reading everything through each, and comparing the replicas' checksums.

**Clocks.** Eight runs used a build in which Go's `time.Now` adds an offset. Wall clocks were set 518 times, to errors of up to 60 s either way.

**The checker** sorts all transactions by revision and replays them on a map. Every value, version, count and comparison in every answer must match the
map at that answer's revision. It then checks revisions against real time. A write whose outcome is unknown is placed at the revision where someone
saw it. One that nobody saw may account for a missing key or a skipped version. That was needed 2,199 times in 19.6 million values, and is the
checker's one slack. Twelve kinds of violation were planted in each of three records, among them a stale read, a lost write, a shared revision and
a refused write that was applied. It found all of them.

## Results

| promise | result |
| --- | --- |
| Acknowledged writes survive | Kept, for 1.26 million. |
| Revisions are unique, and below 2^53 | Kept. |
| Every answer is the snapshot at its header, and transactions serialize by revision | Kept, with wrong clocks too. |
| No read is stale, across switches too | Kept, with wrong clocks too. |
| Revisions follow real time, and no header is below an acknowledged write | Kept with right clocks. With wrong ones it failed, as documented, by up to 2.9 s. |
| Reads at a revision are repeatable | Kept, for 454,665. |
| "Not applied" is true | Kept, for 55,778 refused writes. |
| "Future" and "compacted" are true | Kept, for 3,697 and 47,725. Two reads below a compaction were answered, rightly, which a lagging replica may do. |
| A site that is cut off refuses within 2 s | Kept, for 29,707 requests. |
| Keys are delayed at most 2 s | **Broken**, narrowly for reads. See below. |

## What was late

**A short pause during a leader transfer.** In five regions, Newark was paused for 0.65 s just as Singapore handed it a group. Singapore abandoned the
transfer and led on. Yet a second after Newark woke, Singapore had to win an election for that group again. Two range reads from Long Beach took 2.07
and 2.00 s. A likely cause is that Newark acted on the stale transfer, and deposed a leader that it could not replace. That is a guess from the logs.
In another run, a node that woke won back groups 0.1 s after they had new leaders, more elections followed, and an uncontended put took 1.92 s.

The bound was passed in one of 229 short pauses and cuts aimed at this on `bf6d062`. In 137 on the later commits the slowest read took 1.96 s,
which does not show that it is fixed.

**Contended transactions across groups** took up to 3.12 s around such a fault, on `0cad626`, and once 2.05 s with switches and no fault. A few
in ten thousand contended writes were late. One was a compare-and-swap of a single key. The documents exempt writes to overloaded keys, but the
requirements do not, and the store refused almost none of these writes as overload.
The stale transfer has since been fixed. Much later, ten seeds of `TestHotKeysHoldNobodyUp`'s load, with 50 pauses of 0.35 to 0.7 s amid switches, had no request over 1.34 s in 69,000. That does not prove the cause.

**Thin links.** With three sites and a 15 Mbit/s link, a node's own clients waited up to 2.4 s just after it woke from a 20 s pause. With the link cut
down to 6 Mbit/s, which the load overfilled, requests in all three sites took up to 8 s or failed. The documents exempt overload.

The machine was shared, at a load average of 15 to 180 on 32 cores, and 64 during the two late reads. The clients' own timer showed no stall then.

## Not tested

Loss of power and of unsynced writes; packet loss; slow, full or damaged disks; monotonic clocks that drift, and wall clocks that drift rather than step;
two bad disks at once; `recover`, backups and changes of membership; `RangeStream`, paging and nested transactions; expiry by `--retention`; TLS;
and scale, whether of data, of nodes, or of thousands of transactions in flight.
