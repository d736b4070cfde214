# A get that passes through no loop

**The problem.** Gets are nine in ten of Harbourline's operations. Each was handed to the loop, went through the coordinator, the router and a handler, and
was handed back: 134 allocations, and 39 µs of CPU at saturation or 123 µs at 7,000 a second. With three nodes a site, two thirds also crossed two loops.
The roofline is about 4 µs for a get in a batch, and 14 to 30 for one that arrives alone, which is nearly all system calls and waking a thread.

**The decision.** A reader publishes a permit, and the goroutine that reads the connection answers from the cache. Package
[`permit`](../internal/protocol/permit) has the rule, and [`permit.pml`](../spec/permit.pml) checks it. A get that would have to wait is declined,
and starts again on the ordinary path. So there is still only one place where reads wait, ask about locks or fail.

## Options

| question | option | result |
| --- | --- | --- |
| When is it published? | For a fixed 30 ms | The first prototype. With a prototype front end it served 256,000 gets a second on one core, against 25,000. It was withdrawn too late to be safe. |
| | At each change: a hook where an entry joins or leaves the tail | Our first plan, and not built. A truncation, a split and a lock each need their own order of steps, and replicas run on several threads. |
| | **Once, before the loop sends or syncs anything** | Nobody can rely on what a replica has done until that has left the node. So one hook, in `drain`, covers every change, and a stale permit is merely an earlier replica. |
| How are pending keys found? | A map in each permit, under a lock | Not built. It is exact, but every core's gets would take one lock for a hot group, and the loop would wait behind them. |
| | **65,536 counters for the node, by hash** | No lock. With 500 keys pending, one get in 130 is declined for another key's sake. |
| How do closings reach it? | Publish every permit of the sender's groups again | Built first. We put it at 1% of the loop. With 1,000 groups at night it was 11%, as each replica is a few cache misses. |
| | **The permit points at one number for each sender** | Only the groups that a message lists are touched. |
| Who has one? | Any replica read in the last 2 s | At night most of a thousand groups are written far more than they are read. |
| | **One whose reads pay for it** | At most 40 publications for each read. |
| Which revision? | The loop's last reading | It may be 25 ms old, and ε is 5. A lone node does use it, since its ε is zero. |
| | That, plus the monotonic time since | The loop must adopt it, or headers would fall. Then a busy node's clock could never run slow. |
| | **What the loop would compute now** | `Clock.Later` runs the same code on a copy. |
| How does it reach a neighbour? | As packets on the `Client` lane | Not built. That wakes a writer at each end, and its two connections each carry their own acknowledgements. |
| | **A connection of its own, written by whoever has a request or a reply** | Requests that come during a write share the next. |
| And a key that is not cached? | Decline it | Built first. With more data than memory that is most gets, and they paid for the try as well. |
| | **A goroutine fetches it, and tries again** | A neighbour's reply to it comes late, so that no cached get waits for a disk. |

Both paths pass `lease.Gate`, which only `Replica.Gate` makes. A rule that further limits a reader belongs there.

## Measured

`harbourline.yaml` at its full rate and a quarter of its length, on 15 nodes and 32 cores. The builds took turns, and differ only in whether
the client port tries a permit. Neither fetched keys off the loop, nor read ahead. No answer was wrong.

| | without | with permits |
| --- | --- | --- |
| a get by day: median, ms | 4.02, 2.48, 2.77 | 1.90, 1.30, 1.64 |
| a get during the closure: median | 4.90, 3.70, 3.86 | 1.70, 1.59, 1.67 |
| all operations: mean | 54.3, 33.0, 34.0 | 31.5, 31.3, 30.3 |
| failed | 1,788; 0; 0 | 0 |
| node CPU, µs an operation | 215, 213, 212 | 213, 211, 210 |
| seconds that the cores waited for their host | 36, 2, 25 | 5, 4, 8 |

**We expected the CPU to halve, and it did not move.** The aims were 0.7 ms and 110 µs. The machine stays over 80% busy, so a get still waits for a
processor. The likely reason is that a loop with less to do runs more iterations, and each has its fixed cost in packets, syncs and waking.

Of those gets, 78 to 81% needed no loop. 10 to 13% were not cached, 7% had no permit, mostly at night when their site has no reader, 2% had a write pending,
and 0.4% were not closed. The misses led to fetching off the loop, and to reading ahead.

These are on three or four cores of a busy machine, with 1 kB values and 100 puts a second beside the gets.

| | | median, ms | p99 | node CPU, µs an operation |
| --- | --- | --- | --- | --- |
| three nodes, 15,000 cached gets a second | before this and [the new client port](front-end.md) | 0.88 | 4.5 | 136 |
| | with both | 0.45 | 1.5 | 70 |
| three nodes, 6,000 a second, nine in ten not cached | before both | 1.26, 1.62, 1.86 | 14, 15, 17 | 370, 314, 300 |
| | a miss is declined | 1.03, 0.95 | 9, 5 | 330, 316 |
| | a miss is fetched off the loop | 0.66, 0.89 | 5, 8 | 283, 327 |
| | and reads ahead; on three cores, as were the last two before | 1.18, 0.83 | 12, 12 | 266, 260 |
| one node, the 10 s after a restart, 10,000 a second on 300,000 rows | a miss is fetched off the loop | 1.13, 0.86 | 17, 6 | 110, 117 |
| | and reads ahead | 0.49, 0.55 | 16, **22** | 77, 84 |

The permit and the cache take 0.29 µs of a get in a batch of 32, and 0.46 alone, and allocate nothing (`BenchmarkGet`, with 50 keys). One group
gives about 4 million a second however many cores ask, most likely because they share its tally. A lone node gave 383,000 gets a second on two cores and 815,000 to 996,000 on eight,
in single runs where etcd 3.7 gave 26,000 and 69,000. That is over ten times etcd's, but it rises 2.1 to 2.6 times, and the aim was three.

## What it costs

- A get that is declined by a neighbour has lost a round trip in the site. If the neighbour has stopped without closing its connection, the gets that
  were sent to it lose 200 ms, once, before the router takes over.
- Gets off the loop pass no admission control. They hold no memory and join no queue, and those beyond the bounds on a neighbour's connection or on fetches take the ordinary path.
- A loop that is 50 ms late stops them all. Its closings would have run out by about then in any case.
- Publishing took half a core of the 15 nodes' 20 to 23, much of it in passing over each tail. It now takes only the changes, which has not been timed.
- A pending range deletion, split or freeze suspends its whole group's permit, and so does any key in doubt.
- A leader declines a key with an entry in flight, though the ordinary path may not have to wait for it. Values over 4 KiB are always declined.

## What was checked

The simulation sends every plain get this way, one step at a time, and `TestPermits` pauses gets and loops between steps. Of 13 planted bugs, seeds catch nine.
Four passed 120 seeds, and are caught by scripts: a permit that outlasts a release, is not checked again, passes its ceiling, or closes by the get's own clock.
Publishing an iteration late passed them too, and only the model catches that.

**The model hid one bug.** When permits came to point at their sender's base, the code read the mark and then the base, and the model made those one step.
A get that was paused between them could see a base that had risen past an entry on its key, and answer with an old version under a later header. No run showed it,
as the simulation has them in one event too. We found it by reading, and the model found it once the steps were apart.

**Seed 12 of `TestShapes` found another.** A transaction put a new key and deleted it, which leaves no version. A node whose clock was 5 s behind then found the key absent, rightly,
but under a header below that acknowledged write. The ordinary path goes by entries' keys, and the permit had gone by the store alone. The first fix raised a get that finds nothing to its group's last write. That also took the lag out of the reads by which `chaos` tests readers, and it said so. Such a get is now declined if it is below that write.

**A full packet leaves before permits are published,** as a second model noticed: the outbox sends it at once. That is harmless, since every acknowledgement
that another node counts, a leader's direct one included, follows a sync. If readers ever acknowledge from memory, such packets must wait.

A run of `shapeshift chaos` on six nodes built with `-race`, with 6 faults and 45 changes in 50 s, kept every promise and found no race.

## The store beneath it

The key cache is in 64 stripes, and a key's entry points at its value, so a get or a put searches once where they searched two or three times.
We had meant to give each thread its own batch for Pebble. One backlog under a lock was kept instead: Pebble had taken 240,000 puts a second with one
writer or four, writes stay durable in the order made, and a group can change threads with no hand-over.

**Reading ahead.** All of Harbourline's small rows fit in the caches, yet cold reads and prefetches took 1.4 to 1.8 cores. Its rows are loaded into one node of each site, and
most groups then move by snapshot, which caches nothing. Caching a snapshot as it is installed would not help after a restart, and would push the hot keys out of a large store's cache
whenever a node was rebuilt; it was not built. Instead a miss has the next 2,048 keys scanned, within a budget (`mvcc/readahead.go`). Its gain on the main job has not been timed by itself.

At night the store is about a quarter of the nodes' CPU: the memtable 7%, flushes and their writes 2 to 14% by the moment, compaction 2%, and the cache 6%.
These were tried on the store alone, with 40,000 puts of 1 kB a second on 170,000 keys. Each row was run in turn with the others.

| | µs of CPU a put | kept |
| --- | --- | --- |
| before | 17.5, 19.1, 21.3 | |
| tables and blob files are written 256 KB at a time | 17.4, 17.3, 20.1 | yes |
| and the backlog is drained at 512 KB, not 64 | 16.6, 17.5, 18.4 | no: a scan drains it on the loop, and would wait eight times as long |

Compacting level 0 at a threshold of 12, not 4, took that from 18.5 to 16.9, and `BenchmarkMixed` from 15.6 and 15.5 to 14.8 twice, side by side. It was not kept. That is about 1% of a node's CPU, and
every read that misses the cache would have up to four more tables to ask, which those runs do not show.

Asking the C allocator for huge pages left the memtable's share as it was, 7.1% against 6.7. We did not check that it got them.
[Writing a value once](value-once.md) would spare only part of the flushes, and is still not finished. The compaction by day, 2 cores soon after the load, is mostly [the one rewrite](versions.md#its-values-stayed-in-the-tree) of moved values.
