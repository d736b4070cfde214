# What the fixes since eb287c6 cost

**Summary.** Each bug's own entry has its cost in detail. Together they add no latency that the benchmark can show. They cost availability in
a few rare cases, each of which names what ends it, and they add fields to several formats.

## Speed

`harbourline.yaml` at half its rate and 0.3 of its length, alternately, on a 32-core machine that ran nothing else, at 7198e21. Nothing failed, and no answer was wrong.

| | mean, ms | p99, ms | node CPU, µs an operation |
| --- | --- | --- | --- |
| eb287c6 | 30.5, 26.5, 33.7 | 224, 214, 251 | 397, 413, 385 |
| after | 28.0, 26.5, 28.9 | 218, 212, 226 | 400, 422, 398 |

The machine's host took CPU from the first and third pairs, and more from the old build. The second pair was undisturbed. A store of one node
[syncs twice for each batch](bug-log-cut-short.md), and a restore is [up to a quarter slower](bug-backup-of-another-store.md).

## New waits

| when | what ends it |
| --- | --- |
| [One of three voters loses its disk, and another restarts before it is replaced.](bug-empty-disk-excuse.md) | That disk, or `recover --lost NODE`. |
| [A voter restarts while another is being removed, or replaced under its name.](bug-removed-voter.md) | `recover`. |
| [A voter fails just after another has restarted.](bug-forgotten-ceiling.md) | That voter, or `recover`. |
| [A new or recovered group has too few voters.](bug-writes-on-one-disk.md) | One snapshot. |
| [`init --sites` finds most sites silent.](bug-init-founds-a-second-cluster.md) | Those nodes, or `--force`. |
| [An empty disk is on another mount than the member's was.](bug-names-taken-over.md) | Mounting it, or `replace NODE`. |
| [`recover` would give up half of the sites.](bug-recover-takes-a-cut-for-a-loss.md) | `--lost` and `--they-are-off`. |
| [Replicas differ, with no majority.](bug-disputes.md) | `check --trust NODE`. |
| [A move or a merge would lose retained history.](bug-history-on-one-replica.md) | Fetching it, the retention, or a compaction. |
| [A node returns from a pause or a cut of over 20 s.](bug-one-wrong-clock.md) | Its heartbeats; 1 s at most. |
| [Large values are copied by `ignore_value`, or put on a tight disk.](bug-keep-value.md) | 3 s at most, and then a refusal. |

`recover` now [drops the writes that no survivor knows to be committed](bug-recover-torn-transactions.md), which can include acknowledged ones, and exits with 3 if a transaction may be in part.

## Formats

A data directory has two new files, `end-of-log` and `end-of-store`. Plans, group states, log entries, members' records, heartbeats and the messages of recoveries have new fields.
The new build reads the old one's files. An old build would ignore some of the fields, and so break the rules that they carry, and could not decode others.
So the wire format is now 9: the two refuse each other, and an upgrade stops the whole cluster for a moment.
