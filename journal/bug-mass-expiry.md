# Leases that lapsed together ended late

**Improved.** A reaper with a backlog seals, and finishes, up to 64 leases in one write.

**Who found it.** The model that built leases: of 100,000 that were abandoned together, the last went 116 s late.

**The cause.** Each lease took two writes and three reads of its own.

**What it gained.** `lab/leasebench` abandoned 50,000 leases of 30 s, on three nodes 150 ms apart that shared four cores with other tests. The last key went 35 s late before, and 14 s after, in one run of each.
Other leases still wait in that queue.

**Cost.** The keys of several leases may go at one revision. A batch fails if the group of any of its keys is down, and its leases are then tried singly. That is why there are no batches without a backlog.

**Beside a group that is down.** A model testing this let 1,800 leases with keys there lapse beside 200 others, which ended 33 s late. The former took every worker, for 8 s at a time.
Once a group has failed, no batch now waits for it, and only half of a reaper's workers do (`ttl/outage.go`).

**Still open.** The others wait for that first failure, which takes about 8 s: `ttl.TestLeasesWithKeysInAFailedGroupHoldUpNoOthers`, which is marked as failing.
A failure is put down to a group only if the transaction had clients' keys in no other.

**Tests.** `ttl.TestLeasesThatLapseTogetherShareWrites` and `ttl.TestLeasesWithKeysInAFailedGroupHoldUpOthersOnlyOnce`.
