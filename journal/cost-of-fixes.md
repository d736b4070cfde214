# What the fixes since eb287c6 cost

**Summary.** Each bug's own entry has its cost in detail. Together they add no latency that the benchmark can show, though bulk writes over many groups are slower. They cost availability in
several cases, each of which names what ends it, and they add fields to several formats.

## Speed

`harbourline.yaml` at half its rate and 0.3 of its length, alternately, on a 32-core machine that ran nothing else. Nothing failed, and no answer was wrong.

| | mean, ms | p99, ms | node CPU, µs an operation |
| --- | --- | --- | --- |
| eb287c6 | 30.5, 26.5, 33.7 | 224, 214, 251 | 397, 413, 385 |
| at 7198e21 | 28.0, 26.5, 28.9 | 218, 212, 226 | 400, 422, 398 |
| eb287c6, again | 30.0, 26.7, 26.9 | 220, 216, 214 | 421, 416, 419 |
| at 25f0339 | 27.0, 26.7, 27.3 | 214, 214, 216 | 418, 422, 417 |

In the first comparison the machine's host took CPU from the first and third pairs, and more from the old build. In the second it did from the old build's first run, and the new one's last.

That workload has no transactions over many groups. **Those are much slower now:** 64 loaders that write to 30 groups at a time fell from 260 to 78 a second, and at 60 groups from 105 to 28,
[so that they stall nobody else](bug-one-client-stalls.md). With three voters, a flood of writes [runs at the thin link's rate](bug-background-voter.md). A drain [takes about twice as long](bug-refill-burst.md), and so does evening out a site. Behind a thin link a drain also [waits for a second copy of the history](bug-history-on-one-replica.md): 35 to 60 s for 41 MiB at 17 Mbit/s, where it took 2 s.
A flood gets [at most half of a thin link](bug-background-voter.md) while the voter behind it moves.
A pin to a site with slow disks [now goes through](bug-pin-to-backlogged-site.md), and its writes then wait for those disks.
A store of one node
[syncs twice for each batch](bug-log-cut-short.md), and a restore is [up to a quarter slower](bug-backup-of-another-store.md).

## New waits

| when | what ends it |
| --- | --- |
| [One of three voters loses its disk, and another restarts before it is replaced.](bug-empty-disk-excuse.md) | That disk, or `recover --lost NODE`. |
| [A voter restarts while another is being removed, or replaced under its name.](bug-removed-voter.md) | `recover`. |
| [A voter fails just after another has restarted.](bug-forgotten-ceiling.md) | That voter, or `recover`. |
| [A new or recovered group has too few voters.](bug-writes-on-one-disk.md) | One snapshot. |
| [`init --sites` finds a site silent.](bug-init-founds-a-second-cluster.md) | Those nodes, or `--force`. |
| [An empty disk is on another mount than the member's was.](bug-names-taken-over.md) | Mounting it, or `replace NODE`. |
| [`recover` would give up half of the sites.](bug-recover-takes-a-cut-for-a-loss.md) | `--lost` and `--they-are-off`. |
| [Replicas differ, with no majority.](bug-disputes.md) | `check --trust NODE`. |
| [A move, split or merge would leave retained history on too few disks.](bug-history-on-one-replica.md) If one of those is full, puts wait too. | Fetching it, the retention, or a compaction. |
| [The last copy of some history is down, and the group cannot afford it,](bug-history-on-one-replica.md) so it has no readers. | That node, its removal, the retention, or a compaction. |
| [The last copy has no room to keep its history under a snapshot.](bug-history-on-one-replica.md) If its vote is needed, writes wait. | Room on its disk, another voter, or the retention. |
| [A node returns from a pause or a cut of over 20 s.](bug-one-wrong-clock.md) | Its heartbeats. It refuses clients until another node has checked its clock. |
| [There has been no majority anywhere for 30 s.](bug-given-up-nodes-serve.md) | Every node, or `recover --lost NODE`. |
| [`recover` has given up most of the sites.](bug-given-up-nodes-serve.md) | 32 s, while the survivors serve. |
| [A node has heard nobody for a while,](bug-held-heartbeat.md) and holds requests for its clock. | One more heartbeat: 0.1 s. |
| [Every voter's syncs are slow,](bug-slow-disk-elections.md) so a round of voting is stretched. | Those syncs, or 20 s. |
| [A site joins after an `init` with no `--sites`.](bug-init-founds-a-second-cluster.md) | `site add`. |
| [A restarted node's replicas do not count yet,](bug-hidden-outage.md) so `/readyz` waits. | Their checks, or a minute. |
| [A leader leaves a full link,](bug-far-leader.md) and holds writes. | 3.7 s at most. |
| [Large values are copied by `ignore_value`, or put on a tight disk.](bug-keep-value.md) | 3 s at most, and then a refusal. |

`recover` now [drops the writes that no survivor knows to be committed](bug-recover-torn-transactions.md), which can include acknowledged ones, and exits with 3 if a transaction may be in part.

## Formats

A data directory has two new files, `end-of-log` and `end-of-store`. Plans, group states, log entries, members' records, a node's notes in its log, heartbeats, offers of snapshots, pages of history, roll calls and the messages of recoveries have new fields.
The new build reads the old one's files. An old build would ignore some of the fields, and so break the rules that they carry, and could not decode others.
So the wire format is now 9: the two refuse each other, and an upgrade stops the whole cluster for a moment.
