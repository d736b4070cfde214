# A restricted user's lease ends if its client moves while its check cannot be made

**Open.** Found by a model testing leases.

**How it shows.** Five sites have one node each, and `--sites` confines `/eu/` to three. A user who may write only `/eu/app/` renews five leases of 10 s, each with a key there, at one of those three. That node and another of them are killed for 20 s,
and the client renews at a fourth. Every renewal fails. When the nodes are back, all five leases have ended, in two runs of two. With the same faults, a client that has renewed at the fourth node from the start loses none.

**The cause.** A renewal needs a right to all the lease's keys, and the confined ones are found by a scan of their group. If a check cannot be made, [the last one stands](lease-keepers.md), but only in the memory of the node that made it.
The timer's group is up, so no outage is excused. By our reading the same follows from a restart of that node, from a change of the user's rights, from a lease's very first renewal, and from an outage of the index's group alone. Those were not run.

**Options.** None has been built.

| option | |
| --- | --- |
| Put the user who passed in the timer | Any node could then go by it, and would answer, so etcd's Go client would keep the lease. A dismissal must keep it, and a refusal must remove it. It leaves out a first renewal, and new rights. |
| Renew without answering when a check fails | etcd's Go client gives up all the same. A short lease ends before the check has failed. |
| Renew when a check is slow | A user could then keep another's lease alive. |
| Seal no lease while a group that its end needs is down | Its keys cannot go then anyway, but the client still gets no answer. |

**Test.** `TestARenewedLeaseOutlastsAnOutageOfItsChecksThoughItsClientMoves`, marked.
