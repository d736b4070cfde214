# Scans for confined keys end a restricted user's renewed leases

**Superseded:** what was left was fixed when [renewals became reads](lease-keepers.md), by a filter in queries.

**It was left open** beside very many leased keys that the user may not write. The case that was found is fixed. Found by a model testing leases.

**How it showed.** Under Auth, a restricted user renewed 3,000 leases of 10 s, each with one key that `--sites` confines. With no fault, nearly all ended.

**The cause.** A renewal needs a right to all the lease's keys. The index may not name a confined key, so a scan of the group's leased keys finds it. Each lease had a scan of its own, which is quadratic.
A check that took 0.5 s was divided, and each part scanned again. Since [slow checks go on beside their parts](bug-leased-flood.md#leases-still-ended), that had become much worse: the tester lost 2,888 leases, and 282 before that change.

**The fix.** One scan serves up to 256 leases, and passes over up to 32 of the user's own ranges. A scan is divided only if it fails, or one of its reads takes 0.5 s.

**Measured.** Five nodes, 60 ms apart, shared two cores with the clients.

| other users' leased keys in the zone | code | keys lost |
| --- | --- | --- |
| 1 | before | 2,977 of 3,000 |
| 1 | shared scans alone | 0 of 3,000 |
| 1 | the whole fix | 0 of 3,000 |
| 30,000 | shared scans alone | 928 of 3,000 |
| 30,000 | the whole fix | 0 of 3,000, with up to 8.5 s between answers |
| 100,000 | the whole fix | 2 of 300 by the end of the run, and the client had given up 258 leases |

**Cost.** A scan's read has a span for each gap between the user's ranges.

**Tests.** `ttl.TestVettingScansOnceForManyLeasesAndPassesOverAllowedKeys` and `etcdapi.TestALongScanForConfinedKeysIsNotRepeatedForEachLease`. Each failed without its fix.

## What is left

A scan still takes a round trip for each 1,000 leased keys that the user may not write. The group could filter them by lease, but that needs a new field in queries, and a cluster version. We have not tried it.
A user who may write the policy's whole prefix needs no scan. `TestARenewalDoesNotWaitForAScanOfOtherUsersConfinedKeys` is marked.
