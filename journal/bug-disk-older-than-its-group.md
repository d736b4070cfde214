# A disk from before its node joined a group gave wrong answers

**Fixed,** and so are [two longer chains of faults](#with-a-warm-restart). [An earlier entry](bug-forgotten-ceiling.md) had suspected it, and a model that listed the known bugs asked for a script. It has been shown only in the simulation.

**How it showed.** Of eleven nodes, three share a group and have no other peer in common. One returns with a copy of its disk from before it joined that group, and nobody notices.

- It had helped to evict a reader that was cut off. It renewed that reader's lease, and the reader, whose clock was behind, answered a stale read.
- It had granted the ceiling for a read, while the clocks were ahead. The next leader took its word, and stamped a write up to 0.2 s below that read.

**The cause.** A node recovers its refusals and ceilings from "every peer". But its peers are those that its disk names. It heard from two neighbours, and was sure of everything.
A cluster in which every node is every other's peer is not affected.

## Options

| option | verdict |
| --- | --- |
| Ask every member. | One dead node would keep every restarted node of a large cluster in doubt. |
| Refuse each peer's sessions on first meeting it. | Each new acquaintance would cost an entry in all that peer's groups. |
| Be sure only about boots that the node has heard from. | After a power cut, a group would need every voter for longer. |
| **Whoever relies on the word checks it against the group.** | Chosen. The reader and the leader know the group, and the old disk does not. |

**Leases** (`lease/held.go`). A holder counts a grant from a boot that it has met during the session only if, at some moment since, none of the group's replicas refused that session.
If a replica stays silent for 0.7 s, and the lease needs that grant, the holder starts a new session. Nothing new is sent.
Our first rule only had every replica answer again. `spec/refusals.pml` broke it with two old disks of five: the second forgets just before it answers. So the answers must come from boots that ran together.

**Ceilings** (`lease/ceiling.go`). A revocation names the peers that ended its sender's doubt, and a leader counts it only if they include the voters. It also counts, as before, if the sender has heard from the holder's boot.
A node now notes those boots for as long as it runs, so groups that it joins later fail over as fast as they did. `spec/forgotten.pml` has the rule as `peers_are_voters`.

**Tests.** `sim.TestADiskOlderThanItsGroupRenewsNoLeaseThatItEnded` and `TestADiskOlderThanItsGroupLetsNoWriteInBelowARead` failed before. They catch the planted bugs `grant-of-any-boot` and `sure-of-any-group`.
`lease.TestAHolderCountsALaterBootOnlyOnceEveryReplicaHasVouched` has the two old disks, and the new session.

**Cost.** A revocation is longer by its sender's peers and up to four boots. An older release ignores the new field, and its own word is believed as before.
A lease takes another pass over the replicas to compute. It can lapse for a heartbeat and a round trip when a replica is added, or one refuses it, and reads then ask a majority.

## With a warm restart

A [warm restart](warm-restarts.md) takes over the last boot's assurance about its ceilings, which names no peers. Two chains were suspected from reading, and both have now been scripted.

- **A copy of such a disk runs on another machine.** It is soon free of doubt, so the leader used its grants, though it never counted in the group. The first machine resumed, and a write landed 19 s below a closed revision.
- **A node boots from such a disk,** gets the group by a snapshot, and restarts warm while a leader is waiting for its bound. That leader stamped on a guess. The steps took longer than the guess was short, so no write landed too low in the script.

Two rules end them, and `spec/assured.pml` checks those.

1. A leader uses a boot's grants only once that boot's replica counts, and has answered it in this term. That used to hold only of boots in doubt. After a voter restarts, its leader sends an empty append to get that answer.
2. A replica first records that it counts once its node is sure of the last closer. By the first rule, no later one can use a forgotten grant.

Naming peers in the assurance was dropped on paper. It leaves the first chain open, and a group would wait for a dead leader that had joined while the node was down.

`sim.TestACopyOlderThanItsGroupLetsNoWriteInBelowARead` and `TestAWarmRestartEndsNoDoubtAboutAForgottenCeiling` failed before. The planted bugs are `ceiling-from-a-copy` and `record-while-unsure`.

A restart costs one more exchange in each group in which the node votes, and no longer an entry beside a dead voter. A leader looks through a few nonces for each acknowledgement. A leader of the last release does not keep the first rule.
