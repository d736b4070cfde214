# A replica that moved far from its leader was sent one snapshot after another

**Fixed in part.** A node no longer says that it lacks a replica while it is installing that replica's snapshot; one with a very slow disk is still sent several.

**How it showed.** On a crowded machine, with no fault, a merge in `TestEverySwitch` took 12 s. It needed a replica moved within Newark, for a leader in Singapore, and the new one installed six snapshots
in five seconds. No answer was wrong.

**The cause.** The old replica sends the snapshot, and the leader repeats that order until it hears of the result, a round trip later. If that takes over 200 ms a second snapshot goes, which in a busy group is newer
and so is installed. Meanwhile the node has no replica, and answered the leader's entries with `Missing`. The leader then ordered a third, and so on, for as long as the timing held.

**The fix.** That answer is dropped during an installation (`host/receive.go`). The acknowledgement follows when it ends, and if the node crashes instead, it answers `Missing` once it is back.

**What is left.** The second snapshot is still sent, and wasted. With syncs of 500 ms there were still up to seven in 20 s, for a reason that was not looked into.
`sim.TestAReplicaWithAVerySlowDiskIsSentNoMoreThanTwoSnapshots` is expected to fail.

**Cost.** None in format or protocol: any message may be lost.

**The test.** `sim.TestAReplicaThatIsInstallingASnapshotAsksForNoOther`. Before the fix, one of its moves took 32 snapshots in 20 s, and had not ended.
