# Nodes that `recover` gave up could serve behind a cut

**Superseded in part:** the fix described below was deleted in favour of [the membership lease](membership-lease.md) and [new stores](new-store.md).

**Replaced.** Within one store, given-up nodes hold no membership lease. A given-up majority is [another store](new-store.md), and serves its own clients again if it wakes.

**No fix is possible for that majority.** Take two runs in which A and B are cut off from C. In one C is dead, and in the other it has run `recover`. A and B have the same disks, clocks and messages in both.
They must serve in the first, so they serve in the second. A pause or a power cut of both changes nothing, since they must serve after those too.
Only a witness outside the cluster could tell the runs apart, and `--they-are-off` is that witness. Likewise C cannot avoid a client port that A was given behind the cut.
`sim.TestAGivenUpMajorityThatWakesBehindACutServesNothing` is expected to fail.

The rest is about the earlier rule, which made a majority wait after a long outage.

Continuity has since been replaced by [the membership lease](membership-lease.md), and [its tests restated](test-changes.md#with-the-membership-lease).

## How it showed

Three sites of five are given up behind a cut. Either they were all paused and now wake, or one ran on alone and the other two restart beside it.
They served stale reads, and acknowledged writes that were then lost.

## The cause

Only a survivor could tell a node that it was fenced. One that woke waited 1.5 s for that, and any voter that had never restarted vouched for those that had.

## The fix

A node takes part only while it has *continuity*, a lease of 30 s on its own membership (`liveness/continuity.go`, `spec/continuity.pml`). It begins when every member
answers, and a majority of the sites renews it, but only until it has run out. A peer may share what is left of its own, which is how a minority comes back. A node
without it has *lapsed*: it votes, vouches and answers for nobody. In a cluster of one site, the majority is of the voters of any one of the node's groups.

A `recover` that needs `--they-are-off` returns only 32 s after its fence. The survivors serve meanwhile. It does not count the silence before it was run, since
the lost nodes may have been serving behind the cut until a moment ago. So the operator's word need hold only while the command runs.

A node that has just booted is on probation: it has the same 30 s, and begins a lease once a majority answers. Its replicas already wait for all the others, unless a voter vouches for them.

A share says for how long the lease has been unbroken, and a node that has lapsed takes it only if that reaches back to before its own ended, or the giver saw it take part meanwhile. The first version had no
such rule, and let no node on probation share. That failed both ways:

- A node's peers are those that share a group with it, and two in each site. In larger sites a lost node could have no survivor among them. It regained its continuity
  and brought all the others back, which served stale reads and lost writes: `TestALostNodeThatWatchesNoSurvivorBringsNoOtherBack`.
- After a power cut with one member dead, every node of a small cluster stayed on probation. Each that was then cut off for 30 s stayed out for good, though a majority ran
  all along: `TestADeadMemberKeepsNoMinorityFromComingBack`.

A share's age is cut by a sixteenth at each hop, for drift, and a restart forgot who had been seen. So a node stayed out after a cut many times as long as the lease was old, if the
others had restarted in turn meanwhile and one more was absent. A share now also names the silent peers that have taken part during it. That test has the case.
The model has both ways, and holds with them. It knows a time only as before or after the recovery's end, so the margins for drift are still checked only by reading and in the simulation.

Nor did a node wait for a peer whose machine had no disk. That could be the survivor, with its volume not yet mounted: `TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsNotMounted`.

Nor did it wait for one whose disk had been found old, even if the right disk had since been put back. A review of the rule found that, and real processes then showed a stale read.
The lapse now excuses only removed members: `sim.TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsOld`, `...BecauseASurvivorOnceHadAnOldDisk`, and
`faults.TestNodesThatWereGivenUpServeNothingBesideASurvivorWhoseDiskIsOld`.

A lost node with no survivor among its peers still regained its own continuity, and served the groups of which no survivor had a replica. A node that has lapsed, and whose peers all
answer with nothing to share, now watches every member, and waits for them all: `TestLostNodesThatWatchNoSurvivorServeNoKeysThatCameBackEmpty`. No fewer will do, since any one can be the survivor.

Two siblings are fixed too. A node that waited for a majority after a boot kept a survivor's confirmation for ever, and used it after the recovery. And a node that
was a group's only voter answered for 1.2 s after a pause, however long, even in a minority of the sites.

The first of those was at first fixed only by forgetting a confirmation after 30 s. A younger one, with that of one lost node, still passed the check in the middle of a recovery. The probation
then outlasted that, and all the lost nodes served: `TestAnAnswerFromBeforeARecoveryBeginsNoProbationThatOutlastsIt`. The check now passes only on answers of the last 5 s, which the model had assumed.

In a cluster of one site, each replica of a node that had lapsed looked at all the others, to say what it was waiting for. The event loop asks them all for its status, which
took 0.26 s with 2,000 groups and 21 s with 8,000. At that pace no answer is ever recent, so the lapse could not have ended. That is now worked out once in an iteration:
`TestALapseDoesNotSlowTheCensusOfManyGroups`.

## The tests

`TestNodesThatWereGivenUpServeNothingWhenTheyWakeBehindACut` and `...WhenTheyRestartBesideOneThatRanOn`, in `test/faults`. In the simulation, the seeds of `TestGivenUp` draw
the cluster, the voters and what becomes of each lost node, and `TestAnAnswerFromBeforeARecoveryLetsNoRestartedNodeServe` has the first sibling.
`TestLongOutagesNeedNoOperator` has what must not wait, and `TestAMajorityThatHasLapsed...` what must.

## What it cost

- **A new wait, `lapse`.** After 25 to 30 s in which no majority was in touch anywhere, service needs every member back, or `recover --lost` for those that are not.
  With one of three sites down, a pause or cut of a second does that, as its restart already did. The absent site could have given up both.
  So does a peer that is back with an empty disk or an old one, which must then be moved aside: `TestAnOldDiskNeedsAnOperatorOnlyAfterALapse`.
  At first that held for every old disk, and seed 24 of `TestLagging` never recovered from one beside a late mount. A machine that is found with its old disk every 3 s, from before the lapse, has run no recovery,
  so that now counts as an answer (`TestAnOldDiskThatWasFoundBeforeALapseNeedsNoOperator`). A node therefore calls its silent peers about their disks once it has under 15 s of its lease left.
  That helps only the nodes that could call it. A second model showed on real processes that one which was cut off or paused meanwhile still waits for `recover`; the simulation's calls ignore cuts, so its seeds miss that.
  The audit's `old-disk-removed` now needs `recover` for that reason: one node was cut off for 74 s, and the others then all restarted, one from an old disk. It used to serve in 3 s. The fix was kept, since the old bug gave stale reads.
- **In a large cluster one dead machine then stops all the others,** where only its peers waited: `TestNodesThatHaveLapsedWaitForAMemberThatTheyDidNotWatch`. And for some 10 s after such an outage
  every node exchanges heartbeats with every other. With 200 simulated nodes that is 199 peers in place of 10, and all served after 0.6 s in place of 0.3 s. It has not been tried with more.
- A node that returns from over 30 s away takes part a round trip later.
- Such a `recover` takes about 35 s, where it took 15. So may any other in a cluster that has been recovered before. No key is down for longer.
- Heartbeats have five new fields, which are sent only when a node is short of continuity or has just booted, and a recovery's report has one. An older node shares none, and cannot read the new reason in a listing of groups.

## What is left

**A majority of the sites that runs on,** connected at least once in every 30 s, cannot tell this from the loss of a minority, which it must survive. No fix is possible.
That is why the command [asks for the operator's word](bug-recover-takes-a-cut-for-a-loss.md). `faults.TestNodesThatWereGivenUpServeNothingWhenTheyRunOnBehindACut` is
expected to fail. Machines that are frozen with their monotonic clocks stopped count as running on. Only their wall clocks show the gap, and those may step at any time.

**Lost nodes that restart serve if every survivor with a replica comes back with a disk that is found old.**
`sim.TestLostNodesThatRestartDoNotServeBesideASurvivorWhoseDiskIsOld` is expected to fail. The copy is from before the recovery, so every disk that is
running, and every message, is as after a power cut with one old disk and no recovery. That must need no operator: `faults.TestAPowerCutAndOneOldDiskNeedNoOperator`.
No rule can stop the one and not the other.

**Lost nodes that all restart serve a group of which no survivor had a replica.** Its keys are down on the survivors, or empty after `--allow-empty`.
`sim.TestGivenUpNodesThatAllRestartServeNoKeysThatCameBackEmpty` is expected to fail. To those nodes it is a power cut after which an unrelated site has not come back.
Doing without probation was tried, and closes this. But then one absent node, even one with no replica, stops every group after a power cut, and five older tests of restarts and founding fail.
Their disks and all that they hear are the same in both cases, so any rule that stops them makes such a power cut wait too.

Such a node goes by the plans that it knew, so a replica that a survivor was given during its absence does not stop it. Likewise a node that has lapsed asks only the members
that it knows of, so it is not stopped if every survivor joined during its absence. These two have no tests of their own.

**After a long outage, the advice can name a healthy voter.** A second model found that on real processes, in two runs of two. In one site of 16 with a dead spare node, two voters of each group were down for 35 s.
The third had lapsed, and rightly named the dead node. But the restarted voters, and `groups`, named that third voter, with the advice to run `recover --lost` for it if its disk was lost. The advice was not followed.
No fix has been tried. `sim.TestRestartedVotersNameTheDeadNodeThatALapsedVoterWaitsFor` is expected to fail.

**Who found the later cases.** A second model that read the whole change found the frozen loop. The old disk and the unwatched survivor were found by reading too, and then shown in the simulation.
