# Where a write's time goes at night

**Summary.** Harbourline's night takes 87 ms, and we suspected waits in the protocol. A trace of each step found none worth removing: locks, the commit wait
and gathering come to under 2 ms. The rest of the excess is threads waiting for a core, on every hop, so only less CPU or fewer wake-ups will help.
The profile is flat, and Raft is 1.2% of it, so entries still hold one command. A follower now does without the Raft library for plain appends,
resolves go straight to their leaders, and [the store's part](sorted-backlog.md) is cheaper.

## The floor

Under `owner` at Rotterdam the network allows a put 83 ms, a get 78 and a transfer 161, which makes a steady night of 75.5. In the simulation, with free CPU and 0.03 of the rate, it is 77 to 79.5.
There the accounts stay under `rowaa`, and a transfer takes 196.

## The steps

The branch `step-trace` notes when one write in 64 passes each step, in every process. This is one run of 15 nodes at half of the night's rate, on 32 cores **that other work shared**,
so it shows which steps grow, and not what they take on a quiet machine. Means in ms, less the network's own delay, with medians in brackets.
Append and sync are at the slowest replica that the write needs. A transaction's are those of its slowest group.

| | put | from Rotterdam | Genoa | Newark | Long Beach | Singapore | across groups |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the network | 83.8 | 20.8 | 21.1 | 80.8 | 143.2 | 153.0 | 94.5 |
| to the site's replica | 5.7 (1.7) | 10.6 | 3.2 | 3.0 | 4.8 | 6.7 | 7.5 |
| to the leader | 8.9 (5.7) | 1.2 | 11.0 | 12.0 | 10.3 | 9.9 | 10.3 |
| locks and admission | 0.8 (0.0) | 0.7 | 1.4 | 0.6 | 0.5 | 0.7 | 1.4 |
| gathering | 1.0 (0.3) | 1.2 | 0.9 | 0.9 | 0.9 | 0.9 | 1.1 |
| append | 9.1 (6.2) | 8.9 | 8.6 | 9.2 | 9.2 | 9.6 | 11.2 |
| sync | 8.3 (6.4) | 8.5 | 8.1 | 8.2 | 8.1 | 8.4 | 9.4 |
| acknowledgement, until it is applied | 12.7 (8.1) | 14.3 | 11.3 | 10.2 | 12.9 | 14.8 | 16.5 |
| to the coordinator | 4.8 (2.4) | 8.4 | 4.1 | 3.4 | 3.8 | 4.2 | 5.4 |
| commit wait | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

The disk took 3.7 ms of a sync. Rotterdam's loops were over 90% busy, and the others about 60%. At 0.85 of the rate the machine was full and the run collapsed: each hop then took 22 to 52 ms, and gathering still 1.4.
Reads were not traced.

Bounds on gathering of 4, 2, 1 and 0 ms took turns every 2 s. It then took 1.7, 0.7, 0.5 and 0.9 ms, and a write 161, 122, 118 and 147. With three turns each on that machine we took the totals for noise, and left the bound at 4.
The branch `settings-in-turn` does the same for nine settings, among them the links' lingering and the kernel's time slice. It has no result: five runs were given too little time to load, and the sixth collapsed on a starved host.

## The CPU

Shares of the nodes' samples in the same run, at 0.85 of the rate.

| | % |
| --- | --- |
| the loop and its helpers | 52 |
| of that, the Raft library | 1.2 |
| Pebble: compactions, memtable inserts, flushes | 6.2, 5.1, 4.8 |
| receiving and decoding packets; writing them | 8.3; 3.9 |
| Go's scheduler | 5.4 |
| the log's writes and syncs | 2.3 |
| allocating, wherever it is | 6.7 |

No function of ours has over 3%. The hottest lines are each the first to read some object.

## Options

**One entry for all the waiting writes: not built,** for the reasons in [cheap-write](cheap-write.md). It would save part of Raft's 1.2%. Each write would still be decoded, indexed, checked against locks and applied.

**Resolves in batches: not built.** A node decides 400 transactions a second, over some 40 groups, so it has a resolve for one group every 35 ms. There is nothing to batch without a timer, which would hold locks longer. They now [ride in the leader's other entries](carried-resolves.md).

**A resolve goes straight to the leader: chosen.** A prepare's reply names it. Resolves for one node share a packet, and the site's replica no longer takes, forwards and answers each.
That is a tenth of the night's requests at replicas, and 1 to 2% of the CPU by estimate. It was not timed by itself. The leader is tried once, and not over a full link or if it is unwell.

**A follower sets the library aside: chosen** (`replica/extend.go`). An append from its leader, in its term, that begins where its log ends leaves nothing to decide. Any other input makes a new library
from the log, as a restart does. Appends that share a sync share an acknowledgement. The cost is making that library once for each group in an election.

The first version delayed a change of voters during a leader transfer. The replica had learned what was durable from the library's own responses, and a new library has none for older entries.
Each wait for a sync now notes how far the log then reached, and that is lowered if entries are replaced. The planted bugs are `raft-resumes-old-voters`, which seed 1 catches, and `extend-another-log`, which 60 seeds miss and a unit test catches.

**Smaller things: chosen, and not timed by themselves.** A lock is in a second index only if it guards keys that it does not write. A request and a lock are [prefetched](cache-misses.md), eight at a time.
A forwarded read rests between ticks.

Allocations for each request on five hosts, from `BenchmarkRequest`. The aim for the night was 27.

| | lone put | four keys | the night's mix |
| --- | --- | --- | --- |
| before | 251 | 347 | 93 |
| followers without the library | 168 | | |
| and all the rest | 168 | 281 | 73 |

What is left is mostly one object for each message, request and entry at each replica, and at a lone write's leader the library's discarded appends.

## Measured together

These include the store's changes. The branch `before-cheaper-writes` is the same tree without any of them. The two builds ran at once, each on half of 32 shared cores.
Each row is one pair. Nothing failed in these, and no answer was wrong.

| | µs of node CPU an operation | a put's mean, ms |
| --- | --- | --- |
| 5 nodes, 30 groups, 0.4 of the night's rate | 513 → 462 | 165 → **191** |
| the same, with the halves exchanged | 502 → 473 | 145 → 127 |
| the same, at 0.25 of the rate | 724 → 699 | 107 → 105 |
| 5 nodes, 1,000 groups, 0.12 of the rate; cut off after 20 s | 1,460 → 1,412 | 131 → 125 |
| 5 nodes, 0.02 of the rate, both on the same five cores | 1,674 → 1,651 | 137 → 134 |
| `lab/peak` on 8 cores: 60,800 → 66,600 puts a second | 72.3 → 67.7 | |

At 0.08 of the rate on those five cores both builds collapsed, and failed 23,463 and 15,091 operations. So a busy night takes 6 to 10% less CPU, and a light one 1 to 3%. The latencies at 0.4 of the rate went both ways.
**No gain in latency has been shown,** and the main job has not been timed with these changes alone.

## Why one node's puts do not rise threefold from 2 cores to 8

**The loop's own goroutine is the limit.** On 8 cores the node used 4.5, and that goroutine was 19% of them, so it was 87% busy. Only 8.5 of those 19 points are in forked steps, and one of those
steps cannot be shorter than the coordinator's task in it, which is 4.6.

| on one thread | % of the process |
| --- | --- |
| starting transactions; finishing them | 4.6; 2.6 |
| calls, replies and finding each request's replica | 5.0 |
| encoding the log; ticks | 0.9; 1.0 |

A put also costs more there. With 4,096 callers each pass goes over megabytes of requests that another core has just written, so each begins with cache misses, and the scheduler takes 8% where on 2 cores it took under 1%.
On this busy machine the rise was only from about 60 µs to 70, so the earlier 25 to 60 is not wholly explained. No lock stood out.

**This is not fixed.** Threefold needs the coordinator, the router and the outbox's calls divided among threads, by ticket.
