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

MEASURED

## What it costs

- A get that is declined by a neighbour has lost a round trip in the site. If the neighbour has stopped without closing its connection, the gets that
  were sent to it lose 200 ms, once, before the router takes over.
- Gets off the loop pass no admission control. They hold no memory and join no queue, and those beyond the bounds on a neighbour's connection or on fetches take the ordinary path.
- A loop that is 50 ms late stops them all. Its closings would have run out by about then in any case.
- Publishing was 1.7 to 3% of the nodes' CPU at night, with five nodes at 0.15 of the rate.
- A pending range deletion, split or freeze suspends its whole group's permit, and so does any key in doubt.
- A leader declines a key with an entry in flight, though the ordinary path may not have to wait for it. Values over 4 KiB are always declined.

## What was checked

The simulation sends every plain get this way, one step at a time, and `TestPermits` pauses gets and loops between steps. Its seeds caught PLANTED

A run of `shapeshift chaos` on six nodes built with `-race`, with 6 faults and 45 changes in 50 s, kept every promise and found no race.

## The store beneath it

The key cache is in 64 stripes, and a key's entry points at its value, so a get or a put searches once where they searched two or three times.
We had meant to give each thread its own batch for Pebble. One backlog under a lock was kept instead: Pebble had taken 240,000 puts a second with one
writer or four, writes stay durable in the order made, and a group can change threads with no hand-over.

At night the store is about a quarter of the nodes' CPU: the memtable 7%, flushes and their writes 2 to 14% by the moment, compaction 2%, and the cache 6%.
These were tried on the store alone, with 40,000 puts of 1 kB a second on 170,000 keys. Each row was run in turn with the others.

| | µs of CPU a put | kept |
| --- | --- | --- |
| before | 17.5, 19.1, 21.3 | |
| tables and blob files are written 256 KB at a time | 17.4, 17.3, 20.1 | yes |
| and the backlog is drained at 512 KB, not 64 | 16.6, 17.5, 18.4 | no: a scan drains it on the loop, and would wait eight times as long |

Asking the C allocator for huge pages left the memtable's share as it was, 7.1% against 6.7. We did not check that it got them.
[Writing a value once](value-once.md) would spare only the flushes, and is still not finished.
