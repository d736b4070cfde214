# Slow disks and flapping nodes

**Summary.** A node whose disk was slow but not stuck counted as healthy, and one such disk made requests late by up to
3.95 s. Slowness could be judged by each leader, by each peer, or by the node itself. We chose the node, which knows
exactly: it gives up its leases and its leadership, but still votes. A node that fails repeatedly is avoided for 3, 9
and then 27 s. The options were compared by reasoning. In simulation, with syncs of 450 ms, the slowest write took 435
ms at the onset and 124 ms afterwards.

## The problem

A node was either alive or suspected. One whose log had not synced for 700 ms was suspected, but one whose every sync took
450 ms was in perfect health: it led, it read, and its site sent it every request. In the [audit](audit.md) on separate
machines, one such disk made 54 requests late, by up to 3.95 s. A node that came and went was trusted again the moment that
it was back, so each fall cost its groups another second.

## Who decides that a disk is slow

| option | |
| --- | --- |
| Each leader, from its followers' lag | It exists already, as the release of a late reader. It cannot help when the leader is the slow one, or with routing, and it cannot tell a disk from a link |
| Each peer, from how often the node's mark rises | Needs no new message, but sees syncs only to the nearest heartbeat, and peers disagree |
| **The node itself** | It knows exactly, all hear the same verdict, and it can end its own leases, so that nobody waits for an eviction |

Only the third was built. A node calls its disk slow when its syncs have run over a limit by 400 ms in all. It then does what
it does before a shutdown, short of stopping: it resigns its sessions and hands over its groups, and the controller gives away
its votes and, after 20 s, its copies. It still votes, grants and acknowledges, so a wrong verdict takes away no majority.

**The limit is relative**: 100 ms and three times what is usual. Heartbeats carry each node's recent sync time, and usual is
the median of the sites' medians, so fewer than half can be slow. The patience for a stuck disk grows with it too. Before, a
cluster whose syncs all took a second suspected every one of its members.

**A busy processor must not look like a slow disk.** The loop sees a sync end only at its next turn, so no turn counts for
more than 40 ms against the disk. That also discounts a pause.

**A slow leader hands over first.** The usual order is readers, then the lead, and the first step waits for the disk.

## Flapping

That has to be judged from outside, since a node does not know that it has been missed. After a fall, a peer gives it no new
role for 1 s. After another within half a minute it is *flapping*: it is also routed around and loses its votes, for 3, then 9,
then 27 s of good behaviour. A fall is not counted when many peers fall together, and no rest is enforced while many are due
one, since then the trouble is the observer's or everybody's.

A third ailment came last, from the audit: a node that hears only a minority of the sites. It knows that itself, and says so.

## Measured

On virtual time, when this was first built: three sites 40 ms apart, and the slowest write through any node, the slow one included:

| each sync takes | at the leader: first 3 s | later | at a reader: first 3 s | later |
| --- | --- | --- | --- | --- |
| 150 ms | 352 ms | 124 ms | 294 ms | 124 ms |
| 450 ms | 365 ms | 124 ms | 435 ms | 124 ms |
| 2 s | 365 ms | 124 ms | 435 ms | 125 ms |

A node paused for 1.2 s in every 4 cost writes up to 785 ms in its first three falls, and nothing after.

Capped disks and flapping are now among the failures of timed seeds. Of the 1,909 timed seeds in the first 10,000, ten broke
the bound without this change, by up to 3.94 s. With it two did, and both were scans of many groups across a pause or a crash.

On real processes, five regions on one 8-core virtual machine, with Rotterdam's disk alone held to 20 operations a second for
the last 52 s of a `chaos` load with forced changes: the node found itself slow within about a second. No request failed, at
any node. Writes of unshared keys took at most 1.03 s in the five seconds of the onset, and at most 376 ms after.

## What went wrong on the way

- A merge was called off at once if a copy was ailing, but could still be begun. The group froze and thawed six times a second,
  and a frozen neighbour was never answered. A declined merge now leaves the group alone for a second, whatever the reason.
- A disk with syncs of 2 s is suspected between any two of them, so it was also taken for flapping, and rested for 27 s after
  it was mended. A node that has said why it is late is not charged again.

## Pins and merges

Both used to wait out a node's whole rest. A merge only needs the node's disk to be quick for one entry, so it now asks about that.

A pin that does not name the node's site is in force without it: `rowaa` means every site that is available. One that names the site as
the leader's is an operator's word against ours, and cuts the rests there to 3 s of good behaviour. The next fall costs the full rest again, and a
pin that is already set pardons nobody. Letting a pin override the rest altogether was rejected on paper: each fall would cost a failover.

## Not covered

Only the log's syncs are timed. A disk that is slow to read stalls the loop, and is routed around only if that makes the node
flap. A disk that is slow under its load and quick without it gets its copies back, and loses them again, at best every 27 s.
