# Every voter has all retained history

**Summary.** A voter could be caught up without its history, and fetched that afterwards. Some 1,500 lines tracked who had the last copy, and a retained
revision could still be called "compacted" in three ways. Now only a learner may lack history, so history is on as many disks as the data, and those lines are gone.
In five sites a voter behind a thin link gives up its vote and catches up as fast as before. In three it cannot, and with four times as much history as data it takes 29 s where it took 5.6.

The numbers are from the simulation, in virtual time, unless they say otherwise.

## The problem

[Retention](retention.md) let a snapshot leave out history, and [backfill](bug-history-on-one-replica.md) fetched it later. In between, a revision might be on one disk.
So removals, splits, merges and snapshots each learnt to wait for the last copy, a node that had missed a split took a census, and nodes told each other of jumps of the clock.
Each fix showed another case, and three could not be closed: [a disk lost before the fetch](bug-history-on-one-replica.md), [a right half that is down](bug-silent-right-half.md),
and [a crash during a split](bug-history-behind-a-split.md). The data has none of those problems, because Raft counts its copies.

## Options

| option | result |
| --- | --- |
| Go on mending backfill | The three cases stay. |
| Compact through the log when a replica is outrun | It weakens the retention, and cannot commit when that replica's vote is needed. Not built. |
| Every snapshot has all history | Prototyped. Weighed by live bytes, a replica under overwrites at a third of its link had not caught up in 150 s. Weighed by all bytes, a learner took 146 s after a minute's flood, against 4. `TestAThinHubDoesNotCollapse` failed, and `TestAThinLinkAfterOverwritesFailsNoRead` failed 2,632 operations, against 566. The leader's log took five times its budget. |
| Only voters' snapshots do | Prototyped. Under `rowaa` and `quorum` the thin site votes, so the thin hub still failed. |
| **That, and a voter behind a thin link first becomes a learner** | Built. The figures are below. |

## The rule

A replica is **whole** if all below its GC threshold has expired. Otherwise it has a **gap**, which a **lean** snapshot left. `spec/history.pml` checks the first three.

1. A node refuses a lean snapshot if it votes in that plan, if its log goes on from there, or if the group is frozen. A snapshot from a replica with a gap is lean.
2. A replica with a gap does not log its promotion.
3. A voter does not log a merge with a replica that has a gap.
4. A read in a gap goes to the other replicas, or waits. Only a replica that knows a revision to have expired calls it compacted.
5. `recover` prefers a whole replica among equal logs. If it must use one with a gap, it compacts the gap and says so. That group merges with no other until the gap has expired.

The leader avoids proposing what would be refused, but safety does not rest on that: an acknowledgement can be from just before a lean snapshot.

**Whole is a fact in the state.** The first design compared a replica's threshold with its leader's. But a delegate, a merge and a receiver all need the answer where no leader is at hand.
So the collector records how far it has found history expired, by its monotonic clock and the pins, and that travels with snapshots. No wall clock counts, and the heartbeat lost four fields.

**A gap is normally left to expire.** The learner reads locally meanwhile, and the controller gives it no vote or lead that the policy can do without. If it must vote or lead, or a merge needs it,
the leader drops it as a reader, stops feeding it, and sends a full snapshot. We weighed two other ways. Feeding it meanwhile makes each snapshot older than its state, so installing that needs log
which a checkpoint may have retired. Adding the old versions under a live replica is backfill again.

## What it costs

| | before | after |
| --- | --- | --- |
| A learner behind 1 MB/s, four groups, from 10 s on | 7.7 s | 7.7 s |
| A learner, after 30 s of writes at three times its link | 5.8 s | 5.8 s |
| `TestAThinLinkAfterOverwritesFailsNoRead`: operations that fail | 566 | 475 |
| `thin-hub-filing`, fair link, seeds 1 to 6: mean of the phase after the surge | 15.8 to 28.3 ms | 16.1 to 17.6 ms |
| **A needed voter of three behind 1 MB/s, with 4 MB of data and 17 of history** | 5.6 s, no write timed out | **29.2 s, 12 timed out** |
| **The same, with 20 MiB of overwrites of one key** | under 2 s | **21 s** |

- The last two rows are the rule itself: a write cannot commit on a voter that lacks the history, and the link sets the time. Three sites, and five under `two-sites`, have no vote to spare.
  A shorter `--retention` shortens it. `TestWritesDoNotWaitForTheHistoryInAVotersSnapshot` stays marked.
- A group that has demoted a thin site has four voters of five, or three, for up to a retention. It still meets its policy.
- Replacing a voter, or pinning the leader to a site with a gap, waits for a full snapshot, and that site is served remotely meanwhile.
  Over a link of unknown capacity that snapshot [holds up other groups' writes](bug-snapshot-ahead-of-entries.md), which backfill did not.
- A leader keeps at most 128 MiB of log outside its budget for the sake of a snapshot's history. A group is split once its history passes four times the largest size, but one key cannot be.
  With one key overwritten at half of an 8 MB/s link, a returning voter was sent 6.5 GB in 14 minutes and never caught up: writes were slowed for it, but only to half the link, and outran each snapshot.
  They are now slowed by as many times more as the snapshot is larger than that log. At 16 MB/s, with 320 MB of history, the voter is back in 58 s, of which 20 are its grace. Keeping more log would leave memory unbounded.
  Overwrites of 24 MB/s outran each snapshot on a link with no limit too, so there it is taken to cross at 50 MB/s. Only a group with over 128 MiB, most of it history, is ever slowed for this.
- In the operators' `outrun-*`, on real processes and a busy machine, two sites that share 2 MiB/s lack 42 MiB each. The drain that needs their votes took 60 to 87 s, and no request failed in it.
  With backfill such drains had taken 35 to 60 s.
- On real processes, with the other changes since 376ec710, `saturate.yaml` kept its mean, and its thin site [recovered 4 to 10 s later](cost-of-redesigns.md#a-thin-link).
- Without a fault or a thin link nothing changes: no message, sync or wait is added.

## Stores from disk format 5

Their voters may have gaps, and islands of older history below those. Islands stay readable until the gap closes. A leader with a gap hands over to a whole voter, and voters with gaps are rebuilt
while a majority can commit without them. While most voters have gaps, the group drops no replica, does not split, and sends no lean snapshot. If no replica is whole, the gaps must expire,
and a voter that needs a snapshot waits until then. One case is not covered: the only copy of a right half is on a node that has missed the split, and the left half sends it a snapshot.
What the old collector dropped is not taken for a gap, since a node recorded what had expired. The exception is a replica that was swept within a heartbeat of the stop, which is then rebuilt or waits like the others.

On real processes, 376ec710 was built with backfill off and every link thin, and left two voters of three with gaps and islands. After the upgrade all 60 revisions were read through both,
and again with the third node stopped. Each had been rebuilt within 6 s.

## Checks

The seeds judge each voter's history by what clients were given (`lab/sim/whole.go`). Three hundred of them make some 200 gaps. Of seven planted bugs they catch five by seed 105. The other two take out
rules 2 and 3, which matter only when the leader is misinformed: 600 seeds miss them, and a script catches each.

## Wrong guesses

- A learner with a gap was kept from leading by calling it quarantined, which also kept it from reading. Two seeds of 300 never reached their goals.
- In an idle group nothing told the leader that a gap had expired. It now asks once a second while a change waits for that.
- The first check in the seeds failed a voter that had collected a revision 5 ms early, by another node's clock. It now allows a second. The check of clients' reads is as it was.
- On real processes a second snapshot began just as the first was installed, and took a thin link for 24 s. A receiver now ends a transfer that its replica has got past.
- A voter with little room refused its snapshot, which had grown by its history. The replica that it replaces now counts as room.
- The thin hub's phase after the surge swings by 10 ms with any change of timing. Before this change three seeds of six missed its limit of 22.2 ms. An early build of this change missed it on seed 1, with 23.0.
  None does now, but seed 6 misses the limit of the first quiet phase (16.0 ms for 15.0). Some leaders stay at the hub there, and no replica has a gap.
