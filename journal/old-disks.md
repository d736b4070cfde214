# Old disks that nobody notices

**Summary.** A node restored from an old copy of its disk has forgotten votes and acknowledgements. We relied on peers
noticing, and lost acknowledged writes when the only peer that could was away. We considered waiting for every peer,
witnessing every sync, larger quorums, and recovering from the other voters as Viewstamped Replication does. We chose
the last: a restarted replica counts towards no majority until their reports cover all that it can have promised. In
simulation that adds about 75 ms after a power cut of every node, and nothing to one node's restart. The price is that
three voters, with one down and another since restarted, must wait.

## The problem

Pin a prefix to an owner in Rotterdam, with Genoa and Newark as its backups. Cut Rotterdam and Genoa off, copy Genoa's disk, write
a key, and kill every node. Put the copy back, and start all but Rotterdam. Genoa's probation ended after 1.5 s, since a majority
of the sites saw nothing wrong. Genoa and Newark elected a leader, and the key was gone, although Rotterdam's disk still had it.

This was documented, as "the rollback that cannot be detected". That was the wrong question. It need not be detected to be
harmless. Looking for its siblings found three more, each of which now has a script in `lab/sim/rollback_test.go`:

- **With every peer present.** A node saves what it knows of others' disks every 100 ms. If the writer's node crashes at the same
  moment as the old one, it has the entry and has forgotten the evidence.
- **The leader's own disk.** It counts its own sync, and may answer a client before any packet has carried its new sync counter.
  So even a peer with a perfect memory cannot tell.
- **Leases.** A node that has forgotten refusing a session renews it, and an evicted reader then serves stale data.

The simulation had never tried any of this, because it put a copy back only after every peer had heard from a later disk.

## Options

| option | safe against | cost |
| --- | --- | --- |
| Stay on probation until every peer has answered | the first case only | no node can restart while any peer is down |
| Have a majority witness the sync counter before each acknowledgement (as ROTE does) | all | a WAN round trip on every write |
| Skip the check when all peers answer and none has restarted | not the leader's own disk | none; dropped when that case was found |
| Let unchecked voters vote, but require one more vote (as RR quorums do) | one old disk, and not two of five | four of five voters could carry on after a power cut |
| **Recover each replica from its group's voters** (as Viewstamped Replication does) | any minority of old or empty disks | one message pair for each replica and voter, at each boot |

Only the last was built. The fourth was the real rival. It keeps five voters serving when one site never returns from a power cut,
but restoring two sites from snapshots is just the sort of thing that happens after a power cut, and a rule that holds for "any
minority" is one that an operator can remember.

`replica/rollback.go` has the rule. A replica has heard enough when every other voter has reported, or when half of the voters
have, all past their own checks, and one of them leads in the highest term. It then moves to that term, votes no more in it, and
votes for no log that is worse than the best reported. It answers no read until its own log is as good.

| simulated, 40 ms between sites, mean of 20 | before | after |
| --- | --- | --- |
| from a boot to that node's first acknowledged write, one node of five | 295 ms | 292 ms |
| the same after a power cut of all five | 350 ms | 426 ms |

For leases, a booting node adopts the refusals of every peer. If it must begin without hearing from one, it refuses every session
that is older than its boot, and their holders start new ones. Always doing the second would be simpler, but each restart would
then cost an entry in nearly every group of the cluster.

## What it cannot do

When a voter is away, nothing tells these two apart: it and the restarted voter simply died; or they were cut off, committed more,
and the restarted one was then rolled back. So the group waits in both. We looked for evidence that would help, such as a mark left
by a clean shutdown, or the files' inode numbers. A copy of the disk has the first, and a snapshot of the volume has both.

A voter whose disk is lost would be waited for in vain, and the system group, which must record the loss, waits like any other.
So a waiting node calls that voter's address, and stops waiting if it finds a node there with no data. An empty disk and an old one
in the same group of three are a majority, and are not promised against. An audit confirmed that the two together lose a write. We kept the
excuse, since without it every power cut that cost a disk would need an operator. That was wrong, and [has been undone](bug-empty-disk-excuse.md). A machine that never comes back needs `shapeshift recover`.

## What went wrong on the way

- **The Spin model (`spec/restart.pml`) found a hole that we had argued away.** A candidate collects a vote and is paused. The voter
  restarts from an old disk and passes its check through the old leader, and the candidate then wins on the forgotten vote while
  the old leader commits. Votes now expire after 1.35 s, which is shorter than any probation that the candidate took no part in.
  A [rule that needs no clock](bug-frozen-reader.md#a-frozen-candidate) has since taken over, but for voters of an older version.
- **The best log may be a learner's.** A leader sends entries before it syncs them, so after a crash a learner can hold an entry that
  no voter has. Counting its report would make every candidate too poor to elect. Only voters' reports count.
- **A replica of a group that was merged away never passes its check,** as nobody is left to report. Its node then never again voted
  in groups that it lacked, and one of those needed the vote. A seed found it within the first 800.
- **Two of the new scripts passed with their bugs planted.** In one, the third voter had restarted too, so its own check hid the
  missing rule. In the other, the reader noticed that it was cut off and ended its session by itself. Both were tightened.
- **Three older scripts needed a restarted voter to count while another was down.** They now cut that node off instead.

## A node that was never told

A node with an old disk could stay on probation for ever. Its peers ignored its heartbeats, rightly, and so never corrected the
detour that they had last used for it; and they sent the rollback notice by that detour. The notice now goes back by the way that the
packet came. `TestAnOldDiskBehindStaleDetoursIsTold` tries 30 timings.
