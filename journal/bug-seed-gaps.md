# The simulation's seeds seldom have many groups, and never time a voter in the background

**Open.** This is a gap in the checks. It has no test of its own: the bugs that it hid have scripts, which fail while every seed passes.

- Only the seeds of `TestManyGroups` have more than a few dozen groups. They time one failover, check no answers, and restart no node. The want of them hid
  [the election storm](bug-election-storm.md), and they would still miss [the refill's queue](bug-refill-burst.md).
- Bulk is never starved on a link with no cap, and no timed seed has a replica in the background. That hid [the stuck switch](bug-stuck-switch.md) and [the wait for a voter](bug-background-voter.md).
- Timed seeds have no contention, relay or full disk, and the simulation has no system group, `init`, transport or disk errors.

Families of seeds for the first two would fail today, and belong with those fixes.

Other gaps were tried once, and hid nothing. 565 timed seeds with one-way cuts, lost disks and failures under a second had a worst delay of 1.5 s. 600 with two sites, sites that come and go, and random
node IDs kept the 2 s bound. 500 untimed seeds answered every request within 3 s from 5 s after their faults.
