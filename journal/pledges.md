# Pledges: a write waits for one trip to its readers

## The problem

By distance alone, the message paths allowed a mean of 19.3 ms on `harbourline.yaml`, so tuning would end there. A write to keys that every site reads waited for
a round trip to the farthest, about 155 ms, so that reads could be local.

That is not a flaw of these protocols. Call *flight* the time that a packet is known to have spent on its way. No node can tell an even link from one that takes only
the flight one way, and the rest of the round trip the other. So a read and a write together take at least the round trip less the flight. With no known flight, no
protocol's mean is below 16.8 ms. With the speed of light between the sites' coordinates it is 13.7, and with wall clocks that are within 5 ms it is 11.4.

## The options

These are means in ms, computed from distances, by what is known of flight. Only pledges were built.

| from 19.3 | nothing | light | vouched clocks |
| --- | --- | --- | --- |
| timed reads: a write is answered at its commit, once the clocks have passed its stamp | | | 15.0 |
| pledges | 19.3 | 18.2 | 17.2 |
| **pledges with reaches** | 19.2 | 17.1 | **15.5** |
| ABD or Gryff, with any quorum sizes | 19.3 | | 18.7 |
| CURP, or the writer's site as the second copy | 19.2 | | |
| any three voters | 19.3 | | |
| the writer warns the readers itself | 19.1 | | |
| readers of their own for the hottest 1% of keys | 19.2 | | |
| reaches, and puts answered by their origin and a witness | 19.2 | 16.0 | 13.3 |
| a log for each site | 18.3 | 15.0 | 12.7 |
| that, with reaches | 18.3 | 14.7 | 12.4 |

- **Timed reads** gain 0.5 more, but every answer would rest on the wall clocks alone, and an applied entry could no longer be shown at once.
- **Light** gains about half as much, and makes coordinates a second safety setting. Fibre's speed will not do: Long Beach to Singapore is quicker in the topology than that allows.
- **ABD** makes every read ask four sites, and a comparison still needs a leader. **CURP** still makes the round trip to the leader.
- **A log for each site** needs pledges first. An answered put could land between a transaction's comparison and its revision, so the commit would have to be redesigned.
  A put's `version` is unknown until the logs are merged, and the loss of nine of the ten pairs of sites would stop the keys, against three.
- **A witness** needs that redesign too, stalls when any site fails, and weakens the promise of durability.

A prototype, in the simulation at a twentieth of the rate, went from 21.4 ms to 20.0 with pledges by light, 19.3 with reaches, and 17.3 with vouched clocks. On 15 real
nodes at half rate its one undisturbed pair of runs gained only 1.0 ms: writes at home fell from 155 to about 108, but reads waited for late closings, and the night's puts rose by 15.
Its first version panicked, by forwarding a read a second time after the gate.
A separate random model of the rule had no stale read in 4.4 million, and caught 13 of 14 planted weakenings. The other, letting pledges cover a split, seemed safe.

## What was built, and where it differs from the prototype

[The architecture](../docs/architecture.md#pledges) has the rule. The gains in this list are arithmetic, for a way of 100 ms. They were not measured one by one.

- **Two bounds, and the lesser.** The prototype took 95% of (flight + time since), with the flight from the wall clocks. That paid both margins, and needed the monotonic clock in any
  case. Now the wall clocks give one bound, with no 95%, and the route and the monotonic clocks give another, with no error. Either is enough for safety, and a pledge trails
  by 6 ms where it trailed by 9.75.
- **Every packet pledges,** in about 4 bytes, and not only heartbeats. One that is 100 ms old loses up to 5 ms more. The header already bounds the boot's sessions.
- **The line is two ramps and a floor,** and not a list of pledges. It is a value of five words, which the loop publishes for gets with permits.
- **Pledges extend the stable index,** and not each reader's last acknowledgement. So the writer's replica need never hear from a reader whose pledge is sooner, and that reader
  neither sends it an acknowledgement nor hurries its sync.
- **Only a pledged plan has a gate,** so other groups pay nothing.
- **No timer runs for each write.** Each iteration looks at a short list of the replicas whose entries lack only time. An idle node wakes for them on a grid of 1 ms.

## Each path that could have broken it

| path | why it holds |
| --- | --- |
| a get with a permit, also from a neighbour | It passes the same gate, on the reader's node. A full packet can leave in the middle of an iteration, so the pledge is fixed and published at its start. |
| the leader as a reader | It passes no gate, and its append can leave before its permit has the marks. **The design would have counted its pledge at the writer's replica, and given a stale get.** Now that takes its acknowledgement, which is never the slowest. |
| a deposed leader | It takes its own unstable entries to be unseen. So no pledge covers an entry of an earlier term, or a term's first. |
| a restart, warm or cold | A new boot has new sessions, and reads only after a plan has named one. It inherits no pledge, and needs none. |
| forked steps | Pledges are heard and made only on the loop. Replicas only read them. |
| status queries, and transactions' homes | A query for the present takes the same path as a read. |
| watches, and reads at a revision | They go by closings and applied entries, and never assumed that a reader has what is stable. |
| etcd's leases, Auth, `serializable` | They are ordinary reads of the present. |
| the membership lease, `recover` | They ask voters, whose acknowledgements nothing replaces. |

## Falling back

Heartbeats can prove only an error of more than a trip. So a node goes by the middle of their bounds, and allows a tenth of the round trip for the route. With no allowance, an
ordinary lopsided route would turn pledges off. Safety does not rest on this check. It narrows the case in which both bounds fail.

The kernel's `maxerror` is not used: it grows by 0.5 ms a second between a time service's polls, so it says little about 5 ms. The machine that this was built on has no time
service, and its kernel says so. A switch to skip the check would be copied into real deployments. Instead, nodes compare their kernels' boot IDs: processes that read one clock
cannot disagree. Clones of a running virtual machine share that ID, so it counts only for nodes that listen on loopback.

## What it costs

- A freeze of both of a reader's clocks was harmless unless its lease was ended meanwhile. Now a few milliseconds can give a stale read.
- Linux slews both clocks together, and chrony by up to 8.3% unless it is limited. Towards a wrong time, that one fault breaks both bounds: in a script a pledge was 5.9 ms short
  before the node fell back. At 4.5% it held. Leases assume the same 5%. Nodes now [read a clock that is not slewed](bug-slewed-clock.md).
- A slow link delays its site's reads before it delays writes. Late readers are still released.
- An acknowledged write may be on fewer disks: a majority of the voters, where it used to be on every reader too. That matters only once a majority is lost.
- After an entry that no pledge covers, such as a compaction or a comparison of checksums, the writes behind it wait for a round trip.

## What was checked

`spec/pledge.pml` and `spec/flight.pml` hold, and each of their 22 rules gives a counterexample when taken out. The simulation checks each entry, as it is first applied, against
the gate of every reader that lacks it. Its first 100 seeds with the flag showed only 291 writes before a reader had them, since a leader that stamps far ahead hides the case.
So `TestPledgedReads` has long reaches and late entries: 450 seeds showed 15,822 such writes, and none failed. 300 seeds of `TestPledges` found no fault in the store.
Nor did 75 s of `chaos`, with four faults.

| planted weakening | caught by |
| --- | --- |
| no gate; none for permits; the barrier first | seeds 2, 1 and 5, as wrong answers |
| the cluster time as the line | seed 14 |
| no 95%; a way that is 5 ms too long; no bound by the route; no error | seeds 161, 79, 6 and 8 |
| the wrong plan's reach, at either end; pledges under any plan | seed 1 |
| pledges that cover a plan, a new term, or an old term's entries | seeds 69, 200 and 183 |
| ungated status queries | **none of 250 seeds**, since commit wait nearly always hides it; a script |
| no horizon | **none of 500**; a script |
| any session's pledge | **none of 250**, since a pledge lapses before a new boot can read; a unit test |
| the leader's pledge | a script; no simulated packet leaves in mid-iteration |

The seeds' faults have changed since, so these numbers show only how hard each is to find. `TestOnlyAWrongClockOnALopsidedRouteBreaksAPledge` shows the limit: with an error of
1 ms, a clock that is 16 ms behind is harmless, and so is a way of 42% of 200 ms. Together they break a pledge, and nobody falls back.

Real processes found one fault. The check of peers' clocks used the cluster time's bounds, which remember a quick way for a thousand times its length. After a route had
been lopsided for a second, its node made no pledges for 54 s. The check now goes by the last two seconds. The least round trip keeps the long memory, which errs on the safe side:
after a route gets longer, pledges make up for that by only 0.5 ms in 10 s.
