# A disk from before its node joined a group gave wrong answers

**Fixed,** but for [one chain of faults](#what-is-left). [An earlier entry](bug-forgotten-ceiling.md) had suspected it, and a model that listed the known bugs asked for a script. It has been shown only in the simulation.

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

## What is left

By reading only: the assurance that a [warm restart](warm-restarts.md) takes over from the last boot does not name peers. So the guess from the clock is still all that a node has if it boots from such a disk,
gets the group by a snapshot, and restarts warm, all while one leader is still waiting for its bound. Likewise a copy of such a disk on another machine grants without doubt.
