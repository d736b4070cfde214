# A renewal is a read

**Summary.** The first renewal at a node names that node in the lease's timer, as its *keeper*. Later ones read the timer and note the time in memory. Each node also leaves outages out of
every lease's age. This replaced lanes, scouts, divided batches, divided checks and a steadied clock.

## The problem

Every renewal was a write, and under Auth a scan came before it. Models testing leases ended renewed ones in three ways:

| fault | renewed leases that ended |
| --- | --- |
| two nodes of three killed for 12 s, TTL 10 s | 12 of 30 |
| [a flood of batches at nodes with one core](bug-one-core-flood.md), TTL 2 s | 29 of 90 |
| [100,000 confined keys of other users](bug-renewal-scans.md), TTL 10 s | 258 of 300 were given up by their client |

To delay expiry is not enough, since etcd's Go client gives a lease up after one TTL with no answer. So the answer itself must be cheap.

## Options

None of those that lost was built. They lost on paper.

| option | outcome |
| --- | --- |
| A row for each lease and node, beside the timer | This was the plan. A group may split between a lease's rows, so a reaper would not see them together. Finishing, backups, the repair and the last release's reapers would all have to know of them. |
| A list of keepers in the timer | It needs a compare-and-swap with retries. It helps only a client that goes round the nodes, and each of three nodes then sees a renewal once a TTL, just as it lets go. |
| **One keeper, in the timer's value** | Chosen. There is no new row. Any plain write of the timer dismisses the keeper and starts a whole TTL, which covers all that the keeper has answered. So every existing writer stays safe, and before `finalize` the same code just leaves the name out. |
| The grant names a keeper too | No renewal would ever write. But a crash would lengthen every lease that is never renewed, such as Kubernetes' events. |
| A keeper for every lease | A crash adds up to one TTL, which for an hour's lease is an hour. Leases of over a minute are renewed rarely, so they still write. |

[`spec/keeper.pml`](../spec/keeper.pml) has the rules: 15.7 million states hold, and each of eight rules fails without it.

**Who ends a lease whose keeper has forgotten it?** A node that restarts quickly is never suspected, and a write whose answer was lost names a node that does not know it. A scan at each start misses a write that
lands after it. So every node follows all timers, and keeps those that name it. The reapers' queues then serve the keeper too. The cost is a feed of the leases' rows at every node, where there was one for each site.
That is nothing with one node in a site, and has not been measured with many. A keeper that seems well but does nothing is dismissed after ten minutes.

**Outages.** The plan had only the keeper count the time in which it served. That leaves out a long lease, and one whose client has moved or has yet to renew. So each node reads each group of leases twice a second,
and any silence beyond a second is added to those leases' lives. The marks that reapers pass on across restarts are on a clock that stands still then. A grace after each outage would be simpler, as in etcd, but repeated
restarts would keep a lease for ever. Time in which a node cannot read the rules of Auth counts as an outage too.

**Sharing.** We hoped to delete batching altogether. But where the node is no reader, each renewal would be a round of messages, and after a crash every lease of the dead keeper writes at once. So steps that arrive together
share a transaction, below the code that renews one lease. A shared read that is overtaken by the node's own read of its group must be behind a lock, and each of its steps is then tried alone.

**Auth.** The plan checked a user's right only when the keeper was named, and then in the background. A renewal would then succeed just after a forbidden key was attached, where etcd refuses it. So each renewal still has a check.
If the last check passed, it waits for a twentieth of the TTL, and half a second at most. A scan for confined keys is repeated only when one has been attached, and the group filters it by lease, so it takes one trip.

**`TimeToLive`** was to become an estimate. At another node than the keeper it could only have said that a healthy lease had no time left. It asks the keeper instead, and falls back on the timer's age.

## Measured

Three nodes, 20 to 150 ms apart, shared four cores with their clients, on a machine that other work kept busy. `leasebench -hold 100000 -ttl 30s` renews 10,000 leases a second. There was one run of each.

| | 1b7a7205 | with keepers |
| --- | --- | --- |
| a renewal: median, p99, slowest | 139, 943, 1,233 ms | under 1, 393, 589 ms |
| written to disk, by all nodes | 22.6 MB/s | 4.4 MB/s |
| processor time of all nodes | 1.23 cores | 1.65 cores |

We expected less processor time, and it rose. A profile puts over half in system calls and in waking threads: each answer now goes at once, where a batch's answers shared one write to the socket. The p99 includes each lease's first renewal.

Two nodes of three, killed for 12 s, cost 0 of 30 leases in each of six runs. Twelve leases of 5 s lasted through an upgrade from 1b7a7205 node by node, a step back, and `finalize`.

**The flood** took three more changes. `TestAFloodOfBatchesEndsNoRenewedLeaseOnNodesWithOneCore` has 90 leases of 2 s under Auth, and takes up again any that its client gives up. No node ended one that was being renewed, as far as we saw, but etcd's client gave some up when answers took over a second.

| code | leases that the client gave up, by run |
| --- | --- |
| keepers alone, with the flood in the test's own process | 10, 6, 6; in the last two, all in the flood's first 1.2 s |
| the flood in its own process, and a twentieth of the TTL for a check | 52, 14, 0, 0, 30, 2 |
| the get waits for no closing, and a keeper is dismissed after 1.5 s of silence, not 0.5 | 0, 0, 0, 0 |
| the same, later, when a busier machine let half to two thirds as many batches through | 12, 0, 0, 14, 0, 0, 0, 23 |

We first blamed the test's process, which also carries the network between the nodes. That was not the whole cause. In a traced run, 178 of 191 gets that missed the fast path did so because the overloaded group had not closed the present.
A renewal needs only the timer's latest version, and no snapshot. But the get still misses the fast path at times, probably when a starved node has lost its read lease, and then takes up to 1.4 s.
[Later changes](bug-one-core-flood.md#renewals) cured that. To answer without the read would let a renewal succeed after a revocation.

## What is left

- A renewal at a node that is cut off from a working majority cannot count, in any store.
- An outage that is longer than the TTL ends no lease here, but etcd's Go client has given it up by then, and stops renewing it.
- A renewal that must write still waits for a write: the first at a node, any of a lease of over a minute, and all before `finalize`, which now also read first. Outages are found by reads, so one that stops only writes counts against such a lease.
- A restricted user's first renewal at a node waits for its whole check, unless it has [a pass](bug-first-check-in-an-outage.md).
- A node that suspects a keeper dismisses it for all its leases, which costs two writes for each.
