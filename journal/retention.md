# Keeping the retention through snapshots

**Superseded in part:** only a learner is now sent a snapshot without history, since [every voter has it all](whole-voters.md).

**Summary.** A replica rebuilt from a snapshot answered "compacted" only 14 s into a retention of five minutes, because
snapshots left out most old versions. We could only ask the other replicas, always send all the history, fetch the
history afterwards, or send it all unless that proves too slow. We chose the last, and a replica that lacks a revision
also asks all the others for it. The options were weighed by argument, with no deciding number. A revision can still be
lost early if writes outrun the snapshots of every replica within one retention.

## The bug

**How it showed.** A read got "compacted" 14 s into a retention of 5 minutes, once a rebuilt replica led.

**The cause.** A snapshot left out all but 4 s of history whenever there was more than 8 MB of it. A follower passed older reads
to its leader, and the leader was believed. Looking further, we found that moving each replica once lost that history
everywhere, for backups too. No choice of whom to ask would have mended that.

**Tests.** The four in `lab/sim/retention_test.go` all got "compacted" before. So did a lab of three sites, after 20 MB of
overwrites, a wiped node and a pin to its site. It now gives the first value.

## Options

| Option | |
| --- | --- |
| Only ask the other replicas | Leaves the loss by moving. |
| Always send all the history | Five minutes of a flood can be gigabytes for one key. The log behind such a snapshot is given up before it arrives, so the replica never catches up. |
| Send the data first, and fetch the history afterwards | Right in every case. But an old replica would have to stay until its successor had fetched it, which is a new condition on every move. Not built. |
| **All the history at first; the data alone if that proves too slow; and ask the others** | |

These were weighed by argument, and only the last was built. A sender takes a snapshot to have been outrun if the same replica
needs another within 8 s. A read below a replica's horizon goes to all the others at once. If the revision is within the retention
by the clock, or is held for a backup, it waits for those that are down, and is never called compacted on their behalf.

Restarts, splits and new nodes needed nothing. A node that has just booted has no samples of what was newest when, so it collects
nothing for one retention. A split copies the horizon, and a merge takes the higher of the two.

## What is left

- A revision was still lost early if every replica of its group was outrun within one retention. So the third option
  has [since been built](bug-history-on-one-replica.md) too.
- Under such a flood, catching up or moving takes one wasted snapshot more. Behind a thin link, the history now crosses it too.
  Neither cost was measured then; [catching-up](catching-up.md#history) has since taken most history off thin links.
