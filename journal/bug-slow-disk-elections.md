# No leader was elected while every disk was slow

**Fixed in part.** An election's rounds now allow for the voters' syncs, and votes no longer expire while those are slow; but a failover on such disks takes over 2 s.

**How it showed.** During an audit the machine's disk took 200 to 570 ms for a sync, and one node was killed. Its groups had no leader for 40 s, until the disk recovered, and their terms reached 42.
With every sync delayed by 200 ms on purpose, they were still leaderless after 26 s. It was so before the other fixes too. With 160 nodes starting at once on one disk, new groups had no leader for over 20 s, probably for the same reason.

**The cause.** A round allowed 50 ms for syncs. Each campaign began before the votes of the last were on disk, and outdated them. Rounds grow after eight attempts, but only those that begin with a pre-vote did,
and the candidate's own sync used that up.

**The fix.** Heartbeats already say how long each node's syncs take. A round allows twice that of the slowest disk that a majority of the voters needs (`slowSyncs` in `replica/election`). With syncs of under 25 ms nothing changes.
The wait for votes also backs off now, for delays that no heartbeat shows. Alone, that elected a leader in 4 to 15 s.

**Tried.** Lengthening only the wait for votes. That elected nobody at 500 ms, as rivals and voters stood again too soon.

**The tests.** `sim.TestVotersWhoseDisksAreAllSlowElectALeader`, and `sim.TestALeaderIsElectedWhileEveryDiskIsSlow`, which failed at 100, 200, 300 and 500 ms. Every group is now led after 0.9 to 2.7 s.

**A bug that the fix caused.** One sync of 0.7 s, just as the leader was missed, split the vote, and the next campaign waited 1.4 s for disks that were quick again. A failover took up to 2.9 s, where it had taken 1.6.
A candidate that every live voter has answered now waits for no disk: `sim.TestOneLongSyncDoesNotDelayTheCampaignAfterASplitVote`.
Nor does a replica that has cast no vote, which had `sim.TestALeaderDoesNotWaitLongForATargetThatItHasRefused` take 3 s. And any such wait is cut short once the disks are quick again.
At first a candidate counted only the new voters as owing an answer. In a change of voters it gave up on each campaign before a distant outgoing voter's vote arrived, and with syncs of 50 ms the group
had no leader for over a minute. It now waits for all whom it has asked: `sim.TestACandidateWaitsForAnOutgoingVoter`. Nor had a round ever allowed for the distance of an outgoing voter, which cost up to 7 s in that test. It does now.
That took a group's first leader, which asks for no vote, for a candidate that all had answered. So with syncs of over 25 ms every split ended in an election: `sim.TestAGroupThatSplitsOffOnSlowDisksNeedsNoElection`.

**Slower still.** Four more causes showed in the simulation. Each test failed before.

- Votes expired after 1.35 s, as a guard against old disks, so with syncs of over a second nobody was elected. Voters now [keep a rule that needs no clock](bug-frozen-reader.md#a-frozen-candidate), and `spec/restart.pml` has no expiry.
  So a vote that says that its voter keeps that rule never expires. A candidate asks for those while syncs are slow, or once a vote has come late. `sim.TestALeaderIsElectedWhileEverySyncTakesSeconds`;
  `sim.TestAFrozenCandidateCountsNoOldVoteThatIsGuarded` fails without the rule.
- A voter whose disk alone takes 700 ms is Down for part of each sync, so no round allowed for it, even if no majority could do without it. Nobody was elected in a minute. It now counts for as long as it is in touch:
  `sim.TestACandidateWaitsForAVoterWhoseDiskAloneIsSlow`.
- No round allowed for an outgoing voter's disk, though a slow one is a reason to replace it. At 400 ms a failover took 7 to 15 s, and now takes 2: `sim.TestACandidateWaitsForAnOutgoingVotersDisk`.
- What a node reported decayed between its syncs, so some rounds were too short. A sync of over 100 ms is now reported in full until the next has ended (`liveness/testdata/disk`).

A failover then took some five syncs: 7 to 10 s at 1.5 s each, and 26 to 33 s at 5 s, on twelve seeds. With a single slow voter, up to 5 seeds of 12 took two or three times as long. `election/testdata/slow-disks` has the rules.
On real processes whose syncs all took 1.5 s, a write succeeded 11 s after the leader was killed, in both runs. Before, there was no leader after a minute.

The longer rounds had a price on disks that always take over 50 ms, where a stall faded slowly from the reports. After one of 8 s, a failover whose first round failed took 4.5 s, and not 2 to 3 as before.
A stall of over a second is now forgotten once a sync has taken a quarter as long: `sim.TestAStallThatIsOverDoesNotDelayTheSecondRound`.
That costs a little where syncs vary widely. With each taking up to 3 s, the mean failover of 400 seeds went from 9.1 to 9.5 s, and the longest from 25 to 52.

**Cost.** After slow syncs, an election that fails is tried again later: a round allows up to 20 s for them, and is cut short once they take a quarter as long. No format changes.

**One sync fewer.** A candidate synced its term before it asked for votes. On slow disks it now asks at once, and holds the votes until its term is durable. It does so only if its entries are durable already,
or a crash could leave it with votes that a longer log had won. These are the seconds that a write takes if it is sent as the leader crashes, as the mean and the worst of 20 seeds:

| each sync takes | before | now |
| --- | --- | --- |
| 100 ms | 1.14, 1.31 | 0.99, 1.13 |
| 200 ms | 1.86, 2.21 | 1.61, 1.97 |
| 300 ms | 2.62, 3.31 | 2.29, 2.70 |
| 500 ms | 4.30, 4.91 | 3.71, 4.32 |

The tests are `sim.TestACandidateAndItsVotersSyncTogetherOnSlowDisks`, and `TestACandidateDoesNotLeadBeforeItsTermIsDurable`, which catches the planted `vote-counted-unsynced`.

**What is left.** The 2 s bound is still broken once every sync takes over 200 ms. `sim.TestAFailoverKeepsTheBoundWhileEveryDiskIsSlow` is expected to fail.
The votes and the new leader's first entry must be on disk in turn. Each first waits for a sync that is under way, since a node syncs for every heartbeat. Leaving those out while a peer is silent has not been tried:
they are how others see that a disk works, and under load the log is always syncing anyway, so that would help only an idle cluster. [An audit's](sixth-audit.md) 28 s for four writes at 700 ms has not been reproduced.

**Limits.** Syncs of over 5 s were not tried. The expiry has [since been deleted](warm-restarts.md#size). Rounds go by the applied plan, so a voter that only a later one names gets no more than the backoff.

**A deaf leader that also leads the system group** is replaced 21 ms later than one that does not: 831 against 810 ms, in the mean of 240 runs. No disk is slow there, and no run needs a second term.
In 120 runs, the new leader's first entry was acknowledged only 5 ms later, and the client's node won 58% of the elections, not 63%. That may explain the rest. No fix was found, so `sim.TestADeafLeaderOfTheSystemGroupTooIsReplacedAsSoon` stays marked.
