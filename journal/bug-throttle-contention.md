# Contention on some keys made a node refuse others

**Superseded:** the throttle was deleted in favour of [one admission scheme](one-admission.md).

**Fixed.** Neither a long queue for locks nor one group's full log or request queue throttles a node that has time for others.

**How it showed.** While 100 writers overloaded eight keys, requests for other keys, reads among them, were refused at once with "too many requests", on nodes that were two thirds idle.

**Cause.** A leader refused a prepare behind a long lock queue with a bare `Busy`. That reached the gRPC server as plain overload, which starts the node's throttle.

**Fix.** The reply names the failure `Contended`, which the throttle ignores.

**Test.** `TestALongQueueForLocksIsNoSignOfOverload` in `lab/sim`: 66 of 1,267 writes ended as overload, and now none does.

**Cost.** One new value of `kv.Failure` on the wire. An older node takes it for no reason at all, as before.

**One group's backlog.** `replica_queue` and `log_backlog` are one group's trouble too. They are also how a hot range's overload is first seen, and the throttle is what keeps that from
collapsing the node, so they cannot simply be ignored. While the refusing node's loop is under two thirds busy they are now named `Backlogged`, a second new value, which the throttle ignores.
`TestOneGroupsBacklogIsNoSignOfANodesOverload` failed before, and `TestABacklogOnABusyNodeIsASignOfOverload` has the other side. This was not run on real processes.
A node that really is overloaded still has its clients' nodes throttle all their requests ([overload.md](overload.md)).
