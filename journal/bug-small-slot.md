# Writes wait without bound on a node with a small share of the revisions

**Open.** A node in slot 81 or above can stamp 7,629 writes a second, and one in slot 337 or above 1,907. Beyond that its writes wait ever longer.

It takes a cluster of over 80 members, or one whose joiners drew high slots. A node that is wiped may get a smaller slot than it had.

**How it shows.** In `sim.TestWritesDoNotWaitWithoutBoundOnASmallSlot` a leader in the last slot is offered 4,000 writes a second for 6 s, and one waits 6.6 s.

**The cause.** A node that wants more than its share stamps ever further ahead, and commit wait turns that into latency ([cluster-time.md](cluster-time.md)). Neither admission control nor placement knows of slots.

**A fix,** not tried. Refuse writes with "too many requests" while the stamps are more than `clock.MaxLead` ahead, and count a node's share among the capacities by which leaders are placed.
