# A replica that moved far from its leader was sent one snapshot after another

**Fixed.** A node no longer says that it lacks a replica while it is installing that replica's snapshot, and the sender waits for as long as the leader's orders can be out of date.

**How it showed.** On a crowded machine, with no fault, a merge in `TestEverySwitch` took 12 s. It needed a replica moved within Newark, for a leader in Singapore, and the new one installed six snapshots
in five seconds. No answer was wrong.

**The cause.** The old replica sends the snapshot, and the leader repeats that order until it hears of the result, a round trip later. If that takes over 200 ms a second snapshot goes, which in a busy group is newer
and so is installed. Meanwhile the node has no replica, and answered the leader's entries with `Missing`. The leader then ordered a third, and so on, for as long as the timing held.

**The fix.** That answer is dropped during an installation (`host/receive.go`). The acknowledgement follows when it ends, and if the node crashes instead, it answers `Missing` once it is back.

**The second fix.** That left the second snapshot, a third in 1 of 360 simulated moves, and up to seven with syncs of 500 ms. The sender waited a fixed 200 ms after a snapshot, but the receiver
acknowledges only after up to two syncs, and orders keep coming for a round trip more. It now waits for those, as measured (`Need.Repeats`). Each of 190 moves then took one snapshot.
The cost is that a snapshot which really must be sent again starts that much later. To have the receiver decline instead would need no estimate, but it cannot tell a repeat from a leader that prefers a snapshot to its log; that was not built.

**Cost.** None in format or protocol: any message may be lost.

**The test.** `sim.TestAReplicaThatIsInstallingASnapshotAsksForNoOther`. Before the fix, one of its moves took 32 snapshots in 20 s, and had not ended.
