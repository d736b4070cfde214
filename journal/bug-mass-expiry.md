# Leases that lapsed together ended late

**Superseded** by [ending leases](ending-leases.md), which replaced the batches of 64 below. The last of 50,000 now ends 3 s after its TTL, and other leases do not wait.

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

**What no store can do.** Each lease's end is a write, so enough leases outrun any processor. etcd revokes 1,000 a second.
`ttl.TestLeasesThatLapseTogetherAllEndInTime` gives 500 leases a second, on a store that takes 4 ms for each operation. Even one operation for each would take 2 s.
Only hiding many inside one nested operation would pass it, and that would save no work. So it stays marked, as a limit.
