# Simulating the production code

**Summary.** The bugs that matter need a fault within milliseconds of a split or a change of voters. Model checking does
not run the code, and a failure on real processes cannot be replayed. So we run the production protocol on virtual time,
with every fault drawn from a seed, and check each history exactly instead of searching for a serial order. That was
chosen by reasoning. Ten thousand seeds cover about 93 hours in about six minutes on ten cores. A later model of
bandwidth reproduced a real collapse, with a mean latency of 2,093 ms against the real 2,109.

## The problem

The model check covers the rules, and not the code. Real processes under faults run the code, but in
real time, and a failure there cannot be run again. The bugs that matter need a fault to land within
a few milliseconds of a split or a change of voters, so they need hours of faults, aimed, and a way to
replay the one that hit.

`lab/sim` runs `host.Host` with the real store, log and codec on virtual time. The server has two
things for its sake, and neither injects a fault: `Config.Witness`, which is shown each applied entry,
and `control.Settings.Manual`, which keeps the controller from undoing a forced layout.

    go test ./lab/sim                                   1,400 seeds, and the scripts
    go test ./lab/sim -run Seeds -v -seeds 10000        add -timed for those held to the 2 s bound
    go test ./lab/sim -run Seeds -seed 17 -trace        every packet, entry, fault and operation
    go test ./lab/sim -v -run TestPlay -workload NAME   a workload file: see "Links with capacity" below
    go run ./lab/sim/plant                              planted bugs, each caught

## Decisions

**An exact check of the history, not a search.** Porcupine must search for an order. Transactions tie
all keys into one history, and each write of unknown outcome stays open to its end. That was reasoning
only: no version with Porcupine was built. Here a witness reads a copy's keys after each entry, which
gives every key's versions in order, and their writers. Each operation is replayed on them by a small
model that shares no code with `kv`, and the constraints that this gives must have no cycle with real
time. It also says whether a write that was "not applied" was. It is lenient in one case: an operation
that fits several versions of a key (deleted twice during one read, or a condition false throughout)
is placed only between the first and the last. The witness looks inside the nodes; `shapeshift chaos`
is the check that does not.

**Each seed leaves most things out.** It takes up to nine of nineteen kinds of fault, and its own mix of
operations, shape of cluster, log sizes and rate of change. Half of the faults wait for a cue: a
handover, a vote, a snapshot's chunk, a freeze or a rotation of the log. The controller is on in 30%.

**Timed seeds are apart.** A fifth of the seeds have one failure at a time (a crash, pause, cut, shutdown,
slow or stuck disk, or flapping, of a node or a site) during a switch, split or merge. Every operation at a healthy
node must then succeed within 2 s *in all*, which is stricter than the promise of 2 s of delay. A site
that is cut off must refuse from 2 s on.

**Disks are lost only within the promises**: when every group would keep a majority, and an old disk
only once the others have had a calm second to hear from a later state of it.

**Bugs are planted with `go test -overlay`**, as one replaced piece of text each. A plant whose text has
changed is reported, not skipped.

**Findings are pinned by scripts.** One more message anywhere changes all that a seed does, so a seed
is no regression test.

## What was wrong in the simulation itself

- The witness took a frozen group's view of its keys for the truth, although the neighbour may
  already have merged them and written on (seeds 338 and 728). It now takes no versions from one.
- Forced layouts sometimes gave one site two of four voters, and that site was then destroyed or
  failed under the bound (seeds 239, 449 and 26627). No promise covers that. Such layouts remain, but
  not in timed seeds, and no disk is lost that a majority needs. [They have since been put back](knobs.md).
- Coding each copy's whole state after each entry took 35% of the time, and one seed took 90 s. With
  contended transactions a state holds many votes. The state is now compared
  at every sixteenth entry, at each reshape and at the end; the keys are still compared at every one.
- The check that idle groups are silent no longer counts `Locate`, since nodes now send one every
  250 ms however many groups they have.

Later, seed 808 drew two minutes of flapping, which was just as long as the simulation waited for its own faults to end. It
now waits three. That wait is for its timers, and the cluster's time to recover is counted from their end, as before.

**An independent review of those four.** None hid a failure that I could find, but two are weaker than they need be.

- *The frozen group:* as strict, and the old check was wrong. A frozen group makes no versions, its copies are still
  compared, and a write made in error would show at its thaw or merge as a version with no writer.
- *Two of four voters:* justified, since the promises need a majority of the voters. The rule for disks came with the
  loss of whole sites, which is harder than before. The rule for timed seeds is a little too wide: it also leaves out a
  site that keeps two of four *copies* and one vote. That case is promised, and is left to moves and to one script.
- *Every sixteenth entry:* weaker. A difference in votes or locks can heal within sixteen entries. It bought time, and
  followed no failure.
- *`Locate`:* weaker. Only the periodic one, marked `Alone`, had to be excused. As it is, a copy that looks for its group
  for ever would pass as silent.

With the last two made strict again (the state at every entry, and every `Locate` counted but `Alone`), seeds 1 to 1,000
passed, in 184 s on two cores. That was at bfa8f79 with a fix for the rest of number 6 in [bugs.md](bugs.md).
Both checks are now strict again.

**A second review** found those two repairs sound, and the three-minute wait harmless. But four things
had become weaker without any limit being touched.

- *The overload fault* only saturated a loop, and a node now refuses only after a second in which work is also late.
  In seeds 1 to 200, `Busy` replies fell from 1,708 to 390, and clients' refusals from 128 to 24; the simulation did
  not pass through `SubmitLate` at all. The fault now delays requests and keeps them coming: 1,993 and 5,842.
- *Two new kinds of fault* crowded out the others, by up to 30% in 1,000 seeds. `go test` now runs 1,400, and all passed.
  Flapping also counts as many faults at once, so a storm starts hardly any other while it lasts. That is not mended.
- *Hot keys* went from 150 tasks a second to 400, but lateness is measured from the median, so neither implies the other.
  Both rates now run. So does the first test of a rolling restart, which checks the history and has transactions.
- *The model of surveys* lost its runs with two transactions, and with three groups read, when its rounds began to overlap.
  Both are back, within smaller bounds ([spec/README.md](../spec/README.md)).

## Wrong guesses

I expected wrong answers from a core that had barely run, and nondeterminism from Go's maps and
Pebble's goroutines. There was neither: 200 seeds run twice sent the same packets at the same times.
What was broken was recovery, mostly where splits, merges and snapshots meet. See [bugs.md](bugs.md).

## Not covered

The loop, transport and gRPC; membership through the system group (the simulation writes the roster
itself); disk errors and corruption; torn writes; background work that overlaps a turn. Under faults: more than
ten nodes, twelve keys or a few hundred operations a second.

## Results

At 4765d1b, "Never let a leader remove its own copy", seeds 1 to 10,000 took 367 s on ten cores of a
busy machine. **9,999 passed, and one failed**: in seed 3999 a scan of nine keys in several busy groups
took 2.22 s, having been under way for 1 s when a site was cut off.

| | |
| --- | --- |
| virtual time | 92.6 hours |
| operations answered, not applied, of unknown outcome | 6,074,390; 2,516,416; 82,743 |
| wrong answers, lost writes, copies that disagreed, panics, clusters that did not recover | 0 |
| operations held to the bound, and over it | 362,510; 1 |
| forced switches, splits, merges | 369,200; 94,917; 48,000 |
| crashes; times that all nodes lost power | 47,449; 7,046 |
| cuts of all kinds, pauses, stuck disks | 30,906; 8,329; 8,161 |
| empty disks; old disks, all noticed | 2,606; 1,567 |

The run of 10,000 before it had two panics (number 20 in bugs.md) and two such scans, of 2.15 and
2.45 s. So about one timed seed in a thousand or two fails, and a change to the protocol can move one
into those that `go test` runs.

At 5ae84ff, with the two weakened checks made strict again, **all 10,000 passed**: 92.6 hours, 6,058,594
operations answered and 364,996 held to the bound, the slowest at 1.966 s. Seed 5249 had failed just before, and
led to the fix for split votes. Nothing was done about the slow scans, so expect them among other seeds.

At 315fac0, with capped disks and flapping among the faults, seeds 1 to 10,000 took 545 s on eight cores. **9,998 passed, and
none gave a wrong answer.** In seed 6143 a stale leader was never deposed, and in 6746 a read of three groups took 2.27 s; both
were worked on afterwards. That was 108 hours, 6,994,418 operations answered, and 566,129 held to the bound.

At 8873fe0, with those mended and a stronger overload fault, **all of seeds 1 to 10,000 passed**. The longest bounded delay was 1.78 s.

**Ten thousand seeds are not enough.** Other seeds on that day's commits found a wrong answer (28620, the only one in 15,500 at
d9c6550) and a node that never caught up (45186), which the first 10,000 did not. [bugs.md](bugs.md) has both. Run
fresh seeds with `-first` after any change to the protocol.

The planted bugs, at 315fac0. Seeds are tried from 1, so the seed is also how many it took. One bug is beyond the seeds, and has a script.
Two more have been planted since: `outstay-short-grant`, which a seed catches, and `campaign-before-sync`, which has a script.
At 8234305, 3,000 seeds no longer caught `skip-lease-wait`; we suppose that detours have taken away the half-cut readers that it needs. It now has a
script too, `TestAWriteWaitsOutTheLeaseOfAnEvictedReader`. The other 23 were caught as before, the slowest by seed 679.

| bug | first seed | what failed |
| --- | --- | --- |
| ack-before-readers | 2 | a wrong answer |
| echo-without-readers | 2 | a wrong answer |
| skip-lease-wait | 330 | a wrong answer |
| lease-never-lapses | 18 | a wrong answer |
| read-after-release | 59 | a wrong answer |
| read-past-tail | 1 | a wrong answer |
| leader-ignores-direct | 1 | a wrong answer |
| read-while-removed | 790 | a wrong answer |
| quorum-read-of-minority | 5 | a wrong answer |
| apply-retry-twice | 2 | a write was lost, repeated or applied in part |
| read-ignores-locks | 1 | a wrong answer |
| skip-confirm | 5 | no serial order agrees with real time |
| leave-out-any-lock | 2 | a wrong answer |
| deposed-leader-answers | none of 3,000 | `TestADeposedLeadersAnswerIsNotPassedOn` |
| last-vote-ignores-others | 9 | a wrong answer |
| timeout-means-not-applied | 2 | a write was lost, repeated or applied in part |
| snapshot-above-floor | 2 | a wrong answer |
| split-drops-locks | 6 | a write was lost, repeated or applied in part |
| frozen-group-reads | 108 | a wrong answer |
| ack-before-sync | 24 | copies disagree |
| retire-log-before-flush | 1 | a node panicked or stopped |
| no-rollback-check | 5 | a node acted on an old disk |

## Links with capacity, and work that takes time

**In short.** The store collapsed behind a thin link in two runs of three, and the simulation could not show it. It could have
run the real transport on a simulated TCP, or a model of the transport's queues. We built the model, in 200 lines. On
`middle-voter.yaml` it gave a mean of 2,093 ms and 11,018 failures, where real processes gave 2,109 ms and 12,364.

### The problem

A link in the simulation carried any number of bytes, and a node did any amount of work in no time. A collapse needs
a queue that outlasts somebody's patience, so no seed could have one. The real runs that did took five minutes and 32 cores
each, differed from one to the next, and had never been traced.

### What is modelled

- **A cap** on each site's incoming and outgoing bytes (`capacity.go`). Each lane between two nodes is a connection, which hands
  the link 0.4 ms of bytes at a time. One number gives both disciplines: how far ahead of its bytes' departure a connection
  may hand over more. At 3 ms, as in `lab/wan`, busy connections take turns and a heartbeat hardly waits. At 1 s the link is
  one bloated queue, and a heartbeat waits that second.
- **The transport**: its bounds, its pacing of Bulk, its dropping of stale packets, and the 64 KB in each socket that `Queued` does not show.
  Bulk sends only while the link's queue is under 5 ms. The real transport is goroutines and sockets, so running it would have
  meant simulating those; that was reasoning only. The price is that a change to its rules must be made twice.
  Left out are slow start, handshakes, acknowledgements' bytes, and connections that are given up for their silence.
- **Work** (`cpu.go`). Requests, messages, entries, keys and bytes each cost some microseconds. A turn pays for its inputs before
  `Flush` and for `Flush` before the next turn, takes no more inputs than the real loop would, and `Host.Worked` hears the true share.
  The costs are guesses, checked once: in the night of `harbourline.yaml` the busiest loop is 69 to 76% busy, and real ones
  were saturated between 1.5 times and twice that rate. Work off the loop is free.
- **Workload files** (`play.go`), with the arrivals, retries and oracle of `shapeshift bench`, and production's bounds and
  retention. The witness is off and the log is not written: Pebble's file system in memory copies a whole file at each sync,
  which was 70% of the time. So no node can crash during a workload.

Seeds use none of this, except the new family `TestCongested`. Seeds 1 to 24 gave the same counts before and after.
Of the new family, seeds 1 to 300 passed at 71a0225 and 301 to 700 at 1dc13ec: eleven hours of virtual time, and no finding.
Of 701 to 850 at 1d8e755, seed 826 left a replica behind for good, and the fault was the model's. When a cap was lifted, a paced
connection sent 265 KB in one write, and then waited 85 s to pay for it. The real pacer writes 4 ms of bytes at a time and notices
a raised pace within 100 ms. The model now does too, and the seed passes with its limits as they were.

### The collapse

`thin-hub-filing.yaml` at 654249d, at full length with a tenth of the rate and rows, 3 nodes a site. Means are in ms.

| | quiet | near the cap | deadline | telemetry | hub files | quiet again | failed of 685,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| best plans, three hops | 10.7 | 30.3 | 42.9 | 42.5 | 11.1 | 10.7 | |
| fair, seed 1 | 24.9 | 34.1 | 44.9 | 2,354 | 909 | 36.8 | 22,133 |
| fair, seed 2 | 158 | 102 | 44.9 | 45.1 | 23.0 | 12.1 | 181 |
| bloated, seed 1 | 27.7 | 32.4 | 81.2 | 140 | 630 | 279 | 28 |

As in the real runs, the outcome turns on the seed, and the worst of it falls on sites with no cap. Seed 1 collapses in
`telemetry`, the phase whose bytes fit most easily. The hub's outgoing side was 1% used by entries before it, and 77% in its
first five seconds, although the hub hardly writes then. So it had taken the lead of other sites' groups.

The comparison with real processes was at 468d9a8, with a tenth of the rate and rows and half the length, one run each.
The real lab had four cores, and one while it loaded.

| `middle-voter.yaml`, mean in ms | quiet | creep | quiet again | flood | quiet at last | failed |
| --- | --- | --- | --- | --- | --- | --- |
| real | 1,949 | 2,118 | 2,575 | 1,672 | 2,555 | 12,364 |
| simulated | 1,992 | 2,162 | 2,569 | 1,647 | 2,385 | 11,018 |

That is one collapse, and the 10 s at which an operation fails sets much of its mean. It says little of how well a few ms are modelled.

### What the new workloads found

Six more were written without a look at the cure ([workloads/README.md](../workloads/README.md)). They were played at a fifth of the
rate, rows and batch size, with seed 1, as the cure came in. These are the operations that failed. The first two files
were changed after the first column, for the last of the wrong guesses below.

| | ac93050: capacity is learned | dd77e76: followers are fed as lanes drain | 6ca7436: no resending | c4ea573: snapshots take turns |
| --- | --- | --- | --- | --- |
| `outpost-survey` | 24,006 | 6,211 | 0 | 0 |
| `middle-voter` | 74,393 | 2,786 | 0 | 0 |
| `exchange-bursts` | did not load | did not load | 0 | 0 |
| `studio-dailies` | 136 | 5,430 | 19 | 63 |
| `straits-settlement` | 29,065 | 40,479 | 0 | 11,658 |
| `island-sale` | 151,795 | 72,593 | 120,060 | 63,867 |

At first the Client lane filled every thin link, with far more bytes than the clients had asked for. At c4ea573 two causes were left.
Offers of snapshots, which carry a group's whole state, took up to 53% of Jeddah's link in `straits-settlement`; `-bytes` was added to find that.
In the other two, the load leaves the thin site behind in rows that it reads more of than its link can carry, and catching up then gets only one
connection's share.

Three were played again at 358f074, and failed nothing: `island-sale`, `studio-dailies` and `outpost-survey`. But in the last, Perth
still read its own rows remotely 35 s after the final surge, so the quiet mean stayed at 36.6 ms against 8.6.

A short form of `thin-hub-filing.yaml` was written as a test, with limits chosen before the cure: no failure, each phase within twice the
best plans, a quiet level within 1.4 times them, and back to it within 15 s. It fails at 654249d under both disciplines. At 358f074 it
fails no operation and recovers in time, but misses its means: 27.6 ms against a limit of 22.2 while the hub files, on a fair link,
and 204 against 21.4 in the first quiet phase on a bloated one. There the hub catches up on the Log lane, which keeps the queue a second deep.

### What a tenth distorts

Rates and caps shrink together, and nothing else does. At a tenth, heartbeats take 3 to 20% of a link; a value, a
socket's buffer or a snapshot's chunk holds it ten times as long; and the loaders' 32 batches a site are ten times as long
a queue (`-batch-scale` undoes that one). So a tenth is harsher than full size, here and in the real lab alike.

### Wrong guesses

- We meant to play `thin-hub-filing.yaml` at a tenth in a minute. It takes two to three on a busy machine, and after the log and
  Pebble's cache had been dealt with, the profile was the protocol's own. A quarter of the length takes 40 s.
- Two of the new workloads could not have been recovered from in 15 s by any store. A plan fitted every phase, but the thin
  site needed half a minute to catch up, and its remote reads meanwhile were more than a fifth of the quiet mean.
  A workload must leave room for the backlog, as well as for the flow.
That was the store's fault, and [was cured](link-capacity.md#what-failed). The test is `lab/sim/collapse_test.go`, and has passed under both
disciplines since 1c68b7b, with its limits as they were.
