# While a site is cut off, `merge` hangs for 30 s

**Fixed in part.** Its error now names the nodes that it needed, but nothing says so until the 30 s are over.

**How it showed.** It ended with "the outcome is unknown", although nothing had been proposed. The keys were served meanwhile.

**The cause.** `Freeze` declines while a replica lags (`replica/splitmerge.go`). The leader answers "later" with no reason (`host/orders.go`), and the order runs to its limit.

**The fix.** A group is merged on its left neighbour's nodes. So after a timeout the admin API asks that group's leader whom it does not hear (`admin/groups.go`).

**Tried, and undone.** Asking first, and refusing after 2 s. A merge then no longer waited out a short outage, and `chaos` failed its row "a change is carried out". No delay suits both that and
the reproduction, which wants an answer in 5 s. What is left to try is to go on waiting, and report the wait in `groups` and the log.

**The tests.** `limits.TestAMergeThatTimesOutInACutNamesTheNodeThatItNeeded`. `TestAMergeInACutNamesTheNodeThatItNeeds` is expected to fail.
