# One row that could not be read stopped other leases from expiring

**Fixed.** While its span has such a row, a reaper polls with reads that pass locks and doubt.

**Who found it.** A model checking the record of requests, and one testing the operators' tools.

**How it showed.** A group of clients' keys went down during a revocation. A new lease of 3 s, with one key in a healthy group, was still there after 45 s.
After a recovery that left one lease's rows in doubt, 20 of 20 new leases kept their keys.

**The cause.** A reaper reads and follows all its leases of a group at once. Neither an ordinary read nor a feed can pass a row that is locked or in doubt.

**The fix.** What a reaper knows is only a hint, since each step of a lease's end compares the rows that it rests on (`seal_names_timer` in `spec/ttl.pml`). So it may read past locks, with the waiver `PassesLocks`.
It probes its span every second. If a read that passes obstacles overtakes the probe by half a second, it polls until the probe succeeds, and then opens a new feed. Leases keep their ages throughout.

**What was tried first.** The span was cut in four, again and again, until few leases shared the row's part. But no read fails until the lock is 8 s old, and each round of cuts took a second or two.
On five nodes, 40 new leases of 3 s ended 6 to 18 s late. The cuts are gone.
Deleting the header in a write of its own would leave no lock on it. But a lease would then outlive its keys, and rows in doubt would still be in the way.

**Cost.** Each reaper makes a small read every second. Polls read all its leases, for at most a quarter of the time. A lease that is due just as the obstacle comes can end about 2 s later than it would.
Replicas of v0.2.0 ignore the waiver. `LeaseLeases` still fails while any lease's row cannot be read.

**Tests.** `sim.TestLeasesEndInTimeBesideARevocationThatCannotFinish`, in which all 20 leases were over 15 s late with the cuts. In `ttl`: `TestARowThatCannotBeReadKeepsNoOtherLeaseAlive`, `TestALockedRowDelaysNoOtherLeasesEnd`,
`TestALeaseKeepsItsAgeWhenAnObstacleComesAndGoes` and `TestAReaperDoesNotPollASlowGroup`.
