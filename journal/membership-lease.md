# The system group grants the membership lease

A node takes part in data groups, and answers clients, for 30 s from asking a majority of the system group's voters which nodes are fenced.
`recover` commits its fence there, and outlasts the lease. That replaces *continuity*, which needed every member after a long outage. The price is that every group now depends on one.

## The problem

Continuity [stopped a given-up majority that woke behind a cut](bug-given-up-nodes-serve.md). Any one node could have been the survivor, so after 30 s without a majority every node waited for every member.
An audit on real processes found that one long-dead node of 15, and a partition of 40 s, stopped the store until somebody ran `recover`. etcd served within 3 s.
Sharing, probation, sightings and the wait for learners had each been added to close a hole in the last. The model had 18 rules, and three ways to a wrong answer were still open.

The cause was the promise: a minority could take over the store, and the majority had to guess whether it had. Now only a majority of the system group can give nodes up.
A minority can only found another store, and **the old one serves again if its majority wakes.** That is a cost, and not a fix.

## Options

| option | result |
| --- | --- |
| Delete the lapse, and ask that given-up nodes stay off. | Imitated in the simulation: two given-up sites and one survivor's old disk acknowledged writes. |
| Demote silent voters, so that fewer are awaited. | Imitated: with four of five left, the loss of two sites stopped everything. So the system group's voters are only replaced. |
| One voter of the system group in each of three sites. | Imitated: a lost site and one more dead or rebooted machine stopped everything. Nine voters survived it. |
| Get the lease by an ordinary transaction. | Not built. That needs a leader, a ceiling and a closed revision, so after a power cut the data groups would start only when the system group had finished. The router and the read path would have to work without a lease, too. |
| **Poll the voters directly.** | Chosen. It takes one round trip and no leader, and runs beside the node's own rollback check. |

A voter answers only if it has passed its rollback check, and its log has no fence or plan that it has yet to apply. So nobody has to catch up with an answer, as in other quorum reads.
The answer has *all* the fences. A survivor that boots from an old disk is still a member, and would otherwise follow the lost nodes' leader.

**How peers see a node without a lease.** If it were Down, as a lapsed one was, the system group could elect nobody after a power cut, unless it had a failure detector of its own. It is Degraded, which
already means "votes, but neither leads nor reads". It drops data groups' messages, and its leaders step down. It does answer a `LogQuery`, or the first node to get its lease would wait 400 ms to ask again.

**Only refusing clients** when a lease ends would be safe for reads and writes, provided that a boot drops messages until its first lease. It was not chosen: fenced nodes would go on committing and
closing revisions, and every later way out of a node would need the check too.

## What it costs

In the simulation, five regions of four nodes, with the same 15 voters in the system group on both sides. Medians of 11 seeds, from the boot.

| | serves, before | now | first put, before | now |
| --- | --- | --- | --- | --- |
| a voter of the system group restarts | 277 ms | 277 ms | 416 ms | 418 ms |
| another node restarts | 279 ms | 274 ms | 437 ms | 438 ms |
| every node restarts | 269 ms | 593 ms | 909 ms | 1,025 ms |

A request sends nothing more, and waits for nothing. Each node asks 15 voters every 5 s, and again every 100 ms until a majority has answered.
So each of those voters has a connection to every node. That is fine for 100 nodes. With thousands, a node of each site should poll for the others.
The main workload was [timed with this and the other changes together](cost-of-redesigns.md#the-main-workload), on a host too busy to show or rule out a small cost.

With one of 100 simulated nodes dead, all served 0.2 s after a total partition, and 1.6 s after a pause of ten minutes. On real processes, under load, one run each:

| seconds until all is served | 5 sites of 1 | 5 sites of 3 | 3 nodes |
| --- | --- | --- | --- |
| one node dead, and a partition of 40 s | 1.2, was never | 3.4, was never | 0.1, was never |
| one site down, and another paused for 40 s | 2.1, was 2.0 | 2.7, was 2.8 | 1.8, was never |

The source did not shrink: `internal` has about 330 more lines, with the larger system group and the reports of whom a node awaits. The model has 14 rules in place of 18.

In availability:

- **Every group stops 25 to 30 s after the system group,** and a node that restarts meanwhile serves nothing. Before, groups with a majority served on.
- **After a power cut, one voter of the system group that stays away stops everything,** or [two](#one-silent-voter-of-fifteen), since the others cannot check their disks. Before, it stopped only its own groups. `recover --lost` waives that check in memory,
  commits the fence and rebuilds nothing. A false waiver, beside an old disk, can let given-up nodes serve.
  `sim.TestOtherGroupsServeOnWhileAVoterOfTheSystemGroupStaysAwayAfterAPowerCut` is marked.
- **A rebuild in place starts 32 s after the fence,** and not 9 s. A recovery that rebuilds nothing does not wait.

## One silent voter of fifteen

In five sites of three every node votes, so a dead one is never replaced. One long-dead node and a power cut then stopped every key, where the store used to serve.
But old disks in two sites and one silent voter are 7 of 15, and no majority. So the rollback check, and a new leader's wait for ceilings, do without one (`plan.Slack`).
That lowers what is tolerated meanwhile from 7 old disks to 6, or from 4 of 9 to 3. With one voter in each site, or an even number of sites, there is no slack.

Counting alone was not enough. The silent voter may be the leader, behind a cut, with an acknowledgement that an old disk has forgotten. A sound voter can report, and *then* acknowledge the same entry.
`restart.pml` loses a committed entry that way, and `TestASilentLeaderGainsNothingByAForgottenAcknowledgement` has the case. So the others first enter a later term, and report again, which takes one more round trip.

A check that had done without a voter at first never weighed its reports again. If the best log was then lost before an election, the store stayed down: `TestACheckBesideADeadVoterGivesUpABestLogThatIsLost`.
The wait for ceilings rests on the count alone. That is enough, since a voter that has reported grants nothing more. `spec/forgotten.pml` checks it with one old disk among four or five voters, as `silent_within_slack`.

`TestSilentVoters` failed 5 of the 250 seeds from 990,000, such as 990,163. The group serves, but refuses the writes of a node whose old disk gave it a lower `rollback.Incarnation` than its last boot had.
Those seeds forge the count of syncs that would expose such a disk. In five tries without the forgery the peers noticed it, and the node took a new ID. It [has since been fixed](bug-outranked-boot.md).

## Wrong guesses

- The lease first ran on `clock.Latest`, like a reader's, which adds up every forward step of the wall clock. A clock that flapped by an hour then ended each lease before it arrived, and its node answered nobody:
  `TestAVoterWhoseWallClockKeepsSteppingCanBeElected`. A reader can fall back on a quorum read, and a member cannot. It now goes by the wall clock's net advance. So a step back, and then a freeze before the next renewal, is not noticed.
- "Up to five" voters in one site gave four nodes four. They survive no more failures than three, and have no node to replace one with.
- Nodes of one site at first refused clients as soon as the lease ended. Three tests showed that such a request used to outlast a cut, so it waits again.
- The simulation's scripts had always left the system group on one node, and no test had noticed.
- The wait of 1.5 s after a long pause looked redundant. It stays, since it lets a new store stop an old majority that wakes within its reach.
- The model first had each voter's applied index in its state, and passed 1.4 GB without finishing. Choosing that index at each answer takes 427 MiB.
