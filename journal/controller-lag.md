# The controller's lag at the start, at dusk and at dawn

**Summary.** Groups took 2 to 4 s to follow Harbourline's changes, and up to 24 s to move a leader for a gain of 6%. A plan no longer has to
last if the traffic is plainly new. On the sketch of a cluster that cut the lag from 0.30 ms of the day's mean to 0.20. The aim was half, and was missed.

## The problem

[The switching rule](switching-rule.md) lowers its bar by how far the mix of operations has moved. But most operations are reads at home, which every plan
serves alike, so the writes can move to other sites while the mix hardly changes. At the start, the tariffs also waited for a chain of splits before they got readers.

## Options

These are on the sketch of a cluster, at half the rate with the steady stretches shortened. The figure is ms of the whole day's mean above that of free and
instant switches. Seeds differ by about 0.02.

| change, by itself | lag |
| --- | --- |
| none | 0.30 |
| choose readers during a split | 0.31, though 0.02 less at the start |
| pay 0.3 of a leader's move, and not all of it | 0.28 |
| look 3 s ahead, and not 2 | 0.29 |
| find a trend in 1.2 s, and not 1.8 | 0.31 |
| a lowest bar of 0.05, and not 0.2 | 0.30 |
| weigh the mix by what is at stake | 0.29 |
| believe an account after one step | 0.32 |
| all of those but the third | 0.23 |
| no bar at all once the stakes have changed, with most of those | 0.16 |
| **the rule kept** | **0.20** |

No change gains by itself, because a plan that clears one obstacle meets the next.

## The rule kept

Traffic is new if a third of the latency at stake between two plans has changed site or kind since the last switch (`decide/novelty.go`).
The plan then needs no bar, and a quarter of its cost. It skips the least age only if the operations that gain have also quadrupled,
which a late report cannot fake. A group that is being split may gain readers. One with under 100 operations a second is not hurried.

In the simulation of that shortened day, three seeds went from 22.0, 21.7 and 21.8 ms to 21.6, 21.4 and 21.6. That is about 0.12 ms of a whole day. The later build had other changes too, and the rule of odds below.
On the sketch, 16 runs of `hover.yaml` made 206 switches, against 204, while rates still fell to a tenth.
The gain has not been shown on real nodes. Five of them averaged 16.0 ms twice over the first 5 s before it, and 14.0 to 15.5 with the rule of odds, but 12.3 to 21.6 with only that turned off.

## What failed

- **Hurrying groups whose writes mostly span them** made 49 switches on a swing where the test allows 11. They keep the old rule.
- **A rule of odds** took traffic for new if a plan's gains over its losses had risen eightfold, and asked for three standard deviations and not four. Its lag was 0.17, but `hover.yaml` made 274 switches.
- **Looking further ahead, or finding trends sooner,** took noise for a trend: 93 and 100 switches in six seeds of `hover.yaml`, against 74.
- **Hurrying groups that are priced together** overfilled a node with leaders, and took 73 mostly read groups along to `owner`. They keep the old rule, so a node
  with many groups gains nothing.
- **Carrying a falling rate down to a tenth,** and not half, gained 0.02. But thin groups then chose their readers on the mix of what was left.
- **Dropping readers during a split.** After a short load, a group with every site's rows became `owner`, and its parts each had to earn a reader back.

What is left is the second that a change takes to be reported and told from chance, and the leader transfers themselves. On real nodes the splits of the
closed port seem to cost as much: its gets average 6 to 11 ms in the half that has them, and 3 to 4 afterwards.
