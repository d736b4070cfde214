# Learning what a link can carry

**Summary.** Behind a link of 100 Mbit/s the store collapsed in two runs of three, although some placement of leaders
and replicas would have fitted. It reacted only to queues, which come too late. An operator could state each capacity,
or the store could learn it. Now a site takes the rate at which its link queues as its capacity, and plans are priced in
bytes. A replica behind a full link may give up its roles and get only spare bandwidth. One workload went from up to
565,661 failed operations to none ([all runs](thin-links.md)). The price is that bulk loads on uncapped links take about
twice as long.

Unless a line says otherwise, its numbers are from [the simulation](simulation.md#links-with-capacity-and-work-that-takes-time), at a
tenth or a fifth of the rate, with the caps scaled alike.

## What fed on itself

At 654249d the real lab did not even finish loading `thin-hub-filing.yaml`, and the simulation failed 22,133 of 685,000 operations.
There was no one cause. Each of these alone keeps a full link full:

| what happened | why it lasted | cure |
| --- | --- | --- |
| Late requests were sent again. | Up to 2.5 times the clients' bytes crossed the link, so they were later still. | [retries](retries.md) |
| Entries that had queued for 3 s were dropped. | The follower rejected what came after, and all of it was sent again. | [feeding-followers](feeding-followers.md) |
| A replica fell behind, and its site read remotely. | The reads took the bandwidth that catching up needed. | this entry, and [catching-up](catching-up.md) |
| The hub is central, so it looked like the best leader whenever its queue was short. | Every group moved there at once, and the handover back had to cross the queue. | this entry, and [reservations](reservations.md) |

The last is why most failures were at sites with no cap: their groups were being led from behind the thin link.

## The options

**Have the operator say.** It is exact while it is true. But the requirements allow no tuning, links are shared with other traffic, and a
backup route is thinner than the usual one. It was not built.

**React to the backlog**, as before. A queue is a cliff: there is none at 95% of the capacity, and at 101% it has no bound. So a plan's
predicted latency was best just after its own queue had drained, and the controller went back and forth. Its numbers are those above.

**Learn it.** A link with room shows nothing of its size, but a full one shows a queue, and what comes out of it is the capacity.
Probing ahead of need would fill production links on purpose, so the first surge pays for the lesson: about a second of queue.

## The design

`control/capacity` learns, `model/bytes.go` prices, and `control/links.go` decides.

1. **Measure.** Each packet carries its sender's clock. The least one-way delay of the last minute is the path's own, and the excess is
   queue. A report has the *least* excess in its 400 ms, since a full link delays every packet and a busy node only some.
2. **Find the end.** A queue between two sites may be at either. It is laid to the end whose other traffic queues too. If most
   sites seem full, the cause is one that they share, and nothing is learned.
3. **Estimate.** Two level readings with a queue give a capacity, for that direction. It is *sure* if many connections and several nodes
   shared the queue, and is then remembered for up to half an hour. Otherwise it lasts 10 s.
4. **Price.** The model counts the bytes that a plan puts on each link: writes to the leader, entries to each replica, and remote reads.
   A plan that would take a link past 85% cannot be chosen, and what it adds to an uplink [counts four times](#tests-that-passed-by-luck). Past 93%, or with a queue, bytes have a price, which doubles for as long as
   that lasts. So groups leave in order of the latency that they lose for each byte saved, with no one in charge of the order.
5. **Spare.** A spared replica neither reads nor leads, and votes only if there is no other. It is taken back once it has caught up, if
   that lowers latency and the site grants the bytes.
6. **Pace.** The site publishes a rate for background traffic: its capacity less the foreground. Now and then it lets go for 2.5 s, to
   see whether the link has grown.
7. **Pace imports.** Batches of new keys wait for a thin site. Overwrites do not, because a snapshot bounds what they leave to fetch.

## What failed

**Yielding by delay is not enough.** The Bulk lane already backed off when its own bytes queued, as LEDBAT does. But a link that serves
connections in turn hardly delays a modest one. Catching up took half of the link, while one busy connection's replies waited for
seconds. Hence the explicit pace.

**Pacing then hid the queue** that would have confirmed the estimate. The estimate lapsed, a whole backlog went into the foreground, and
the link was found again the hard way. Being held back now counts as evidence.

**False capacities.** On 15 machines with no cap at all, a bulk load met the limits of single connections and machines, and sites
"learned" 120 to 230 Mbit/s. Those moved groups at nightfall. That is why an estimate can be unsure.

**Senders counted what they had dropped**, and so measured 160 Mbit/s on a link of 25. And one large packet, counted when it
arrived, doubled an estimate.

**Judging starvation by latency fed on itself.** A site whose reads waited long was allowed to catch up in the foreground. Behind a deep
first-come queue, that catching up was what the reads waited for. Leaders now publish the bytes that their plans *would* send, which no
queue inflates.

**A site that seemed down got everything.** Behind a deep queue heartbeats come in bursts. The nodes counted as degraded, were neither
spared nor waited for, and were sent their backlog in the foreground. For half a minute afterwards they also counted as flapping.

**Loading.** A load that runs at the majority's speed leaves the thin site with nothing. It then reads everything over the link that it
needs for catching up, and three workloads of six never recovered. We tried to let batches through at a trickle, and one batch lost the
draw for two minutes. A chance of one in two was no cure either. Each batch now has 3 s in every 45, chosen by its first key, in which
it goes ahead regardless.

**A handover that never came.** A leader behind a full link waits up to 0.8 s for its heir to stop being late, and used to give up
if it had not. But lag is known only a round trip afterwards. With Perth 250 ms away the queue had emptied, the heir still seemed late,
and the flood was let in again, every 2 s for the whole surge: up to 4,517 operations failed at a tenth of the scale. A second model found it by
playing a smaller scale than we had. The leader now invites its heir when the time is up, and four seeds fail nothing.

**A spared voter can become needed.** With three sites, one failure is enough. Its snapshot then carried the whole flood as history, with one group's share of the lane,
while the leader logged more writes for it to fetch. It now carries no history, has eight shares, and holds new writes back: every group had a majority again after 6 s, not 46.
Leaving history out has a price of its own, since such a snapshot could overwrite the last copy of it. A receiver now keeps what it had.
[bugs.md](bugs.md#found-by-an-audit-of-three-sites-with-a-thin-link) has both.

## False capacities

**With no caps, on separate machines, a bulk load takes 50 to 70 s where 654249d takes 30 to 32 s.** The day that follows is about as quick as before,
and nothing fails. The cause is the pacing of imports, which thin links cannot do without. This is **not mended**.

We used one set of 15 virtual machines of 6 cores and five generators of 4, with the delays of `five-regions.yaml` and no caps. Their traffic goes through
tunnels that use their cores, and their speeds may differ by a factor of two. The workload is `harbourline.yaml` with all its rows, at half the rate and a quarter of
the length. Each run had a fresh cluster, and the day began within 3 s of the last site's load. Every run is here, in order. No operation failed, and no answer was
wrong, as far as each generator can tell from what it saw itself. Means are in milliseconds.

| build | seed | load, s | day | closure | night | morning | all | capacities learned, Mbit/s | the last lapsed, s into the run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7938d69 | 1 | 56 | 11.7 | 13.7 | 87.2 | 21.4 | 29.0 | in 141, 164, 213, 331, 155; out 303 | 13 |
| 654249d | 1 | 32 | 13.7 | 16.6 | 87.4 | 22.1 | 30.9 | | |
| 7938d69 | 2 | 50 | 15.8 | 15.8 | 90.6 | 24.2 | 32.0 | in 128, 162, 437; out 124, 95, 466 | 21 |
| 654249d | 2 | 30 | 13.9 | 15.4 | 88.5 | 22.2 | 30.7 | | |
| 7938d69 | 2 | 70 | 14.8 | 14.0 | 88.7 | 23.7 | 30.6 | in 148, 153, 312; out 95, 191, 124, 44, 237 | 32 |
| c46af44 | 2 | 54 | 14.5 | 14.7 | 87.1 | 21.7 | 30.2 | in 7, 5, 344, 209, 426; out 123, 86 | 16 |
| c46af44, imports not paced | 2 | 36 | 23.6 | 17.1 | 90.3 | 22.2 | 34.4 | in 195, 354, 779; out 12, 142, 91 | 52 |

Every capacity was learned during the load, and none afterwards. The two of 5 and 7 Mbit/s were learned in its first two seconds.

`serve.paceImport` asks `Replica.OutrunsLink`, which goes by a learned capacity or, if there is none, by a guess from any lane that is `Slow`.
Either one slows the load. With the guess alone, the load nearly stops in the table of 49 KB rows, at about one batch in 2 s for a site.
We switched off each part in turn. The loads are of 7938d69, once each, so differences of 10 s may be noise. The last column is of c46af44 in the simulation:
`island-sale` at a fifth, its first 20 s, one figure for each seed from 1.

| variant | load without caps, s | failed behind a real cap |
| --- | --- | --- |
| as it is | 56, 50, 70 | 0, 0, 0, 0, 0, 0 |
| imports not paced | 33 | 3,569; 3,169; 2,927; 3,929 |
| capacities ignored | 37 | |
| no guess | 46 | 0, 0, 0, 0, 0, 0 |
| no guess, and capacities ignored | 26 | |
| no guess, and no wait for a replica that needs a snapshot | 37 | |
| no guess, and background traffic not paced | 37 | |
| no guess, and 2 s of backlog allowed in place of 0.25 s | 52 | 3,000; 0; 3,139; 0; 0; 24 |

The row at 26 s keeps the lanes' limits and the learner's slow start, so those are not the cause.

Dropping the guess is the only change that seems harmless, but it is no clear gain, so it stays. Without it `island-sale`'s worst mean rose from 92 to 309 ms,
and `studio-dailies` loaded in 28 s in place of 14. Five other capped workloads, with one seed each, did as well or slightly better.
The start of `island-sale` is fragile either way: 7938d69 failed 877 (in 40 s), 0 and 146 operations with the guess, and 0, 42 and 0 without.

A cure must probably tell a machine's limit from a link's. An import that is paced to a false capacity seldom sends enough to disprove it. We did not try
pacing only by estimates that are sure, nor letting an import probe for more.

## Tests that passed by luck

The three fault tests of `collapse_test.go` each run one seed. With others, most failed. The tests are as they were, and these are their
results with the seed changed in a scratch copy. "Before" is the first build with snapshot reads.

| seeds that pass | before, of 1 to 8 | after, of 1 to 8 | after, of 9 to 16, which were not used to find causes |
| --- | --- | --- | --- |
| thin hub, fair | 3 | 8 | 8 |
| thin hub, bloated | 1 | 7 | 8 |
| far leader | 1 (the others failed 1,602 to 2,606 operations) | 7 (194) | 6 (98, 621) |

There were three causes.

**Reads fed the flood.** A reader can use a closing only once it has the entries before it. Behind a leader's full uplink those are late, so
every read of the group waited, and was passed on to the leader. Its answers then took half of that uplink, and its offer to hand over
expired in the queue, again and again. A reader now keeps its reads: whatever delays its entries would delay the answer too. That alone took the
far leader from one seed to six. We first kept them only behind a link known to be thin. One run then failed 4,880 operations, in the seconds before it was known.

**Leaders came to the hub, and a surge found them there.** A replica behind a full link is simply spared. A leader there multiplies the surge by its
followers, delays every site, and must leave through its own queue. So the two directions are no longer treated alike:

| how it came | now |
| --- | --- |
| Only the downlink had ever been full, so the uplink seemed to have no limit. | An uplink is presumed as thin as its downlink, unless it has lately carried more. |
| It fitted at the quiet rate. | What a plan adds to an uplink must fit four times over. With the old margin, 3 runs of 16 flooded at the first surge. |
| It fitted 0.4 s into a surge, when the rates showed half of it. | A leader moves to a thin site only on 1.5 s of evidence. |
| Leading there saved a crowded downlink a few hundred bytes a second. | Relief moves no leader to a crowded site. |

The first two rules together left the fair case at three seeds, the last made it six, and the third seven. The price is that the hub does not lead its own
surge, although that would just fit: about 16 ms in that phase, where 13 is possible.

**The load left the hub behind.** Of its 14 MB, 11 are admitted in the first quarter of a second, before anything can be known. The rest should then
wait until the hub has caught up, and the hub should be sent everything once. Each line is the bloated case with one rule left out.

| what happened | now | seeds of 8 without it (7 with) |
| --- | --- | --- |
| The hub's report of its capacity waited 3 to 4 s in its own queue. | A site from which even heartbeats are 200 ms late counts as full for 3 s. | 5 |
| A group that had just been split off seemed to owe the hub nothing. | An import waits for a thin replica that has yet to acknowledge anything. | 5 |
| The leader moved within its site, to a replica with no old entries, so the hub was sent 12 MB again. | Replicas are not moved, unless a node is saturated, while one is behind over a thin link. | 3 |
| On reaching a split, the hub accepted a snapshot of what the split had just given it. | It declines them for a second. | 5 |
| Its heartbeats had come in bursts, so it counted as flapping, and got no reads for 27 s after catching up. | Quarantines behind a thin link are cut to 3 s. This had been removed as useless, which it was while the hub was behind anyway. | 0 |

Bloated loads now take 21 to 31 s where they took 4 to 22. Catching up in the foreground for at most 150 ms, in place of 500, changed nothing.

Other workloads, by `TestPlay`. Most are at a tenth of the rate, half of the length and a twentieth of the rows, in batches of a tenth. `harbourline` is at a twentieth of the
rate, a quarter of the length and a fiftieth of the rows. The two builds differ by other changes too. None of this has been run on real nodes.

| workload | seeds | mean before, ms | after | failed before | after |
| --- | --- | --- | --- | --- | --- |
| `outpost-survey` | 2 | 482, 335 | 75, 78 | 3,465; 1,940 | 0 |
| `middle-voter` | 6 | 29.8 | 30.3 | 0 | 0 |
| `harbourline` | 2 | 24.1, 25.9 | 23.8, 23.7 | 0 | 0 |
| `straits-settlement` | 6 | 380 | 243 | 5,172 in all | 1,156 |
| `straits-settlement`, three times as large | 1 | 66.7 | 68.9 | 0 | 0 |

At a tenth, Jeddah's link is 3 Mbit/s. Heartbeats and reports take 30% of it, and the batches are too small to be paced as imports.

**Closings** do not shrink with the scale either. They take up to 2% of the hub's 10 Mbit/s, and 3 to 9% of Perth's 4, or about twice that with their packets' headers.
That is at most 0.6 Mbit/s, so 1.5% of Perth's real link, and they were left alone. They have a lane of their own, so behind a fair link it is entries that reads wait for.
That wait is new: a full uplink now delays every read of the groups led from there, and not only those of keys that are being written.

## What is not solved

The far leader still fails three seeds of 16. In each, its offer to hand over expired in the queue, although it had first waited 0.8 s for that to drain. In two, the leader had come to Perth
just as the surge began, once because the link's limit had been forgotten. The bloated case still fails seed 3, whose load ends with the hub behind.

The first surge, before any capacity is known, can attract a leader into the thin site. With `outpost-survey.yaml` at a tenth of the rate (4 Mbit/s)
and a hundredth of the rows, whose load teaches nothing, the lead came in and took 5 s to leave, and 105 of 34,572 operations failed.

`outpost-survey.yaml` does not return to its quiet level. Perth writes at 66% of its link, so its group's lead moves away. The rate is
overestimated just then, the entries seem not to fit on their way back, and Perth is spared. Its own reads now take 35% of the link, which
leaves less than the writes add. When the surge ends it is a whole snapshot behind, and shares the link with every other group's.
We measured two other designs, and kept neither:

| at a fifth of the rate | mean, ms | last quiet phase, ms | failed |
| --- | --- | --- | --- |
| as it is, seeds 1 and 2 | 57, 56 | 36, 35 | 0, 0 |
| let the fleeing group ignore whether its entries fit, seed 1 | 61 | | 0 |
| keep the lead in Perth, and [send each entry once](ocean-relay.md#once), seeds 1 and 2 | 102, 41 | 9, 9 | 425, 0 |

A slow site is better than a failed operation. The next thing to try is to give the background's bandwidth to one group at a time, in
order of the reads that it would save, as snapshots already are.

## Wrong guesses

- We expected the cure to be mostly in the model. It was mostly in what was sent twice: with capacities learned and nothing else changed,
  five of the six new workloads still failed 279,000 operations, and the sixth did not load.
- We expected the receiver's rate to be easy to read. Nearly every rule in `estimate.go` is there because some reading was false.
- We thought that a thin link would be the rare case of a slow site. It is the reverse that matters: a busy node or a single connection
  looks like a thin link, and a cluster with no caps must lose nothing by this. [thin-links.md](thin-links.md#what-it-cost) has that check.
