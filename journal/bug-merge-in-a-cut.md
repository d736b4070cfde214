# While a site was cut off, `merge` hung for 30 s in silence

**Fixed.** It still waits, but says for whom: the command and `groups` in about a second, and the log after two.

**How it showed.** It ended with "the outcome is unknown", although nothing had been proposed. The keys were served meanwhile.

**The cause.** `Freeze` declines while a replica lags (`replica/splitmerge.go`). The leader answered "later" with no reason (`host/orders.go`), and the order ran to its limit.

**The fix.** A leader that has lately been asked for a merge reports the wait `merge` (`host/blocker.go`). It names the replicas of its own group and of the left one that are down or have slow disks.
The command asks about the group each second, and prints what is new. If the nodes are back within the 30 s the merge goes ahead, and otherwise its error names them.

**Tried, and undone.** Refusing after 2 s. A merge then no longer waited out a short outage, and `chaos` failed its row "a change is carried out".

**The tests.** `sim.TestAMergeSaysWhomItWaitsFor`, `limits.TestAMergeThatTimesOutInACutNamesTheNodeThatItNeeded` and `limits.TestAMergeInACutNamesTheNodeThatItNeeds`. The last wanted the call to *end* within 5 s,
naming the node, which `chaos` forbids. It now wants the command to name it within the same 5 s, `groups` and the log to do so too, and the merge to be made once the cut has healed.

**Cost.** A group's status can have a new reason to wait. An earlier build of wire format 9 cannot decode that: it drops the connection, with the rest of the packet, each time that it asks about the group while a merge waits.
Nodes of format 8 are refused in any case.

**Limits.** A replica that is up and merely behind is not named. A caller of `POST /api/merge` hears nothing until the end, and must ask `/api/groups`.
