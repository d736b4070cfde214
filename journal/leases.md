# Leases belong to sessions of nodes, not to groups

**Summary.** A replica that answers reads alone must have every write, so a leader needs a safe way to stop waiting for
one that has died. Leases could be granted for each group and cancelled through its log, or granted to a node's session
and renewed by its heartbeats. We chose sessions, by reasoning: idle groups cost nothing, and one eviction serves all
groups while elections go on. The price is that a restarted node must be added again to each group. In simulation,
writes resumed 0.95 s after such a replica was killed; [failover.md](failover.md) has since shortened that.

## The problem

A reader answers without asking anyone, so a write must wait for it, and a dead reader would stop
writes for ever. Something must let a leader conclude that a silent reader has stopped. It has to
cost nothing for idle groups, work for 10,000 groups at once when a site dies, and fit into 2 s
together with an election.

## Options

**A grant for each group, cancelled by a log entry** (the starting design). To drop a reader, the
leader commits an entry, hears from a majority of copies that they have seen it, and waits out their
grants. Working it through showed three costs. Grants follow each grantor's log, so truncation must
restore them. A standby that lags must learn of the removal ahead of its backlog, and persist it.
And the steps are in series: suspect, elect, commit, then wait, once for each group.

**A session for each node** (chosen). A plan names a reader with a session of its node. Grantors renew
all sessions of a node with one heartbeat, and when asked to evict one they refuse it for ever.
"Enough of these copies have ended that session" (half of them: see [bugs.md](bugs.md)) is then a lasting fact about nodes. It needs no
log entry, is established once for all groups, and can be gathered while the election is going on.

The second was not obviously enough, because it is all or nothing: a site behind a full link should
stop reading for some groups and keep the rest. But such a reader is alive, so it can simply be asked.
A *release* is its promise never to read that group again under that plan, and needs no clock and no
disk, since a restart ends the session anyway. Eviction is only for a node that does not answer.

Its price is that a restarted or evicted node must be added again, with one entry in each of its
groups. Until then its site reads through the nearest other reader.

## What fell out

The starting design warned that changing the set of copies must keep old and new lease quorums
overlapping. Here a reader checks its lease against *every* plan in its log's tail. The first stable
entry that it lacks follows one of those plans, and that plan's copies are the ones that ended it. So
no overlap is needed, and repair can change copies freely.

## Timings

*A grant is now shorter while heartbeats are punctual: see [failover.md](failover.md). These are the longest.*

| | |
| --- | --- |
| heartbeat | 100 ms |
| a grant's age when it is replaced, at 150 ms round trip | up to 350 ms |
| holder relies on it for | 665 ms (5% for drift) |
| grantor honours it for | 700 ms |
| a silent node is suspected after | 375 ms |
| one whose log has stopped syncing, after | 700 ms |

That leaves 300 ms of scheduling delay before a healthy reader's lease lapses, and a lapse is
harmless: nobody evicts a reader that is not holding up a write. On virtual time, writes resumed
0.95 s after a reader was killed and 1.11 s after the leader was, election included.

Those runs had a lease of 800 ms and suspicion after 450. That was ample for one key, but a read of several
busy groups needs more rounds after a failover, and came to within 0.1 s of the limit or just over it. So
both were shortened, and a grantor now says at once that a session has ended, not at its next heartbeat.

## Rejected along the way

- *Grantors end any session that lapses, unasked.* It is simpler, but a node that has been paused
  finds that everybody has lapsed, and makes the whole cluster start new sessions. For the same reason
  a leader evicts only while it is freshly in touch with half of the copies.
- *Tie the leader's lease to elections.* The leader is just a reader, so Raft's votes need no lease rule.
