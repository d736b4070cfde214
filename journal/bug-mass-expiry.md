# Leases that lapsed together ended late

**Improved.** A reaper with a backlog seals, and finishes, up to 64 leases in one write.

**Who found it.** The model that built leases: of 100,000 that were abandoned together, the last went 116 s late.

**The cause.** Each lease took two writes and three reads of its own.

**What it gained.** `lab/leasebench` abandoned 50,000 leases of 30 s, on three nodes 150 ms apart that shared four cores with other tests. The last key went 35 s late before, and 14 s after, in one run of each.
Other leases still wait in that queue.

**Cost.** The keys of several leases may go at one revision. A batch fails if the group of any of its keys is down, and its leases are then tried singly. That is why there are no batches without a backlog.

**Beside a group that is down.** A model testing this let 1,800 leases with keys there lapse beside 200 others, which ended 33 s late. The former took every worker, for 8 s at a time.
At first, only half of a reaper's workers waited for a group that had failed. The others still waited 9 s, for that first failure.
Now a transaction counts as stuck after a second in which none has succeeded on its groups. Its worker is replaced, and no other is tried there until it has ended (`ttl/outage.go`).
Its groups are taken to be those of its first and last keys.

**Tests.** `ttl.TestLeasesThatLapseTogetherShareWrites`, and `ttl.TestLeasesWithKeysInAFailedGroupHoldUpNoOthers`, which failed before.

**What is left.** A reaper ends at most 4,096 leases in each round trip, and fewer if its cores are busy. No rate is enough for every number of leases.
`ttl.TestLeasesThatLapseTogetherAllEndInTime` is marked.
