# Many ranges, few logs

**Summary.** A group was the unit of both ordering and copying, so it split at 192 MiB, and 2 TB meant 15,000 Raft logs. A group now grows to half of what its node holds, up to 4 GiB, and is copied in pieces by
ordinary splits, snapshots and merges. 2 TB should then be 500 to 1,000 groups, of which the night writes to 10 or 20; that is arithmetic, and was not run. With ranges so small that the benchmark's data makes 3,000, it
ran in 25 groups, against 22 at the default size. **Its mean was 13% higher and its CPU 16%, where the aims were 5 and 10.** That was one pair of runs at a twentieth of the rate, on five full cores. The full rate was not run.

## The problem

[A leader with 1,000 groups](many-groups.md) visits each for one entry at a time, and sends twice the messages. Failovers, pins and switches take time for each group. And busy neighbours were never merged, so
a node that looked 80% busy cut its groups into two for each thread, and kept them.

## Options

| option | result |
| --- | --- |
| Groups of a few GiB, and nothing else | Not enough. See below. |
| Split a large group at all its marks to copy it, and merge the lot afterwards | Not built. A lost node's groups would become thousands, just when CPU is short. |
| **Split off one piece at a time, and merge each as it arrives** | Chosen. It adds no entry, message or rule for safety. |
| Snapshots of part of a group, with no split | Not built. A replica would hold ranges as of different entries, which every model would have to learn. |

**The cheap rival.** With groups of 16 ranges, 3,000 ranges are about 300 groups. In the simulation (`TestPlay`, 15 nodes, 0.05 of the rate, 0.3 of the length, `-cpu-cost 0.8`, one seed) that took 23.8 ms against 22.8, and the night
80.6 against 76.2. The simulation charges nothing for visiting a group, so real nodes would lose more. Whole snapshots were ruled out by arithmetic, and not measured. One of 4 GiB takes 80 s across an ocean, and half an hour at 20 Mbit/s.
The leader keeps the log behind it in memory for one group at a time, and a lost connection starts it again. So the design is that rival's groups, with copying in pieces.

**Why 4 GiB.** A group is still swept, compared and rebuilt as a whole. Comparing 4 GiB takes two minutes. Beyond the cap, a node's groups do grow with its data, but 20 times more slowly than before.

## Marks

A sweep already sampled 128 evenly spaced keys, to find the middle. It now returns them, with the bytes before each. Splits and merges divide and join them, so a group that is being copied is not swept again for each piece.
Each replica has its own marks, and none are stored. A leader that has yet to measure a group after a restart may therefore begin to send it whole. It gives that up at the first split.

Traffic is not counted by range. The samples that [place cuts](splitting.md) are finer than ranges, and do not depend on a group's size.

## The two traps

These are scripts in `lab/sim/ranges_test.go`: 64 ranges in 3 groups, with writes all the while, each of which must end in 2 s. The figures are over 16 seeds.

| story | seconds | most groups at once | largest snapshot, in ranges |
| --- | --- | --- | --- |
| A voter needs snapshots of every group | 3.6 to 5.1 | 23 to 34 | 1.6 |
| The same, behind a link that carries six ranges a second | 6.9 to 11.9 | 14 to 27 | 2.1 |
| A node is drained while another site is dead | 3.6 to 5.0 | 26 to 53 | 2.0 |
| That site returns, and all is merged again | 6.0 to 8.9 | 34 to 59 | 2.0 |

- **The lagging replica cannot apply the split.** The first piece keeps the group's ID, so its snapshot replaces the old replica and clears the whole span. The node is then a voter without a replica in the rest, which
  [it could be before](../internal/protocol/replica/election/absent.go). Until the last piece arrives, those keys have one copy fewer, where they had a stale one.
- **The group may need that very voter to commit the split.** The leader then sends it whole, after 3 s. Its keys are down until all has arrived.
- **A dead node blocks the merges.** Whatever is copied meanwhile stays in pieces. At worst that is a group for each range, as before.

`TestRanges` plays the ordinary seeds and disasters with ranges of a few bytes. The models were not changed: `merge.pml` and `history.pml` have the steps, and nothing that they check reads a mark. They still leave out chains of merges.

Ten real nodes ran the benchmark with ranges of 128 KiB at 0.03 of the rate. One was killed for 52 s, and rebuilt; another for 7 s at night. Only the 24 requests in flight at those nodes failed, and no answer or row was wrong.

## What failed

- **Pieces of any size.** With ranges of 48 KiB the benchmark collapsed: a mean of 3.6 s, a quarter failed, and 800 groups. A piece costs a split, up to five snapshots and a merge, however little it holds, and the balancer
  priced moves by their bytes. Pieces also counted as replicas, so nodes seemed uneven and moved more. A piece now has at least 16 MiB, is not moved until it has been merged, and holds up its node's other moves.
  **So small ranges give the layout of 2 TB, but not its thousands of snapshots.**
- **Merging any neighbours that had become alike** ("control: merge any neighbours as soon as their traffic is alike"). Night united the regions' shipments, which filled one leader, and dawn had to cut them again.
  In the simulation the mean went from 22.8 ms to 23.9, and the morning from 16.3 to 19.8. A cut between unlike traffic now lasts ten minutes, unless writes across groups are a quarter of the operations.
- **Doubling the trial in the group that was merged away.** The record stayed with its leader, which was often another node, and one pair split and merged every 8 s. The group that remains now keeps it.
- **A quarter of a node's bytes as the limit** made 40 groups of the small ranges' run. A half makes 25.

## Measured

Harbourline with all its rows, on 15 real nodes that shared five cores, at 0.05 of the rate and a quarter of the length. One run each; the cores were full, and other work shared the machine.

| ranges | groups at the end of each phase | mean, ms | night | µs an operation | longest, s | replicas moved to even out |
| --- | --- | --- | --- | --- | --- | --- |
| 192 MiB | 22, 24, 20, 24 | 43.6 | 125 | 718 | 1.3 | 118 |
| 256 KiB | 24, 25, 25, 27 | 49.1 | 142 | 832 | 1.4 | 182 |

We guess that the moves are the difference, since the run is only 75 s long. That was not shown.

At the default size: 10 s of the day and 40 of the night, at 0.2 of the rate and a tenth of the rows, on five real nodes with a core each. The commits before and after this change took turns.

| | groups at the end | splits for load | µs an operation | the night's mean, ms | longest, s |
| --- | --- | --- | --- | --- | --- |
| before | 21, 29, 20 | 5, 13, 4 | 247, 213, 239 | 97, 262, 117 | 0.9, 2.4, 1.1 |
| after | 12, 13, 14 | none | 241, 222, 221 | 100, 131, 136 | 1.2, 1.2, 1.2 |

So the night has about half the groups. **A gain in CPU or latency is not shown:** the runs differ more among themselves, with the machine's other load.

**At the default size the simulation got slightly worse:** 21.6 and 22.0 ms on two seeds at half the length, against 21.3 and 21.7. It has one thread, so it never made the splits that are now saved. It does pay for the moves that
bring the accounts together at night, at twenty times their real cost, and the night's last 20 s were the same.

A store of 400 full groups on the sketch, with two nodes in each of three sites, merged into 33. One of 900 on 15 nodes merged into 203 in 20 minutes, with 2,742 snapshots, when the limit was a quarter of a node. Moves for merging stop
at 64 replicas a node. No store of the last release was tried on real nodes.

## Transactions that a cut would cross

A model that tried the store as a user saw bookings fall from 7,000 a second to 700, when the splitter cut a counter from its bookings. A sample of a write now names a second key. A cut is declined if a third of either side's
operations would cross it, or 2% if one key is in a quarter of those. A cut of the controller's is undone at twice those shares. Lock waits are not measured; a hot key stands in for them.

The same program, with 500 clients on five real nodes, one run each on the commits before and after this change:

| | bookings a second | p99, ms | groups of users' keys |
| --- | --- | --- | --- |
| before | 676 | 2,533 | about 35 |
| after | 8,788 | 174 | 1 |

## Switches that fail to pay

Twenty groups of 100 requests a second on 15 nodes of the sketch, with the writes going between 34% and 60% every 3 s. Chance makes some swings look larger than those that are remembered, and the memory lapsed between them.

| | switches in each minute | mean in the last, ms |
| --- | --- | --- |
| before | 61, 29, 23, 23 | 81.6 |
| each regret doubles the memory, and is forgotten with it | 53, 14, 10, 14 | 80.7 |
| **each quadruples it, and fades in ten minutes** | 53, 10, 5, 4 | 80.3 |
| the same, but the first is free | 53, 17, 8, 5 | |

The first minute is no better, since each group must regret a switch of its own.

## What is left

- A replica that has fallen behind is sent all of a written group, though most of its ranges may be unchanged. Over a thin link the pieces go in key order, and not those that the site reads most first.
- Comparisons and sweeps should go range by range. The cap could then go, and one damaged row would not cost a whole replica.
- The balancer does not prefer moves that bring neighbours together.
- Thousands of separate logs are as slow as they were. They now come only from splits by hand, `--no-merging`, a restore, or an upgrade, until those have merged.

**In the history.** Merging any neighbours as soon as their traffic is alike is 1b31dc98. It lost, and bb3a7dd7 took it out.

## Pieces in chaos

The groups of `chaos` hold kilobytes, so none was ever copied in pieces. Filling them would have put the pieces' bounds among keys that nobody checks. `chaos --pieces` instead lowers the ranges and the least piece to 4 KiB.
In one minute on ten nodes, with a kill, a wipe and two retirements, at least 17 pieces were split off and every promise was kept. CI does not run it.
