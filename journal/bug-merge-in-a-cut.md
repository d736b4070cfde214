# While a site was cut off, `merge` hung for 30 s and named no node

**Fixed.** It is refused after 2 s, and names the nodes that it needs.

**How it showed.** It ended with "the outcome is unknown", although nothing had been proposed. The keys were served meanwhile.

**The cause.** `Freeze` declines while a replica lags (`replica/splitmerge.go`). The leader answers "later" with no reason (`host/orders.go`), and the order ran to its limit.

**The fix.** A group is merged on its left neighbour's nodes. So the admin API first asks that group's leader whom it hears (`admin/groups.go`). If a node fails after that, the order
still runs for 30 s, and its error then names the node.

**Cost.** One more round trip. A merge no longer waits out an outage of between 2 and 30 s, and must be asked for again.

**The test.** `limits.TestAMergeInACutNamesTheNodeThatItNeeds`.
