# Revisions without a sequencer

**Summary.** etcd's clients assume one revision counter for the whole store. A real one would add a WAN round trip to
every write, and a counter for each group would break etcd's library for transactions. So a revision is a timestamp in
microseconds, which each group keeps rising whatever its clock does. Of five choices for the revision in a read's
header, we took the newest write that the node has heard of. The choice was by reasoning, with no deciding number. Reads
at a revision are always exact and repeatable, but the read that supplied the header can, rarely, differ from them.

Much of this has since been replaced: see [cluster-time.md](cluster-time.md) and [closings.md](closings.md).

## The problem

etcd's clients assume one counter for the whole store. A real one would put a wide-area round trip into
every write. Counters for each group would break `concurrency.STM`, which takes the header revision of
its first read and reads other keys at it.

## What was chosen

A revision is a clock reading in microseconds, which stays below 2^53 for JavaScript's sake. A write
takes the larger of its leader's stamp and one more than its group's floor; a transaction across groups
takes the largest that any vote asked for. Safety rests on the floors alone. A read at a revision waits
until its group's floor has passed it, which can cost one log entry.

## The hard part: the header of an ordinary read

Two things are expected of it. It should be *fresh*: at least every revision acknowledged so far. And it
should be *exact*: reading the same keys at that revision should give the same answer. A local read
cannot guarantee both, because it cannot know of a write that is still crossing the ocean towards it.

| header | fresh | exact | trouble |
| --- | --- | --- | --- |
| the group's floor | no | yes | after `put a; put b`, an STM that reads `a` first finds no `b`. An idle group's floor may be compacted. A range over two groups has no such revision at all |
| the clock | yes | mostly | differs on every read, and nothing is ever "in the future" |
| leaders promise floors in heartbeats | 175 ms late | yes | needs state for each group in heartbeats, and a pause in writes at each change of leader |
| raise the floor on each read | yes | yes | a wide-area write for each read |
| **the newest write that the node has heard of** | nearly | nearly | see below |

None but the last was built; the others fail on the cases in the table. Two things close most of its gap:

- A header stops short of any write to the same keys that is in the reader's log.
- Leaders stamp writes *ahead*, by the time that the write is expected to take. A write that a reader
  has not seen yet therefore has a revision above all that can have been acknowledged, unless its
  message took more than twice as long as usual.

News of a write travels in every packet, and a node that is otherwise idle tells its site at once, so a
client that moves between the nodes of a site sees fresh headers.

What remains is in [docs/etcd.md](../docs/etcd.md). Reads *at* a revision are always exact and repeatable;
it is only the read that produced the header which can, rarely, differ from them. STM is safe either way,
since its commit compares revisions.

## A wrong guess

The first plan was a hybrid logical clock, where hearing a revision moves the clock up to it. With stamps
ahead of the clock that feeds back: every write would push the cluster's clock forward by its lead. Nodes
exchange clock readings and newest revisions separately.
