# Auditing the promises from outside

**Summary.** The store's promises needed checking by people who had not read its code. They recorded what clients sent
and got back during crashes, partitions and disk faults. A search for a serial order cannot cope with millions of
transactions, so the checker looks for cycles in a dependency graph, and also checks each key for linearizability. Five
audits gave no wrong answer and lost no write. They often found the 2 s bound on delay broken, mostly on contended keys
and across cut links. The last two runs, of 372,625 and 490,457 requests, kept every promise, with a margin of only 0.09
s.

`lab/history`, `lab/chaos` and `test/switching` were written from the requirements and `docs/` alone, without reading the
store, its design or its models. [docs/chaos.md](../docs/chaos.md) says how to run them. The latest audit is [the one with detours](#with-detours).

## What is promised

| | promise | checked here by |
| --- | --- | --- |
| 1 | An acknowledged write survives crashes, pauses and restarts, and the loss of a site for good | final reads from every site; `wipe-site` |
| 2 | Single keys are linearizable | Porcupine |
| 3 | The whole history is strictly serializable, scans and the `serializable` flag included | cycle check; totals |
| 4 | No switch exposes an older value than one read or acknowledged | every read |
| 5 | A minority serves nothing stale, accepts no conflicting write, and refuses within 2 s | cuts; 2 and 3 |
| 6 | A switch delays keys at most 2 s, through a failure too, and causes no error | delays; `test/switching` |
| 7 | Every key is served within 2 s of losing a node or a site | delays |
| 8 | "Not applied" never is; "unknown" is applied once or not at all, and never in part | every read; put counts; 3 |
| 9 | A dead node's transactions are finished, and leave no lock | 7, and the final reads |
| 10 | A key's revisions rise; a transaction has one; a header covers what was read | every write and read |
| 11 | A read at a revision is an exact, repeatable snapshot | every such read |
| 12 | An empty or old disk is noticed, and the node rejoins and is rebuilt with no operator | wipes, rollbacks; 1 to 4 |
| 13 | Each protocol takes what its message path allows | `BenchmarkMessagePaths` |
| 14 | Overload gets a prompt error that is safe to retry, and the store recovers by itself | only by accident, below |
| 15 | Loss of power, stepped clocks, lost and reordered packets | not by the lab; [on separate machines](#on-separate-machines) |
| 16 | A full, failing or corrupt disk stops that node, which says why | full and corrupt ones [on separate machines](#on-separate-machines-after-the-last-fixes); `failing-disk` |
| 17 | Nodes are added, drained and removed live; compaction; etcd's other semantics | **not here**; `test/etcd` has the last two |

## Decisions

**A graph for the whole history, Porcupine for each key.** A search cannot cope with millions of transactions. The graph
orders each key's writes by revision. That is not trusting the store: if the graph has no cycle, a serial order exists,
wherever the order of writes came from. Porcupine never looks at that order, so it is a second opinion. On 5,000 small
random histories the graph agrees with a plain search, except that it may pass an absence that fits several deletes. Two
million made-up operations took 38 s through all the checks, on a busy machine.

**Fresh keys every 20 s.** A delete whose outcome is unknown could explain every later absence of its key, and a lost write
hides under the next one. So the load moves on, and also writes keys that nothing overwrites.

**No retries in the client.** etcd's client repeats a read up to 100 times, which would show a refusal as a delay, and
picks the node itself. We use its KV layer on a plain connection to each node.

## Results

Five regions, three nodes a site, on 32 cores that other work kept at a load of 20 to 90. The first two runs are at 9f53645,
and the third at 4ef3608. Each cell is the number checked, and the result.

| promise | no faults, seed 1, 30 s, rate 400 | 18 faults, seed 2, rate 400 | 17 faults, seed 3, 150 s, rate 100 |
| --- | --- | --- | --- |
| no acknowledged write is lost | 10,265 kept | 91,395 kept | 16,660 kept |
| each key is linearizable | 48,132 kept | 224,100 kept | 65,380 kept |
| strictly serializable | 13,960 kept | 52,610 kept | 18,001 kept |
| transfers keep their total | 242 kept | 582 kept | 282 kept |
| no read goes back | 34,503 kept | 109,122 kept | 44,427 kept |
| a minority refuses within 2 s | not tested | 1,186, **75 broken** | 190 kept |
| a switch delays at most 2 s | 14,690, **857 broken** | 44,978, **32,611 broken** | 5,501 kept |
| served within 2 s of a fault | not tested | 54,035, **26,815 broken** | 11,384, **11 broken** |
| "not applied" is never seen | 618 kept | 2,234 kept | 247 kept |
| one rising revision a write | 5,009 kept | 24,013 kept | 7,155 kept |
| a revision is a snapshot | 9,428 kept | 50,659 kept | 11,973 kept |

Seed 2 had all 14 kinds of fault, and seed 3 all but `cut-out`. The third run was an extra, to see past the first finding;
the default rate stays at 400. **No run gave a wrong answer. The promises about time were not kept:**

1. **Contention across groups collapses**, with no fault. At about one write a second to a key, the median scan of nine keys
   took 1.2 s, a read of six small ranges 2.4 s, and a write conditional on two keys 3.0 s, and requests failed after 8 s.
   Inserts of unshared keys in the same groups took at most 0.96 s, and the same load in one group at most 0.5 s. It also
   failed `TestEverySwitch` at a quarter of the rate, with a 2.7 s read.
2. **With faults as well, the backlog outlived the load** by about 90 s. One node spent 95% of its time retrying parked reads
   against locks, while `/readyz` said that it served. In that state a cut-off site answered nothing, but did not refuse promptly.
3. **Reads of several groups waited up to 2.7 s across a fault**, even one node's SIGTERM. Unshared keys were delayed at most 1.55 s.
4. **Merges hang**, past the client's 20 s.
5. **Under overload nobody can switch.** In `BenchmarkSwitchDelay` at 2b78c00, with 2,100 transactions in flight, six pins were
   refused as "too many requests" and 13 timed out. 632,430 requests were refused, and waits reached 2.9 s with no change at
   all. So what a switch adds **has not been measured**. The 1,069,689 answered requests were strictly serializable.

`BenchmarkMessagePaths` at 2b78c00 had 59 of its 60 medians within bounds. A write under `owner` from the owner's own site
took 26.4 ms, where 25 are allowed.

Later and longer runs are in [long-runs.md](long-runs.md). None has yet lasted the hour.

## On separate machines

This check was also made from the requirements and `docs/` alone. Reading them afresh gave the list above, and three more
promises, of which only the first was tried: starting the nodes is enough after a power cut of them all; a backup holds
every acknowledged write and no part of a transaction; and `two-sites` survives the loss of two.

Fifteen virtual machines of two cores each, in five sites with the round trips of `topologies/five-regions.yaml`, and one
recorder that no fault touched. **Traffic between them is tunnelled, and their speeds vary**, by up to a factor of two. The
median node used about 40% of its CPU. `chaos --cluster --seed 41` ran for eight minutes at the default rate, and asked for
about 350 changes. It was run twice, on a fresh cluster each time: before the last fixes, and after. There was no other run.

The same 21 faults came one at a time:

- power lost, with all unsynced writes: a node, a site, a site that also went silent, and twice every machine at once;
- cuts of 1|4 and 2|3, and of one site in each direction alone; 2% loss and 5% reordering at a site;
- a node paused, and a site;
- one site's clocks set an hour back and another's an hour forward, and both put right (four steps). The second loss of all
  power came while the first site's clocks were still wrong;
- a disk copied, and put back 14 s later; a full disk; a disk held to 20 operations a second;
- a machine destroyed, and replaced 40 s later.

A fault's `start` is the last sign of life that a separate probe saw, and `recovered` is when `/readyz` next succeeded.
Clock steps excuse no node. Each cell is the number checked, and the result.

| promise | at 0f7003d, 236,413 operations | at 5ae84ff, 237,749 operations |
| --- | --- | --- |
| no acknowledged write is lost | 166,295 kept | 166,585 kept |
| each key is linearizable | 764,033 kept | 768,611 kept |
| strictly serializable | 215,020 kept | 216,970 kept |
| transfers keep their total | 3,530 kept | 3,560 kept |
| no read goes back | 542,517 kept | 547,059 kept |
| a minority refuses within 2 s | 2,536, **20 broken** | 2,539 kept; last answer 1.19 s into a cut |
| a switch delays at most 2 s | 125,507, **499 broken** | 128,466, **31 broken**; worst 3.23 s |
| served within 2 s of a fault | 88,142, **60 broken**; worst 2.85 s | 86,783, **71 broken**; worst 3.95 s |
| "not applied" is never seen | 9,157 kept | 8,001 kept |
| one rising revision a write | 80,703 kept | 82,548 kept |
| a revision is a snapshot | 156,566 kept | 157,729 kept |

**Neither run gave a wrong answer or lost a write.** Every node served again within 2.3 s of being started. The old disk was
noticed, and it and the new machine were filled with no operator. The node with the full disk stopped and said why, and no
other stopped by itself.

**The 2 s bound is still not kept on keys that others are writing.** At 5ae84ff, 102 requests of 215,249 were late, though all
succeeded. Keys that no other request was writing were delayed at most 1.34 s.

1. The slow disk caused 54, and the worst. A slow disk is not routed around, as [failures.md](../docs/failures.md) admits. The
   first run had only one there, so two runs cannot say whether the fixes helped this row.
2. 31 were away from any fault, and 26 of those were scans or reads of several keys. 13 came in the first nine seconds, as the
   one first group was being pinned apart. 8 came while the tunnels to one node were dropping packets for up to a second.
3. The other 17: packet loss (6, 2.51 s), one-way cuts (4, 2.27 s), the destroyed machine (3, 2.13 s), the paused site
   (2, 2.20 s), the full disk and a clock step (one each). Loss of power caused none, but a site's came close, at 1.93 s.

Of the first run's 499, 301 were the recorder's doing: it kept its connection to the destroyed machine for 12 s after the new
one served. In the second run that connection was closed before the new node started. The other 198 were real, at worst 4.01 s,
and three of them were refused as "too many requests"; 130 fell around 2 s of unplanned packet loss at one node. The 20 slow
refusals took 0.5 to 1 s, at one node, at a moment when four machines missed a probe. That suggests the network, but does not prove it.

Not tried here: a failed sync, a corrupt file, a site lost for good, drifting monotonic clocks, TLS, and any large data set.

## On separate machines, after the last fixes

The promises were listed a third time, again without reading the store. Four are new since the lists above: a slow disk
is routed around, and its node still serves; a damaged file stops its node, which is then refilled; a backup goes on if its node
fails; and a site that will not return can be removed.

The machines, delays, recorder, rate and checker were as before, and so is the warning about tunnels and speeds. There were
three runs with faults, each on empty disks, and one 20 s trial with none, which kept every promise that it tested.

- **First**, at 76a88e0, seed 41, 580 s: the 21 faults above, then a flipped bit in a log, and a site that went silent, lost all
  its disks, and came back empty 25 s later. Backups were started just before four of the faults.
- **TLS**, at aaf7fce, seed 42, 330 s: one node deaf to three sites for 25 s; a site silent and without power; an old disk put
  back while every machine was without power; a slow disk for 30 s; a flipped bit in a table; and a site's disks lost for 60 s,
  with `remove` and a backup. The recorder was patched to speak TLS.
- **Last**, at 6d24ef7, whose server code is that of 5bbd36b: the first run's seed and faults, and the deaf node as well. The
  destroyed machine came back after 40 s, not 93 s, so the faults that follow it fell at other moments.

| promise | first, 284,392 operations | TLS, 162,811 | last, 285,866 |
| --- | --- | --- | --- |
| no acknowledged write is lost | 199,785 kept | 114,755 kept | 199,970 kept |
| each key is linearizable | 909,577 kept | 521,587 kept | 924,229 kept |
| strictly serializable | 255,107 kept | 146,989 kept | 260,524 kept |
| transfers keep their total | 4,173 kept | 2,379 kept | 4,256 kept |
| no read goes back | 643,215 kept | 368,446 kept | 657,776 kept |
| a minority refuses within 2 s | 2,292 kept; last answer at 1.33 s | not tested | 2,615 kept; last answer at 1.44 s |
| a switch delays at most 2 s | 124,793, **1,535 broken**; worst 8.49 s | 79,086 kept; worst 1.17 s | 145,788 kept; worst 1.75 s |
| served within 2 s of a fault | 131,484, **1,048 broken**; worst 8.75 s | 69,411, **5 broken**; worst 3.07 s | 113,966 kept; worst 1.83 s |
| "not applied" is never seen | 10,233 kept | 5,151 kept | 9,643 kept |
| one rising revision a write | 96,604 kept | 55,849 kept | 98,847 kept |
| a revision is a snapshot | 185,156 kept | 102,254 kept | 188,713 kept |
| a backup is exact | 9 kept | 1 kept | 11 kept |

**No run gave a wrong answer or lost a write, and the last kept every promise.** The only nodes that stopped by themselves had a
full or a damaged disk, and said so. Every old disk was noticed, and every empty one filled. In the last run every node served
within 2.1 s of its fault's end, and keys that nobody else was writing were delayed at most 0.97 s. The clients of the slow disk's
node and of the lossy site, whom the checker excuses, had no error and were delayed at most 1.08 s.

**The first run found a fault that nobody had planned.** When the cuts ended, the network failed to restore the links *into* one
node. A separate probe shows it deaf to one site for 112 s, and to another for 76 s; its logs add a third, and show shorter
spells later. It could still send. That node refused 1,819 requests, which is fair, and answered 21 late. But **743 requests at
other nodes, in every site, were late or refused**, by up to 8.75 s, and 5.28 s on unshared keys. One-way links are in the fault
model, so they count. Nothing was late away from these spells. The machine was replaced, and the fault applied on purpose: in the
TLS run it delayed five requests at the node's neighbours. At 5bbd36b such a node is routed around, and the worst was 1.11 s.

What the last run does not show:

- The accident was harsher than its imitation. It came and went in stages, on top of other cuts, and **that was not repeated**.
- The margin is 0.17 s, in one run. It does not close the [known gap](../docs/promises.md).
- Delays are not judged during a cut of two sites, or a loss of all power.
- Requests for changes are not checked. 47 of 456 failed, nine of them by the client's 20 s deadline.

**Backups.** Each was restored into an empty store, and compared key by key with the history at its revision. All 21 were exact,
held every write acknowledged before they began, and gave higher revisions. Some outlived the loss of their node's whole site.
Six others failed with a clear message and left no file: four were begun through a node that was cut off or down, and two just
before all power was lost. Those two gave up after 15 s, although the cluster had been back for nine.

`remove` took out two nodes of the lost site, and refused the third because a pin named that site as leader, as documented.

Not tried: a failed sync, running on as four sites, `two-sites`, drifting monotonic clocks, overload, and any large data set.

**One more fix followed**, 8873fe0, about flapping nodes. It was checked once, and only in the lab, on a machine at a load of 13
to 29: `chaos --seed 43 --duration 4m --faults flap,kill-site,kill-all,pause-node,cut-one,cut-in,slow-disk,rollback`. That made
28 faults, three of them flaps, and 123,584 operations. All eleven rows were kept: 87,420 checks for lost writes, 111,584 for a
serial order, 2,573 refusals, and 105,517 delays, the worst 1.89 s.

## With a second recorder and checker

The audits above all used `chaos` and `lab/history`. A fourth auditor listed the promises again, and wrote a recorder and a checker from
the documents alone, without reading those two or the store. They are not in the repository. New to the list: `Compact` removes only
what was asked, an acknowledged revision is never "future", and *any* link may fail, not only all of a site's.

**Load.** About 650 requests a second, at random times, to all 15 nodes, each sent once. Three fifths are for keys that nobody else is
writing. The rest contend for some 60 keys, each written two or three times a second or less: puts, deletes, compare-and-swap, transactions
and scans across groups, transfers, and reads at a revision. Five prefixes are pinned, moved, split or merged about once a second between them, and
two are left to the controller. Compactions and backups go on too. At the end every node reads every key, and then the rewritten keys are all written once more.

**The checker** rejected all 14 doctored copies of each of two real histories, each by the row expected: a stale read, half a transaction, a lost
insert, a lost update, a phantom, a refused write seen, a write applied twice, an old snapshot, a minority that answers, and so on.

- **One machine**, 14 cores: 18 faults in shuffled rounds, aimed at leaders. `kill -9` of a node, a site and all; SIGTERM; pauses of a node and
  a site; cuts of 1|4 and 2|3, and each way alone; empty and old disks at a node and a whole site; an old disk while all were down. Drains excuse nothing.
- **Separate machines**, 15 of two cores, tunnelled and of uneven speed as before: 21 faults and four clock steps of an hour. Power lost at a node, at
  a site (frozen first, then machine by machine), and three times at all: once with two sites' clocks wrong, and once with every disk slowed.
  A slow disk, an old disk, a paused site, a lossy node, and a machine destroyed and replaced. Cuts of 1|4 and 2|3 and each way alone; a node
  deaf to three sites, one that nobody hears, and one cut from its own site; and **three cuts of the link between two sites**, one of them one way.
  The last run had two more of those. A probe that is no part of the store timed the cuts.

Each cell is the number checked, and all were kept unless it says otherwise. A delay is a wait less the median for its kind and site.

| promise | one machine, 5bb3eb5, 36 faults | separate, 5bb3eb5 | separate, 855efc2 |
| --- | --- | --- | --- |
| requests sent | 314,092 | 395,108 | 426,537 |
| no acknowledged write is lost | 379,036 | 453,001 | 484,711 |
| each key is linearizable | 889,106 | 1,095,711 | 1,177,768 |
| strictly serializable | 296,695 | 374,501 | 404,978 |
| transfers keep their total | 2,269 | 2,946 | 3,137 |
| no read goes back | 797,774 | 983,091 | 1,056,301 |
| "not applied" is never seen | 4,629 | 4,943 | 5,110 |
| a write is applied at most once | 719,800 | 887,812 | 956,040 |
| one rising revision a write | 903,790 | 1,113,349 | 1,201,954 |
| a revision is a snapshot | 60,267 | 71,841 | 79,788 |
| an acknowledged revision is not "future" | 7,870 | 9,662 | 10,518 |
| "compacted" only after a `Compact` | 415 | 660 | 714 |
| no lock is left (writes of 100 keys) | 65 | 66 | 66 |
| a backup is exact | 6 | 8 | 8 |
| a minority refuses within 2 s | 3,476; last answer at 1.21 s | 4,467; at 1.34 s | 4,581; at 1.42 s |
| a switch delays at most 2 s, with no error | 139,193 | 206,911 | 214,430 |
| within 2 s around a fault: unshared keys | 87,435; worst 1.04 s | 100,370; worst 1.30 s | 115,450, **36 broken**; worst 4.03 s |
| within 2 s around a fault: contended keys | 53,485; worst 1.52 s | 62,627, **3 broken**; worst 3.07 s | 71,486; worst 1.97 s |

855efc2 is the last change to the server, and was not run on one machine. The checker let a request fail in a fault's first 2 s, but none did in these
runs, except at the nodes struck. The earlier runs, all of them:

| commit | where | requests | what was missed |
| --- | --- | --- | --- |
| f2f2853 | one machine, on six cores that other work shared | 35,831 | 31 late, 3 of them on unshared keys, worst 3.39 s; 1 false "future" |
| 84acd68 | the same cores | 117,810 | 2 false "future" |
| 84acd68 | separate, with 14 of the faults | 258,170 | **one link cut: 109 late, 30 failed**; 3 refusals came 0.4 s late, and as "unknown"; 1 false "future" |
| 7752d41 | one machine | 454,194 | nothing |
| e84cbf2 | one machine, `--survive two-sites`: two sites cut, killed or wiped at once, and delays judged | 170,683 | nothing |
| e84cbf2 | one machine, at **six times the rate** | 972,561 | 918 late, nearly all scans of hot keys, worst 7.7 s, and 3.9 s with no fault; 337 failed, most or all as "too many requests". Porcupine gave up on 83 keys |
| 295e0f9 | one machine; separate | 462,370; 410,399 | nothing; worst 1.80 s |
| 9011fe7 | one machine; the same under `two-sites` | 316,481; 78,941 | nothing |
| 9011fe7 | separate | 422,564 | **one link cut: 13 late, 8 failed** after 8 s, all on contended keys |

**No run gave a wrong value or lost a write.** Every old disk that was looked at had been noticed, and every empty one was filled. The audit found four
bugs that were then mended: a node just cut off called an acknowledged revision "future"; a node that nobody heard served again for a moment; a
site that could not reach a leader was not served, though both reached the other three; and, once that was mended, neither was a site that missed the lead passing to such a node.
The lab cannot cut one link, which is why `chaos` never saw the last two. The last of them passed one run and failed the next under the same faults, so **one clean run says little** about such cuts.

**Promise 5 is still not kept while one link is cut.** At 855efc2, four such cuts were within the bound. In the fifth, between Genoa and Newark,
Newark led a group, and 5 s into the cut it was pinned to `quorum` with Genoa as leader. That pin waited until the link was mended. Meanwhile 32 reads of
single keys took just over 2 s, and four reads across groups, from Genoa, up to 4.1 s. None failed. The cause was not traced. At 5bb3eb5 the three late
requests were contended reads across groups, also with one link cut. No other kind of fault broke a bound at this rate from 295e0f9 on.
[Detours](cut-links.md) came later.

**Documents that were untrue.** [promises.md](../docs/promises.md) and the README limited the known gap to contended keys, and to one request in a million unless processors were short. They now
also name the cut of one link, and keys that are too hot. Nothing else that was tried disagreed with the documents.

**Not checked:** full, failing, stuck or corrupt disks; flapping; TLS; drifting monotonic clocks; `add` and `remove`; retention; overload of a whole node; large
values or data; and runs of over 12 minutes. Delays were not judged at the nodes struck, during a loss of all power, or during a cut of two sites under the default policy.
Requests for changes were not judged: 3 to 5% failed, in the two runs examined all of them during a fault.

## With detours

A fifth auditor listed the promises again, read through the second recorder and checker, and used them, still without reading the store. New to the list:
**a cut link excuses nobody**, switches go on across it, `shapeshift_detours` shows it, and traffic is direct again once it is mended.
The load, the machines and the warning about tunnels are as above. Each run was made once.

- **Cut links**, for 12 or 15 s: one, both ways or one way; two; three of one site's four; and, on separate machines, four that left only Singapore between two pairs of sites.
  Two busy prefixes were led from the two ends, and each was pinned to the other end and back *during* the cut. That is what broke the bound last time.
  At both ends no request may fail, even in the first 2 s.
- **One machine**, 16 cores: those, among the faults of the last audit, in shuffled rounds. The faults aim at leaders, so the same seed struck other sites in the second run.
- **Separate machines**: those ten cuts, four clock steps of an hour, and 20 other faults. Power lost at a node, a site, and three times at all (once with wrong clocks,
  once with slow disks); a slow disk, an old disk, a paused site, a lossy node, and a destroyed machine. One site and two were cut off, both ways and one way. So was a single
  node, for up to 22 s. A node deaf to three sites, and one cut from its own site, had to serve.

The checker rejected all 17 doctored copies of one real history. Three are new: a late, a refused and a stale answer at the end of a cut link.
Each cell is the number checked, and all were kept unless it says otherwise. **8234305 is the last change to the server.**

| promise | one machine, 7a952f3 | separate, 7a952f3 | one machine, 8234305 | separate, 8234305 |
| --- | --- | --- | --- | --- |
| faults; cuts of links among them | 46; 15 | 30; 10 | 36; 12 | 30; 10 |
| requests sent | 491,295 | 494,350 | 372,625 | 490,457 |
| no acknowledged write is lost | 548,191 | 548,146 | 435,031 | 546,121 |
| each key is linearizable | 1,343,668 | 1,339,815 | 1,034,834 | 1,337,589 |
| strictly serializable | 469,959 | 468,687 | 357,993 | 464,650 |
| transfers keep their total | 3,659 | 3,485 | 2,786 | 3,609 |
| no read goes back | 1,203,084 | 1,200,030 | 926,747 | 1,199,185 |
| "not applied" is never seen | 5,622 | 6,707 | 3,708 | 6,432 |
| a write is applied at most once | 1,098,024 | 1,090,374 | 849,156 | 1,089,332 |
| one rising revision a write | 1,379,240 | 1,375,018 | 1,067,493 | 1,370,794 |
| a revision is a snapshot | 88,436 | 93,999 | 71,169 | 92,242 |
| an acknowledged revision is not "future" | 11,868 | 12,044 | 9,202 | 12,152 |
| "compacted" only after a `Compact` | 988 | 564 | 602 | 761 |
| no lock is left (writes of 100 keys) | 67 | 67 | 66 | 67 |
| a backup is exact | 10 | 10 | 7 | 10 |
| a minority refuses within 2 s | 3,696; last answer at 1.05 s | 6,502; last answer at 1.27 s | 1,609; last answer at 1.26 s | 6,525; last answer at 1.30 s |
| a switch delays at most 2 s, with no error | 192,941 | 198,125 | 147,451 | 193,624 |
| within 2 s around a fault: unshared keys | 163,991; worst 1.34 s | 163,270; worst 1.52 s | 126,116; worst 0.94 s | 163,970; worst 1.50 s |
| within 2 s around a fault: contended keys | 100,960, **4 broken**; worst 2.37 s | 101,050; worst 1.93 s | 78,118; worst 1.91 s | 100,874; worst 1.75 s |
| of those two, at the ends of a cut link, with no error | 80,895, **4 broken** | 59,171 | 64,517 | 59,354 |
| a pin moves the lead across a cut while it lasts | 60 | 40 | 48 | 40 |

**No run gave a wrong answer or lost a write, and both runs at 8234305 kept every promise.** No request failed at a node that had to serve. All 39 cuts of one or two links
were within the bound, so the last audit's miss did not recur.

**The one miss** was at 7a952f3: four scans of hot keys, from Newark, which were under way when three of its four links were cut. They waited 2.3 to 2.6 s. The cause was not traced, and
those same three links were not cut again, so nothing shows that 8234305 mends it. The margin on contended keys is 0.09 s, in one run, and the [known gap](../docs/promises.md) stands.
A delay is still a wait less the median: in each run at 8234305, one whole wait was over 2 s.

Every old disk was noticed, every empty one filled, and no node stopped by itself. In the lab the metric showed each detour 2 s into its cut, and none 4 s after.
A pin across a cut took up to 6.6 s to return, though its keys were served meanwhile.

**Documents.** [failures.md](../docs/failures.md) said that a node which hears only a minority refuses, and also that it is served through a third. It and promise 4 now say which holds.

**Not checked:** full, failing, stuck or corrupt disks; flapping; TLS; drifting monotonic clocks; `two-sites`; `add` and `remove`; retention; overload and keys that are too hot;
large values or data; a failure while a link is cut, the third node's included; caps on links; and runs of over 13 minutes. Delays were not judged at the nodes struck
(cut links and the slow disk apart), during a loss of all power, or during a cut of two sites. Other requests for changes were not judged: 1 to 3% failed.

## Reviews of changes to tests

- "Await each group's rebuilt copies, not a moment when none is switching" was **weaker** than what it replaced: it counted
  copies without naming their sites, and accepted an empty list of groups. 54db979 mends both. It no longer asks that all groups
  be at rest at once, which nothing promises under forced changes.
- "Click a known group in the dashboard's test, not whichever is in the middle" is stricter about which group is explained, and
  adds the keyboard. It **dropped two checks**: that a click fills in the search box, and that a key made of markup can be typed there.
- Nothing else in `lab/chaos`, `lab/history` or `test/switching` changed between e89b91b and 5ae84ff.
- From 0b41b47 to 6d24ef7, `lab/history` and `test/switching` did not change, and `lab/chaos` only gained six kinds of fault.
  **No check became weaker.** Two of the new ones are looser than the documents. `drain` is recorded as a fault, so any request
  may fail in its first 2 s. `slow-disk` and `stuck-disk` excuse the struck node's clients, whom it is said to go on serving.
  A default run also has fewer of each old kind than it had.
  *Since tightened:* a drain is recorded as a change, and `slow-disk` excuses nobody. Six drains and seven slow disks then kept every
  promise, with no error in 24,193 operations. `stuck-disk` still excuses its node, of which nothing is promised.
- Closing the recorder's connection to a destroyed machine, before the new node starts, is **as strict**. The requests on it become
  "unknown", as they would have anyway, and the new node is checked sooner. The first command was not kept, so this judges the
  method; done again, it closed that one connection alone.
- From 24cbe79 to 855efc2, **no limit, timing, load or seed of a fault test was loosened.** `lab/sim` only gained scripts and planted bugs.
  - "Let no request fail for a drain, and hold the clients of a slow disk to the bound too" is **stricter**, and has a test of its own.
  - "Make the back-pressure test catch again what it had stopped catching" is **stricter** than both earlier forms. Of five bugs put into the
    proxy, the first form caught three, the second two, and this one those three and a fourth. None caught a stream that ignores its window.
  - "Give each story of faults two cores", "Have the heavy test packages queue in order..." and "On a small machine, start a cluster's tests only
    once the compiler is done" check **the same things to the same limits, but on a calmer machine**, and the first and last each followed a failure.
    So they mend nothing in the store: those misses stand, in [bugs.md](bugs.md), as what a starved machine does. The second also lets two
    packages run at once on 8 to 15 cores, and lets one go ahead after seven minutes, which is harsher.
- "Count a relayed write's delay from when it was sent, and run more relays", reviewed by a model that did not write it: **the lab delivers nothing
  earlier than the topology says, and no check became weaker.**
  - A read has one stamp, that of its last bytes, and the clock is read after the wait has been worked out. Both err towards late. Bytes behind a cap
    get no credit, nor any from before a heal.
  - No test would have noticed an early delivery, so there is now one. Of 60,000 writes that a relay was made to read up to 5 ms late and more, the quickest took
    20.16 ms of 20. With 1 ms of false credit it fails, and no other test of the package does.
  - The one exception: the stamps are of the wall clock, so a step forward can make one read on each connection up to 10 ms early. The lab steps no clock.
  - Fault tests keep their limits, loads and seeds, and cuts are as they were. They did get a little easier: a slow request makes a few dozen crossings
    at most, so it gains 1 or 2% of the 2 s. That time was the instrument's, and the change followed no failure of theirs.
- "Leave the sender's own buffer out of the test of back-pressure" was read by a second model. The old check was wrong, but the new one was **weaker** in one case:
  its limit of 40 KB passed a doubled receive buffer, which hides 31,856 bytes. The second model's six planted bugs are all caught at 28 KB. The limit is now 30, which is
  still below that one, since sound code took just over 28 KB once in 4,689 runs. The second model has confirmed that. Neither form catches a stream that books its link without waiting its turn.
- From 88122b9 to 8234305, **no other limit, timing, load or seed of a fault test was loosened.** `lab/history`'s checks and `test/switching` are as they were.
  - The old back-pressure check failed 4 times in 800 on sound code. It also missed two of the six planted bugs, which the new one catches.
  - `lab/sim` gained seeds with cut links, which draw from chance only after the usual scenario has. `TestSeeds` runs as many seeds of the same kinds as before.
    In `merge_test.go`, `storm_test.go` and `replica/recovery_test.go` the same steps moved into helpers. Any change to the server's messages still makes a seed tell another story.
  - `TestShortRun` keeps its faults, seed, rate and length. A default `chaos` run has three more kinds of fault, so fewer of each old kind, in another order.
  - `TestTheLanesOfAFailoverOpenWithTheHeartbeats` now names its partner first, as the lanes no longer open to others. A new test checks that they do not.
  - The simulation's count of votes is a new check, which was narrowed twice after it failed. Both steps are **sound**, by reading: it now lets pass only a change
    that leaves as many voters with sound disks as there were. Its first two forms missed a fall from two voters to one, and this one does not.
  - "Give each assignment that hid in an if or a switch a line of its own" has the same tokens before and after, in all 120 places in tests and the lab.
  - The second checker used to demand refusals of a node deaf to three sites. It now demands that it serves, with no error and within the bound. A second model reviewed that,
    and found the plan **weaker** in two ways, both mended before any run: no long cut-off was left, and no one-way minority that still heard another site.
