# A revocation that rests on no agreement of clocks, and does not wait for a failover

## The problems

A model reading the code saw that a revocation took a write to be over once its own cluster time was 0.1 s past the write's last revision.
So it assumed that all cluster times are within 0.1 s, which no promise does.

That was reproduced with real guards on virtual time. A write timed out, the revoking node's cluster time leapt, and a second node had yet to hear of the leap.
The revocation returned after 55 ms. The second node could read without the write, and then with it, for another 2.6 s.
It was not reproduced with real processes, which share one clock here.

The other problem was known: [the wait for a silent node began only after the system group's failover](bug-slow-revocation.md).

## Options

| option | what became of it |
| --- | --- |
| Leaders check the rules' version before they log, in place of last revisions. | **Unsafe.** A leader may log a write just in time, be cut off, and commit it later. A read at a lower revision misses it meanwhile. In `spec/warrant.pml`, leave out `extend_within_limit`. Something must bound the revisions of a silent leader. Not built. |
| The revocation logs an entry in every group. | Exact, but one group that is down would stop every revocation, and it costs an entry for each of thousands. Not built. |
| A lease of 1 s, which a poll allows since it needs no leader. | A revocation would be quick. But voters that are slow for 0.7 s would stop every key, where it now takes 2.5 s. Not built. |
| **Keep last revisions, use them only as an order, and let the voters tell when a node last polled.** | Chosen. |

## The design

**The fence.** Each member that confirms tells the highest revision that a forbidden write of its can have. For a silent one that is a term after its last poll.
The revocation returns only when every node that can serve has reached the highest of those. A read then closes that revision, and waits for whatever is logged below it.
So it does not matter when the write is logged, committed or resolved, nor by which leader. Clocks that disagree only make the wait longer.
It still needs what every lease does, monotonic clocks within 5%. It also needs a voter's cluster time not to go back across a restart.

**The poll.** The membership lease's query now asks for the last change of the rules in each voter's log. A node reads the records only if that is not its own.
So renewals go on while the system group has no leader. The term stays 2.8 s.

**The voters' records.** Each voter remembers when it last answered each node. A majority that has applied the revocation includes one that gave any lease on the old rules.
So the wait runs from the node's last poll, and overlaps the failover. A voter that has restarted, or has heard of other voters, says that it may have answered anybody until then.
That replaced each node's memory of when members were removed.

A query also carries what its node would say to a revocation. So a node whose link to the revoker is cut confirms through the voters.

## Measured

`user delete` over five regions, with one node in each. Each column is ten tries through different nodes, in one run on a busy machine.

| | 1b7a7205 | now |
| --- | --- | --- |
| a node has just been paused, and led the system group | 3.46 to 3.76 s (8 tries) | 2.82 to 2.90 s (7) |
| it did not lead | 3.09 to 3.11 s (2) | 2.81 to 3.08 s (3) |
| another revocation, with that node still paused | 3.05 to 3.16 s | 0.83 to 1.19 s |
| no fault | 0.85 to 1.04 s | 0.94 to 1.04 s |

On three nodes 10 ms apart, under the user's writes, a revocation beside a cut link took 1.6 s after `finalize`, and 3.0 s through a node of 1b7a7205.
The faults of `TestNoWriteOutlastsItsRevocationThroughFaults` were also played once with one node upgraded, with two, and after `finalize`. No write was late.
Before `finalize`, a revocation through an upgraded node took 3.2 to 4.1 s there, and 3.0 to 4.1 s through an old one.

## Wrong guesses

- At first the revocation waited only for the members that it had listed after its commit. A node that joins meanwhile has the new rules, but may be below the fence. It now lists them again once it has reached the fence.
- A voter's report counted whatever it had applied. But one that restarts applies its log again, and could renew the old rules after it had told a revocation that it had the new. It now answers only once it has caught up.
- A voter at first recorded the cluster time of each query. A node that could send and not hear then looked as if it kept taking leases. A query now names the time from which its lease would count.

## Cost

With Auth on, each node sends every voter of the system group a query every 0.2 s, where it made a quorum read of the nearest majority. A get or a put runs the same code as before.
Nothing was measured on many nodes.

Until `finalize`, nodes also read the records at each renewal, and a revocation waits a whole term and assumes the 0.1 s, since version 14 does not poll for its lease.
It then waits that term for removed members too.

## A node that can send but not hear

At first such a node delayed a revocation for 3.8 s. [That has been fixed](bug-deaf-revocation.md).

**Tests.** `sim.TestRevocations` has cluster times that run slow and leap by minutes, with cuts, pauses, restarts and writes that are repeated and held up.
`faults.TestNoWriteOutlastsItsRevocationThroughFaults` has real nodes. The rest are in `auth/settle_test.go` and `liveness/rules_test.go`, and `plant/revocations.go` has the planted bugs.
