# No leader was elected while every disk was slow

**Fixed in part.** An election's rounds now allow for the voters' syncs; with syncs of well over half a second, votes still expire before they arrive.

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

**Cost.** After slow syncs, an election that fails is tried again later. No format changes.

**What is left.** A candidate counts votes for 1.35 s, which is a guard against old disks. `sim.TestALeaderIsElectedWhileEverySyncTakesSeconds` is expected to fail.
A round can also still be too short, since what a node reports decays between its syncs. With one of two survivors at 400 ms, 3 failovers of 18 took 6 to 7 s, and the rest 1.7 to 3.3.
