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

The last comparison was at half the rate and half the length, again with no failure and no wrong answer. The host took most CPU from the old build's first run, and the new one's first two.

| | mean, ms | p99, ms | node CPU, µs an operation |
| --- | --- | --- | --- |
| eb287c6 | 30.8, 25.7, 25.7 | 218, 204, 206 | 395, 410, 411 |
| at 9dba461d | 28.3, 26.7, 25.3 | 212, 210, 206 | 413, 405, 417 |

That workload has no transactions over many groups. **Those are much slower now:** 64 loaders that write to 30 groups at a time fell from 260 to 78 a second, and at 60 groups from 105 to 28,
[so that they stall nobody else](bug-one-client-stalls.md). With three voters, a flood of writes [runs at the thin link's rate](bug-background-voter.md). A drain [takes about twice as long](bug-refill-burst.md), and so does evening out a site. Behind a thin link a drain also [waits for a second copy of the history](bug-history-on-one-replica.md): 35 to 60 s for 41 MiB at 17 Mbit/s, where it took 2 s.
A flood gets [at most half of a thin link](bug-background-voter.md) while the voter behind it moves.
A pin to a site with slow disks [now goes through](bug-pin-to-backlogged-site.md), and its writes then wait for those disks.
A node takes [a bounded number of connections](bug-strangers.md), and [refuses requests that its memory cannot hold](bug-client-memory.md). A write that may return much takes [one more round](bug-rehearsal.md), as does
[one over confined keys](bug-keys-in-barred-sites.md) while a node is suspected. Large values are [checksummed twice](bug-damaged-values.md), and wide deletes [slow down once very many are retained](bug-range-delete-memory.md).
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
| [A replica has missed a split, and the right half lacks history that it has,](bug-history-behind-a-split.md) so it stays behind. If its vote is needed, writes wait. | 2 s after the fetch, or the retention, or a compaction. If another voter fails meanwhile, the right half needs that one, or `recover`. |
| [Such a replica asks who has the right half's history](bug-history-behind-a-split.md) before it takes a snapshot or is discarded. | A round trip, or 1 s. If no replica of the right half is up: [1 s for a voter](bug-silent-right-half.md), which may then give up the last copy; for others, one of those replicas, or the retention. |
| [A policy bars the site of a node that may have history from before a split,](bug-history-in-a-barred-site.md) so it stays in the group, and is sent no snapshot. | The fetch, the retention, or a compaction. |
| [The last copy has missed a merge and then a split further left,](bug-history-behind-a-merge-and-split.md) so it stays behind. If its vote is needed, writes wait. | The retention, or a compaction. |
| [A split finds one of too few copies of some history lagging,](bug-history-behind-a-split.md) and after 3 s slows writes to its link. | Its catching up, or the fetch: 5 to 71 s under a flood, in simulation. |
| [A merge into an idle group, while some history is lacking,](bug-history-on-one-replica.md) is first declined. | One more freeze of a round trip, and a second. |
| [No running node saw the start of an outage,](bug-history-on-one-replica.md) so moves, splits and merges wait for history that may have expired. | A round trip to a node that did, or else one retention of running time. |
| [A node returns from a pause or a cut of over 20 s.](bug-one-wrong-clock.md) | Its heartbeats. It refuses clients until another node has checked its clock. |
| [There has been no majority anywhere for 30 s.](bug-given-up-nodes-serve.md) | Every member, however large the cluster, with a disk that is neither empty nor old; or `recover --lost NODE`. For some 10 s every node then exchanges heartbeats with every other. |
| [In one large site, all the nodes with replicas have been down for over about 15 s,](bug-spare-nodes-share-continuity.md) so some of those with none wait, while the groups serve. | Every member, or `remove` of those that are dead. |
| [`recover` has given up most of the sites.](bug-given-up-nodes-serve.md) | 32 s, while the survivors serve. |
| [A node has heard nobody for a while,](bug-held-heartbeat.md) and holds requests for its clock. | One more heartbeat: 0.1 s. |
| [Every voter's syncs are slow,](bug-slow-disk-elections.md) so a round of voting is stretched. | Those syncs, or 20 s. |
| [A site joins after an `init` with no `--sites`.](bug-init-founds-a-second-cluster.md) | `site add`. |
| [A restarted node's replicas do not count yet,](bug-hidden-outage.md) so `/readyz` waits. | Their checks, or a minute. |
| [A leader leaves a full link,](bug-far-leader.md) and holds writes. | 3.7 s at most. |
| [Large values are copied by `ignore_value`, or put on a tight disk.](bug-keep-value.md) | 3 s at most, and then a refusal. |
| [Most of a group's replicas have no room for a copy that was logged.](bug-keep-value.md) Deletes wait too. | Room on one of them. |
| [A voter that one more failure would make needed is behind a thin link,](bug-background-voter.md) or [a change waits for a replica there](bug-stuck-switch.md), so writes are paced. | 3 s at most, and then a refusal. |
| [A `Compact`, or a request over 5 to 63 groups, finds its queue full.](bug-one-client-stalls.md) | Its turn, or a refusal after 4 s. |
| [A node outruns its share of the revisions.](bug-small-slot.md) | 0.5 s at most, and then a refusal. |
| [A node has been out of touch for over a second,](bug-one-wrong-clock.md) and holds its answers. | 0.1 s more at most. |
| [A reader's wall clock steps forward,](bug-frozen-reader.md) so its reads ask a majority. | The next grants. |
| [A read wants a retained revision while a replica is being built,](bug-compacted-while-behind.md) or [those that have it are down.](bug-history-on-one-replica.md) | That replica. |
| [A node that has restarted gets a new replica,](bug-skipped-split.md) which does not count yet. | A round trip to half of the voters. |
| [A frozen group changes its leader,](bug-stamp-falls-in-frozen-group.md) and its first writes wait for the clock. | 1 s at most. |
| [A vote is split,](bug-waking-leader.md) or [a voter has just restarted](bug-frozen-reader.md#a-frozen-candidate), or [has forgotten what it acknowledged.](bug-forgotten-acknowledgement.md) | One more round trip, round of voting, or election. |
| [Many groups fail over at once,](bug-election-storm.md) or [move to one node.](bug-refill-burst.md) | Their turns. |
| [A new replica is to lead while a follower behind a thin link lacks its entries.](bug-stranded-by-a-move.md) | 6 s at most. |
| [A merge has a neighbour that is frozen, or led from elsewhere.](bug-merge-chain.md) | That merge, or 0.3 s. |
| [A merge would put keys in a barred site,](bug-keys-in-barred-sites.md) or [join a group in dispute.](bug-disputes.md) | The neighbour's move, or the dispute's end. |
| [`init` listens for nodes, and waits for every site's vote.](bug-writes-on-one-disk.md) | A few seconds, or 15 s if a site has no node. |
| [`remove`, and the readiness of a replacement, wait for the groups to log the removal.](bug-removed-voter.md) | About a second; 30 s and a minute at most. |
| [`restore` waits for groups to leave barred sites.](bug-keys-in-barred-sites.md) | Their moves. It fails after two minutes. |
| [`backup` or `restore` gets no first answer.](bug-backup-loses-its-node.md) | It fails after 15 s. |
| [A node of a second cluster is called by most of the first,](bug-init-founds-a-second-cluster.md) and refuses all clients. | A restart. |
| [The log](bug-log-cut-short.md) or [the manifest](bug-manifest-rollback.md) has lost what was synced, or [the data directory is displaced](bug-late-mount.md), so the node stops. | The right files, a rejoin, or a backup. |

`recover` now [drops the writes that no survivor knows to be committed](bug-recover-torn-transactions.md), which can include acknowledged ones, and exits with 3 if a transaction may be in part.
Each node that it gives up [takes one of the 1,360 slots for good](bug-revisions-after-recovery.md).
The rebuilt keys [cannot be read at the revisions that may be lost](bug-backup-across-recovery.md).
Nor can [the keys around a transaction that it rolls back](bug-rolled-back-revisions.md), in any group. That takes one more step of `recover`, with a flush on every survivor, and one more field in a group's state.
A transaction that [a survivor's reads have found committed](bug-read-since-loss.md) is no longer rolled back, so more are left `partial`.

Some things that used to be accepted are refused: [a `--survive` that the founding nodes cannot meet](bug-writes-on-one-disk.md), [a name's takeover from another site](bug-names-taken-over.md),
[a link that leads out of the data directory](bug-late-mount.md), and [a backup from over 20 years ahead](bug-advance-too-far.md). [A read whose snapshot is gone by its second round](bug-third-round.md) fails, where it began again.

## Protocol

Apart from those waits, these rules are new. [Membership is a lease of 30 s](bug-given-up-nodes-serve.md). [A removed voter is excused only by a committed plan](bug-removed-voter.md), and
[an empty disk only among four voters or more](bug-empty-disk-excuse.md). [A restarted voter learns its ceilings from its peers](bug-forgotten-ceiling.md), [doubts every key](bug-skipped-split.md), and
[sends no acknowledgement from an earlier term](bug-late-acknowledgement.md). [Either clock ends a lease, and a request for a vote echoes a heartbeat](bug-frozen-reader.md).
[History is fetched after a snapshot that lacks it](bug-history-on-one-replica.md), even [from a replica that has missed a split](bug-history-behind-a-split.md).
[The snapshot of a merge keeps both halves' history, and an outage that no node ran through counts for none of the retention](bug-history-on-one-replica.md). [Prepare records pad confined keys](bug-keys-in-barred-sites.md). [A copy has no say of its own in a comparison of checksums](bug-disputes.md).
[The system group has five voting sites if any policy survives two](bug-policy-waits.md). [A group may start at a key of 8 KiB](bug-long-prefix.md).
[In one large site, nodes with no replica no longer end a lapse of the voters, and a node that is short of continuity watches every member](bug-spare-nodes-share-continuity.md).

## Formats

| | what is new |
| --- | --- |
| On disk, whose format is still 5 | Two files, `end-of-log` and `end-of-store`. Fields in plans, group states, log entries, prepares, members' records and a node's notes in its log, which now hold [its reckoning of an outage](bug-history-on-one-replica.md) and [what has expired](bug-waits-for-history-in-vain.md). |
| Between nodes | Two messages which ask for and carry pages of history, and two which [count its copies](bug-history-behind-a-split.md). For history, `Copies.Urgent`, `Offer.Following`, `HistoryQuery.Lineage`, `Heartbeat.StoppedAt` and `Heartbeat.Watched`, and [`Heartbeat.Expired`, `Offer.Kept` and `Lack.Kept`](bug-waits-for-history-in-vain.md). Fields in heartbeats, revocations, Raft's messages, notices, reports of logs, loads and checksums, records of switches, offers of snapshots and merges, groups' statuses, roll calls, the calls to join and found, and the messages of recoveries. New reasons for a wait, and for a refusal. The call that asks a machine about its disk has a new form. A request's [incarnation](bug-incarnation-wrap.md) is larger. |
| In the admin API | A [header](bug-backup-of-another-store.md) that names the cluster. [Other nodes' addresses](bug-backup-loses-its-node.md) in `status`, [outgoing voters](bug-outgoing-voters-unlisted.md) in `groups`, [a pin](bug-restore-refuses-sound-backups.md) in `policies/set`, and the new flags and lists of `recover`. The command `replace`. |

The new build reads the old one's files. An old build would ignore some of the fields, and so break the rules that they carry, and could not decode others.
So the wire format is now 9: the two refuse each other, and an upgrade stops the whole cluster for a moment. There is no going back: the old build would open the new one's files, and stop at a padded prepare.
