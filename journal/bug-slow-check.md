# `check` takes 0.4 s for each group, however empty

**Open.** 302 empty groups in the five regions, all led by one node, took 104 to 115 s.

**The cause.** A node leads one round at a time (`consistency/schedule.go`), and each waits for a commit and for the farthest replica's sum. Hashing is not the limit.

**A fix,** not tried. Allow up to eight ordered rounds at once, and still one periodic one. Replicas skip a hash beyond `maxHashes`, and must queue it instead, or checks would come out incomplete.

**The test.** `limits.TestACheckOfManyEmptyGroupsIsQuick`.
