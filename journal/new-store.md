# Survivors without the system group found a new store

**This is a trade, and not a fix. The old store serves again if its majority wakes.** P57, that nodes which `recover` gave up never serve again,
now holds for one store only (P79). Before, a given-up majority that woke from a long outage refused to serve. Now it answers its old clients,
and what they write never reaches the new store.

## The problem

`recover` let a minority take the store over, under the same cluster ID and at the same addresses. If the other nodes were only cut off, both sides
served as one store: [the sixth audit](sixth-audit.md) counted 93 stale reads and 93 doomed writes after a false `--they-are-off`.

A majority that wakes cannot tell an outage from having been given up. So [the earlier rule](bug-given-up-nodes-serve.md) had it wait for every member.
That did not stop nodes which had run on, and it made one dead node enough for any long outage to need an operator.
At 376ec710, one dead node of 15 and a partition of 40 s stopped the whole store, which stayed down when the network healed. etcd, with three and five members, served again in 1.0 and 2.3 s.

## The design

While the survivors have the system group's majority, `recover` works in place, and [the membership lease](membership-lease.md) stops the lost nodes.
Without it, nothing can stop them. So the survivors leave, as a restore from a backup would, and only with `--lost` and `--they-are-off`:

1. Each durably takes a new cluster ID, and restarts under it. It then exchanges nothing with the old store.
2. Once all have, each closes the IDs that they left. A disk with one of those is never taken in again. Until then, an interrupted run can be resumed.
3. Only then is the system group rebuilt, and after it the other groups that need it.

A run rebuilds the system group only under an ID that was drawn while it ran, for exactly its survivors. So no ID has two system groups, however runs overlap or stop.

The new store calls the lost nodes' addresses, and an old node that it reaches stops for good. A survivor that boots from an old copy of its disk is refused by
the note that it keeps off the data volume. The code is `recovery/newstore.go`, `membership/origin.go`, `node/newstore.go` and `node/port.go`.

## Why it goes by port

etcd's clients do not check the cluster ID. One with a list of the old addresses would pass between the two stores without knowing, so the new one must not answer at any of them.
The draft refused the old *addresses*. But names, proxies and balancers hide which hosts the clients call, so a node cannot tell whether an address is an old one.
It can tell a port. So a node takes no client while it would listen on, or advertise, a client port of the old store. It holds replicas and votes meanwhile,
and `shapeshift listen --port` opens a new port without a restart.

An operator can still defeat this, by forwarding an old address to a new port, or by giving a client both stores' addresses.

## Options, and drafts that failed

*Reproduced* means in `lab/sim`, on one seed, with the rule imitated. The rest is reasoning.

| option | outcome |
| --- | --- |
| Keep waiting for every member after an outage | The outages above, and nodes that run on behind a cut still serve. |
| First draft: every rebuild founds a new cluster. All survivors stop, save one plan, and apply their best logs whole. | **Failed.** Reproduced: two of five sites are given up, a survivor boots from an old disk on their side of the cut, and they acknowledge writes. That disk has the old ID, and no address changes. Also, healthy groups stop, and stay stopped if a source dies once the plan is saved; and whole logs revive refused writes (P30). |
| With it, a charter: every node is configured with its cluster ID for life, and `init` spends a secret | **Failed.** A new ID contradicts "for life". A script that makes the charter again founds a second cluster, and a founder's crash burns the secret. `--sites` and the note took its place. |
| Second draft: always keep the ID, ask for `--they-are-off` at every rebuild, and put given-up nodes outside the fault model | **Rejected.** It needs no new code, but one mistaken word gives stale reads and lost writes within one store, even where the survivors could have prevented them. |
| In place with the system group's majority, and otherwise a new store | **Chosen.** The first draft's two sites and old disk then get no lease (reproduced). The operator's word is needed only where no rule can stop the lost nodes. |

The first draft's wrong guess was that a new ID fences the lost nodes. It only separates the survivors from them.

## What it costs

- **Two stores may serve at once,** for as long as a cut lasts. When it heals, the new one stops the old, even if that is the larger and has clients. Its later writes are left on its disks.
- Every survivor restarts, and the store takes no clients until the operator has given nodes new ports. Every client needs the new addresses, even if the lost nodes are truly gone.
- [Its revisions may be below](bug-revisions-after-recovery.md) some that only the lost sites saw.
- `recover` on both sides of a cut leaves two stores for good.
- Four tests of given-up nodes [became weaker](test-changes.md#with-the-founding-note-and-new-stores): they now let the old store answer its own clients.

The rule adds no message or wait to a read or a write. How much longer a recovery takes was not measured.

## How it is checked

`spec/newstore.pml` has runs that overlap, stop anywhere, and meet one old disk: three runs on two nodes, and two on three.
`test/operating/newstore_test.go` has the ports, an interrupted run and an old disk on real processes.
The planted bug `recover-in-old-store` rebuilds the system group without leaving the store, and `TestASurvivorWithoutTheSystemGroupServesOnlyAsAnotherStore` catches it.
The simulation has no ports, and its new store stops no old node.

## A port that only a lost node knew of

`listen` first returned as soon as the port was open. If that node was lost within a second, a further new store did not know of the port, and accepted it. The first
answer was to have the test wait, which a second reader found weaker. `listen` now returns only once the members that answer list the address. A port that is set by a
restart, or given while the node does not serve, is published a moment after it opens, so that window remains there.
