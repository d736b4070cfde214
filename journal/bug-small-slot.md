# Writes waited without bound on a node with a small share of the revisions

**Fixed.** A node that has outrun its share by half a second refuses the excess with "too many requests".

A node in slot 81 or above can stamp 7,629 writes a second, and one in slot 337 or above 1,907. It takes a cluster of over 80 members, or one whose joiners drew high slots.

**How it showed.** In `sim.TestWritesDoNotWaitWithoutBoundOnASmallSlot` a leader in the last slot is offered 4,000 writes a second for 6 s, and one waited 6.6 s.

**The cause.** A node that wants more than its share stamps ever further ahead, and commit wait turns that into latency ([cluster-time.md](cluster-time.md)). Admission control did not know of slots.

**The fix.** The stamper counts the revisions that it has handed out ahead of the clock, and `Gate.StampBacklog` refuses a client's new write while they are over 0.5 s of its share.
How far ahead the stamps *are* would be the wrong measure: after a recovery or a failover they are further than that with no load at all. The test now also checks that the whole share is used.

**Cost.** Those refusals, under the reason `stamp_backlog`. Placement still knows nothing of slots, so it does not move leaders off such a node for this alone.
