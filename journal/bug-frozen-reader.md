# A reader that was frozen with its clocks kept its lease

**Fixed in part.** A lease now lapses when either of its holder's clocks says so, and elections need no clock for safety; a machine that resumes with both clocks stopped can still answer a stale read. No store with local reads can prevent that, so it is [outside the fault model](../docs/promises.md#the-fault-model).

**How it showed.** In the simulation, a reader is paused and its monotonic clock stops, as a virtual machine's may. The others wait out its lease and
acknowledge a write. The first thing to reach it afterwards is a read, which it answers alone, with the old value.

**The cause.** A lease was counted by the monotonic clock only. The wall clock's jump was taken for a fault of the wall clock, and outvoted.

**The fix.** `clock.Latest` is the monotonic clock plus all that the wall clock has ever gained on it. A holder counts a lease by that, from when it asked, so
a grant that was on its way during the freeze is worth nothing either. A grantor still goes by its monotonic clock, so no wall clock can end a grant early.
A wall clock that goes back takes nothing off. `spec/lease.pml` has the rule as `either_clock_ends`.

**Tests.** `TestAReaderThatIsFrozenWithItsMonotonicClockServesNothingStale` failed for freezes of 1 s, 4 s and a minute. Half of the plain pauses in seeds with wild
clocks are now freezes. It was not tried on a real virtual machine.

**Cost.** A wall clock that steps forward shortens its node's leases by as much, until the next grants: a heartbeat and a round trip. Its reads meanwhile ask a
majority. So they do for as long as it keeps stepping (`TestAWallClockThatKeepsSteppingCostsAReaderOnlyTime`). No format changes.

## What no lease can do

If both clocks stop, and a read arrives before any packet from a peer and before the time service has stepped the wall clock, then all that the node can
see is just as it would be had there been no freeze. It must answer alone in that case, to be a reader at all, and so it answers in this one too.
The only ways out are to ask somebody at each read, which is `quorum`, or to have writes wait for a silent reader for ever. The exposure ends with the first heartbeat, or
with what was left of the lease. `TestAReaderThatIsFrozenWithBothItsClocksServesNothingStale` is expected to fail. Use `quorum` on such machines.

## A frozen candidate

A candidate's votes expire, in case a voter has come back with an old disk and forgotten its own. That too went by the monotonic clock alone, and it lost an acknowledged write.
Of five voters, one votes and is put back; the old leader commits with it; and the frozen candidate's request only then reaches a third, which lacks the write. With three voters it cannot
happen, since the one that restarts must hear from both others. Votes now expire by `clock.Latest`. `TestACandidateThatIsFrozenWithItsMonotonicClockCountsNoOldVote` failed before.

With both clocks stopped it still happened (`TestACandidateThatIsFrozenWithBothItsClocksCountsNoOldVote`), so there is now a rule that needs none. A request for a vote echoes the voter's newest heartbeat. A voter
that has reported to a restarted node ignores a request whose echo is from before it met that boot, or from before its own. Every majority has such a voter. `spec/restart.pml` has that as `refuse_old_requests`,
in place of the expiry, which stays for nodes of an older version. It costs two more fields in the request, and a round of an election that begins within a heartbeat of a restart.

The expiry by the wall clock let a step forward of over 1.3 s waste an election. So a node whose clock kept stepping was never elected, and its group stayed down if only that node could win
(`TestAVoterWhoseWallClockKeepsSteppingCanBeElected`). A candidate that has lost a vote that way now asks its voters to say that they keep the new rule, and those votes [do not expire](bug-slow-disk-elections.md).
That costs it one round. At first every vote said so. Its three more bytes put the one seed of `TestAFarLeaderLeavesBeforeAnythingFails` among [those that fail](bug-thin-site.md).

## A node that wakes

A node that wakes from a long pause waits to hear whether a recovery has given it up. That goes by the monotonic clock alone. By the wall clock, each step would take a node out of all its groups.

## A wall clock that steps back during a freeze

Seed 3100087 of `TestPledgedReads` once drew that, and a reader's lease outlasted its grants. The fault was then eased, and is now whole again.

The store cannot close this case. A step back as long as the freeze leaves both clocks as they were, which is the case above. A node could end its leases at any step back that it sees.
That would cover only steps longer than the freeze, so it was not built.

Instead the checker excuses what the promises except (`lab/sim/freeze.go`). The read must reach the node that was both frozen and stepped back, within 0.7 s of its resuming, under a lease from before.
It may then be stale, but must still be the snapshot at its header. The check of pledges passes over that one lease.
`TestOnlyReadsUnderALeaseFromBeforeABlackoutAreExcused` plays two such stale reads, and six near cases that get no excuse.
That seed has since drifted, and passes with none. So do the first 200 of its family.
