# The journal's old words

Most entries were written before the code took the field's standard terms. Below their summaries they keep the words of
their time, as do the names of files and tests that they cite. [The glossary](../docs/glossary.md) has the terms that
are the store's own.

| old word | present term |
| --- | --- |
| abroad, ocean | remote, WAN |
| ailing | degraded: alive, but with a slow disk, flapping, or out of the majority's reach |
| call | request |
| canvass | status query, of a transaction's prepare records |
| claim (in a queue; of room) | seat; amount |
| claim (of a lease), claimant | writer list, writer; the model is still `spec/claim.pml` |
| copy | replica (except a copy of a disk) |
| desk | handler: what answers a replica's requests |
| door, intake, line, strain | admission control, and its queue |
| echo | direct ack, from a follower to the writer's replica |
| errand, supplier | delegated snapshot, and the follower that sends it |
| floor, settled | closed revision, resolved revision |
| gift | a move of a replica to another node of its site |
| heir, invitation | transfer target, leader transfer; in a split, the heir is the new group's first leader |
| hold (for a backup) | GC pin |
| horizon | GC threshold |
| ledger (of a group's transactions) | transaction table; in a controller, it is still the record of each plan's credit |
| legacy | inherited statistics |
| life | incarnation |
| mark | sync counter |
| outvoted, quarantined (of a replica) | diverged |
| patience | timeout |
| probation, recall | rollback check, rollback notice |
| pulse, vitals | heartbeater, load report |
| pursuit | early resolution of a lock, by the leader that holds it |
| rest (of a node) | quarantine |
| roster | membership |
| shelf | a node's replica set; in the load of `shapeshift chaos`, a range of test keys |
| shun | back off |
| signpost | read redirect |
| sketch | the model of a cluster in the controller's tests |
| standby | learner |
| stir, hasten | schedule, send early |
| story | a scripted test of faults |
| sweep, sweeper | garbage collection, garbage collector |
| turn (of the event loop) | being the host's owner |
| turn (of a lease, of the membership) | attach lock, update lock |
| turn | iteration of the event loop |
| verdict | a group's result for a transaction's comparisons; elsewhere, a decision |
| vote (of a transaction) | prepare record |
| wait (as a measurement) | latency |
| wish | pending change |

Four mechanisms of reads across groups have no standard name. [contention.md](contention.md) and [bounds.md](bounds.md)
describe them.

| word | meaning |
| --- | --- |
| survey | The rounds in which such a read validates what it saw, without locks. |
| firsthand | Answered by the leader. |
| truce | A leader briefly holds back writes to some keys, so that a read can finish. |
| convoy | The held writes that are let through together. |

The entries also speak of the benchmark and the tests in a few set phrases. *Harbourline* is the main workload, whose
phases are the *day*, a port's *closure*, the *night* and the *morning*. Its *reference* is the mean latency that
distance alone allows. A *seed* is one run of the deterministic simulation, and a *timed* seed is held to the 2 s bound.
A *lab* is a cluster of real processes on one machine.
