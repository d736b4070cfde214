# Keys that share their first 256 bytes are never split

**Open.** 800 MB under a prefix of 300 bytes stay in one group, and nothing says so. Under one of 30 bytes they are split.

**The cause.** Keys may have 8 KiB, but a group can start only at one of 256 bytes (`MaxSplitKey` in `replica/steering.go`).

**A fix,** not tried. Raise that limit, at the price of larger descriptors and a larger `KeyBefore`. A warning in the log would at least tell the operator.

**The test.** `limits.TestKeysWithALongCommonPrefixAreSplit`.
