# One row that could not be read stopped other leases from expiring

**Partly fixed.** A reaper whose span has such a row is cut in four, again and again, until few leases share that row's part.

**Who found it.** A model checking the record of requests, and one testing the operators' tools.

**How it showed.** A group of clients' keys went down during a revocation. A new lease of 3 s, with one key in a healthy group, was still there after 45 s.
After a recovery that left one lease's rows in doubt, 20 of 20 new leases kept their keys.

**The cause.** A reaper reads and follows all its leases of a group at once. Neither a read nor a feed can pass a row that is locked or in doubt.

**What else was considered.** Deleting the header in a write of its own would leave no lock on it. But a lease would then outlive its keys, and rows in doubt would still be in the way.

**Cost.** Each reaper makes a read every 4 s. Each round of cuts takes a second or two, so leases near the row end late. Beyond 1,024 cuts at a node, the parts stay as they are.
`LeaseLeases` still fails while any lease's row cannot be read.

**Test.** `ttl.TestARowThatCannotBeReadKeepsNoOtherLeaseAlive`.

## What is left

No read fails until the lock is 8 s old, so the cuts begin only then. On five nodes with three or four locked headers, 40 new leases of 3 s ended 6 to 18 s late, in three runs.
`ttl.TestALockedRowDelaysNoOtherLeasesEnd` is marked as failing. To cut as soon as a read is slow would save only the first wait. Left to try: have the error name the row, or keep headers out of the span that reapers follow.
