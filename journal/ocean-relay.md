# How standbys are fed

**Summary.** A leader sends every entry to four other sites, some of them non-voting replicas across an ocean. We built
and measured a relay through a nearer replica, and two ways of batching for longer. The relay saved a quarter of the
bytes that cross oceans but no latency or CPU, and longer batches gained nothing or added 4 ms, so none was kept at
first. The relay came back only for leaders whose site has little outgoing bandwidth. In simulation, a write then
crosses that link 2.14 times and not four.

Every entry goes from the leader to four other sites, and at night two of them are standbys across an ocean. We had
[estimated](large-values.md#what-crosses-between-sites) what a relay would save. Then we built it, and two kinds of later batch.
**None was kept then.** The relay came back [for thin uplinks](#the-relay-again-for-thin-uplinks), where it halves the bytes that
decide whether a plan fits.

## The options

- **Direct**, as now. A standby gets its entries each tick of 25 ms, at 64 KB, or as soon as one is its own site's.
- **A relay** ("Send a far standby's entries by way of its neighbour", 150 lines). The leader only names the entries to a copy that
  is on the way and has just been sent them. That copy makes the append out of its own log, and the standby acknowledges to the
  leader. A log that has the last entry is the leader's up to there, so the relay needs no state. If it is in doubt or 100 ms late,
  or the standby rejects an append or stalls, the leader sends directly for 3 s.
- **Late** ("Send standbys their entries every 100 ms, or at 256 KB").
- **Later** ("Keep a standby's batch back even when its own site has written"). The same, and the leader answers that site's writes.

## Measured

Harbourline's night at a twentieth of the rate, with 100,000 shipments, one node a site and five cores: 30 s after 25 to settle.
The builds took turns, with three seeds. Nothing failed and no answer was wrong. Rotterdam led the busy groups, so Newark
relayed to Long Beach. Singapore has no neighbour.

| | direct | relay | late | later |
| --- | --- | --- | --- | --- |
| mean wait, ms | 86.7, 88.4, 82.6 | 83.1, 87.2, 82.4 | 86.5, 85.6, 83.8 | 93.9, 87.1, 87.4 |
| a sync, ms | 1.3, 1.5, 0.8 | 0.6, 1.2, 0.8 | 1.3, 1.0, 0.7 | 1.4, 0.8, 0.8 |
| the mean less Rotterdam's own | 61.3, 61.9, 60.6 | 61.2, 61.5, 59.6 | 61.8, 61.7, 60.5 | **65.4, 65.7, 65.0** |
| p99, ms | 259, 255, 239 | 281, 243, 220 | 289, 241, 249 | 281, 285, 293 |
| the leader's cores | 0.77, 0.79, 0.80 | 0.82, 0.82, 0.79 | 0.86, 0.83, 0.76 | 0.83, 0.79, 0.81 |
| Newark's cores | 0.62, 0.61, 0.62 | 0.57, 0.64, 0.62 | 0.63, 0.67, 0.59 | 0.64, 0.67, 0.65 |
| both standbys' cores | 1.03, 1.04, 0.96 | 0.98, 1.08, 1.01 | 1.06, 1.02, 0.94 | **0.95, 0.76, 0.76** |
| an append to a standby, KB | 4.5 | not counted | 6 | 42 |

Other work shared the disk, and the mean follows the time of a sync more than it follows the build. The third row takes that out.

| MB/s both ways, mean of three | direct | relay |
| --- | --- | --- |
| Rotterdam and Genoa | 3.48 | 3.51 |
| Rotterdam and Newark | 3.48 | 3.51 |
| Rotterdam and Long Beach | 3.35 | **0.77** |
| Rotterdam and Singapore | 3.35 | 3.37 |
| Newark and Long Beach | 0.05 | **2.66** |
| the other five pairs | 0.21 | 0.15 |
| in all | 13.9 | 14.0 |
| across oceans | 10.4 | **7.8** |

With Newark frozen for 7 s, Long Beach's mean was 142 ms and its worst wait 0.91 s, against 140 ms and 0.92 s with no relay. That is
one run each. So falling back works.

## What we chose, and what we had wrong

**The relay saves a quarter of the bytes that cross oceans, and nothing else.** We expected it to relieve the leader, but its
CPU did not fall. We also expected Long Beach to wait 2.5 ms longer, and it does not: its writes
already wait for Newark's [echo](three-hops.md), which comes the same way. So the relay is nearly free. It is left out because it
shortens no wait, and it lets one node speak in another's name, past the checks that each packet gets of its sender's boot.
Somebody who pays for ocean traffic by the byte should take it up again.

It lacks tests of its own, a finished run of the simulation, and any run of `shapeshift chaos`. It was not measured with a thin link
at the leader's site, where it should help, nor with Rotterdam as Genoa's relay.

**We believed that standbys got large, late batches. At night they do not.** One write in five is a standby's own, and each sends
the batch, so a batch is about five entries whatever the timer says. That is why *late* changes nothing. *Later* does make them nine
times as large, and saves a standby a fifth of its CPU. But the writes of two sites go back to four hops, which adds 4 ms to the
night's mean, and the busiest node is the leader, which gains nothing.

## The relay again, for thin uplinks

A site that can send only so much cannot lead a busy group if each write leaves it four times. So when the leader's site is known
to have a thin uplink, it sends entries only to the voters and readers in the foreground. One of those, in a site that is not thin,
passes them on to the learners and to the voters in the background. In five simulated sites with three voters, a write of 4 KB
then crosses the link **2.14 times** and not four, framing, orders and notices included (`TestAWriteCrossesAThinUplinkOnlyForTheVoters`).
Elsewhere nothing is relayed, for the reasons above.

It differs from the first version in three ways.

- **The relay has a queue**, of two indexes for each replica, and takes turns on its lane like a leader. The first version dropped
  what did not fit, and so could not feed a site whose own link is thin.
- **Nudges go through it**, behind the entries. A slow relay is therefore not taken for a loss. One that gets nothing through for
  about 2.5 s is left out for 10. That is also what happens if it lacks the log, having caught up by snapshot.
- **The receiver checks the leader's boot.** Our objection was that one node speaks in another's name. An append now carries the
  leader's boot, and is ignored unless that is the boot which the receiver has itself last admitted, and the leader has not been
  removed. So whatever would be refused from the leader is refused from the relay. `replica/relay.go` has the whole argument. One
  thing is lost: the receiver does not learn the leader's count of syncs from these packets. It does from notices and heartbeats,
  and [nothing rests on that count alone](old-disks.md).

Over a third of the simulation's seeds now take some uplinks to be thin, at random. Seeds 1 to 1,600 pass, with 33,571 relayed appends.
The relay is not in the Spin models, and has not been through `shapeshift chaos`. Snapshots are not relayed.

## Once

We also relayed to every voter beyond the nearest majority, so that under `owner` a write left its site once, and taught the model
so. It is in the history, as "replica: relay to the voters that a write does not wait for". Groups then kept their lead behind the thin
uplink, where their writers are. In the simulation `outpost-survey.yaml` recovered from its last surge, which it otherwise does not,
and with one seed its mean fell from 56 ms to 41.

With the other seed it failed 425 operations. The other sites' reads depend on that uplink too. At 90% of it a reader is late and is
dropped, its reads then cross the link, and the queue never drains. One node's failure would also stop the group's writes until it
was noticed. Moving the lead away gets a write across once with neither risk, so that is what a group does.
