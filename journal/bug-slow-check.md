# `check` took 0.4 s for each group, however empty

**Fixed.** A leader checks up to 16 small groups at once.

**How it showed.** 302 empty groups in the five regions, all led by one node, took 104 to 115 s.

**The cause.** A node led one round at a time (`consistency/schedule.go`), and each waits for a commit and for the farthest replica's sum. Hashing was not the limit.

**The fix.** Rounds that an operator has ordered overlap, if their groups hold at most 64 KiB. Larger groups and periodic checks still go one at a time: a replica skips a hash
beyond `maxHashes`, and cannot queue it without pinning a view of the store. Sizes are estimates, so the last round must have been small too.

At first small groups counted towards `maxHashes` too. With five leaders, a node that paused for 250 ms then skipped 11 checks of 200, and `check` would name it if that
happened twice to a group. They now have a bound of their own, with room for 32 leaders as before.

**Cost.** Up to 40 checks a second from each leader while `check` runs. Groups that are larger than that, but still quick to hash, take 0.4 s each as before.

**The tests.** `limits.TestACheckOfManyEmptyGroupsIsQuick` and `sim.TestChecksFromManyLeadersAtOnceMissNoReplica`.
