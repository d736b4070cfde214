# One row that could not be read stopped other leases from expiring

**Fixed in part.** While its span has such a row, a reaper polls with reads that pass locks and doubt.

**Who found it.** A model checking the record of requests, and one testing the operators' tools.

**How it showed.** A group of clients' keys went down during a revocation. A new lease of 3 s, with one key in a healthy group, was still there after 45 s.
After a recovery that left one lease's rows in doubt, 20 of 20 new leases kept their keys.

**The cause.** A reaper reads and follows all its leases of a group at once. Neither an ordinary read nor a feed can pass a row that is locked or in doubt.

**The fix.** What a reaper knows is only a hint, since each step of a lease's end compares the rows that it rests on (`seal_names_timer` in `spec/ttl.pml`). So it may read past locks, with the waiver `PassesLocks`.
It probes its span every second. If a read that passes obstacles overtakes the probe by half a second, it polls until the probe succeeds, and then opens a new feed. Leases keep their ages throughout.

**What was tried first.** The span was cut in four, again and again, until few leases shared the row's part. But no read fails until the lock is 8 s old, and each round of cuts took a second or two.
On five nodes, 40 new leases of 3 s ended 6 to 18 s late. The cuts are gone.
Deleting the header in a write of its own would leave no lock on it. But a lease would then outlive its keys, and rows in doubt would still be in the way.

**The first polls were too slow,** as a model testing leases found. With 50,000 leases under `quorum`, and sites 60 ms apart, others ended up to 29 s late. A poll read 1,000 rows in each round trip, and a second poll had to see the seal.
A page now has 16,000 rows, and a reaper that polls finishes a lease straight after sealing it. In one run of the same case the latest was 4.9 s late, where [the two dead sites](bug-dead-sites-turns.md) alone cost 4.7 s.

**A new lease was seen only by the next poll.** With many more leases, or a slow link, a short one could be late by four times a poll's length.
When polls are that slow, the reaper now also follows each 64th of its span with a feed of its own. It need not find the row, since that stops only its own feed. `TestALeaseGrantedBetweenSlowPollsEndsInTime` failed before.

**A new lease in the same 64th still waited for a poll.** A feed that passed locks would mend that, but it would give changes out of order. Instead the reaper probes each part after each poll, and cuts one that is stopped
at 16 of the leases that the poll has shown, until the lease with the obstacle has a part to itself (`ttl/parts.go`). Unlike the first cuts, these go on beside the polls, and take a second each, since they do not wait for a read to fail.
`TestALeaseNextToALockedOneEndsInTimeThoughPollsAreSlow` and `TestALeaseAmidManyBesideALockedOneEndsInTimeThoughPollsAreSlow` failed before. This was not run on real nodes.

**What is left.** A reaper makes at most 1,024 parts, and a cut makes up to 33. So among many leases, with dozens of obstacles at once, some parts stay stopped, and their new leases wait for a poll.

**Cost.** Each reaper makes a small read every second. Slow polls add a small read of each part. Polls read all its leases, for at most a quarter of the time. Larger pages make them more frequent, so they use more of a link. A lease that is due just as the obstacle comes can end about 2 s later than it would.
Replicas of v0.2.0 ignore the waiver. `LeaseLeases` still fails while any lease's row cannot be read.

**Tests.** `sim.TestLeasesEndInTimeBesideARevocationThatCannotFinish`, in which all 20 leases were over 15 s late with the cuts. In `ttl`: `TestARowThatCannotBeReadKeepsNoOtherLeaseAlive`, `TestALockedRowDelaysNoOtherLeasesEnd`,
`TestASealedLeaseDoesNotWaitForTheNextPoll`, `TestAPollOfHundredsOfLeasesTakesOneRoundTrip`, `TestALeaseKeepsItsAgeWhenAnObstacleComesAndGoes` and `TestAReaperDoesNotPollASlowGroup`.
