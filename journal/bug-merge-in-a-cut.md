# While a site is cut off, `merge` hangs for 30 s and names no node

**Open.** It ends with "the outcome is unknown", although nothing was proposed. The keys are served meanwhile.

**The cause.** `Freeze` declines while a replica lags (`replica/splitmerge.go`). The leader answers "later" with no reason (`host/orders.go`), and the order runs to its limit.

**A fix,** not tried. `Host.Merge` has just inspected the group. If a replica is not live, it should refuse at once and name it.

**The test.** `limits.TestAMergeInACutNamesTheNodeThatItNeeds`.
