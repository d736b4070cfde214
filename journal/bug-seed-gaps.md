# The simulation's seeds seldom had many groups, and never timed a voter in the background

**Fixed in part.** Four new families of seeds close the gaps that were known to have hidden bugs; the simulation still has no transport, `init` or disk errors.

The want of many groups hid [the election storm](bug-election-storm.md), and that of a timed voter in the background hid [the stuck switch](bug-stuck-switch.md) and [the wait for a voter](bug-background-voter.md).

**The fix.** Each family has a bug in `lab/sim/plant` to show that it can see one. None changes what the older seeds draw.

| family | what its seeds do | the planted bug |
| --- | --- | --- |
| `TestBackground` | One site has a thin link, and is fed in the background, mostly with nothing. After 3 to 15 s of writes another fails, and the 2 s bound applies. | `reserve-left-behind` |
| `TestOscillators` | Both clocks of every machine drift together, by up to 2.4%, amid the usual faults. Or one machine's gain during a cut, and no other node may get ahead of the true time by more than ε. | `drift-passed-on` |
| `TestCrowded` | 100 to 300 keys, each with a group and a layout of its own, under the usual faults and all the checks of answers. | `wide-read-in-part` |
| `TestUnaided` | A node loses its disk or gets an old one, amid faults that restart nobody. Nobody stands in for an operator. It must get a new ID, and as soon as the groups have logged that, others restart. | `gone-voter-awaited` |

**What they found.** [A wrong clock that moved the others](bug-held-heartbeat.md), and [a reader that stayed released](bug-unheard-release.md). Also that a node with an empty disk cannot rejoin unaided if the others
meanwhile have no majority for 25 s. They then [wait for it](bug-given-up-nodes-serve.md), or for `recover`. That was 2 of 200 seeds, so no fault of `TestUnaided` now lasts so long.
[The membership lease](membership-lease.md) has since ended that wait, and `sim.TestANodeWithAnEmptyDiskRejoinsUnaidedAfterALongOutage` passes.

**What failed.** `TestUnaided` first drew small bounds, like the other seeds. With appends of one entry a far replica never caught up, and shrinking a window again after it had been restored broke an invariant.
So that family and `TestCrowded` run with production's bounds.

**What is left.**

- No seed checks answers with thousands of groups, and none would see [the refill's queue](bug-refill-burst.md). `TestCrowded` keeps no limit on time but that of recovery.
- Timed seeds have no contention, relay or full disk. Those of `TestBackground` have no controller, and no switch while the voter is behind.
- The simulation has no system group's records, `init`, transport or disk errors. So what a node does to take over a name is a model of packages `node` and `registry`, and not their code.

Other gaps were tried once, and hid nothing. 565 timed seeds with one-way cuts, lost disks and failures under a second had a worst delay of 1.5 s. 600 with two sites, sites that come and go, and random
node IDs kept the 2 s bound. 500 untimed seeds answered every request within 3 s from 5 s after their faults.
