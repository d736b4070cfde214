# A recovery gave up a node that had just been let in

**Fixed.** A node now answers for its new ID from the moment that it is told of it, and asks for another if that one is given up before it has been used.

**How it showed.** In `power-cut-empty`, on a crowded machine, the empty node asked for `recover --lost NAME`, and was then let in without it. It took 7 s to start. The recovery found its new ID silent and fenced that,
so the node exited, and needed its directory moved aside. No data was lost. By hand, with syncs of 300 ms on the joining node, it happened at the first try.

**The cause.** A node answered a recovery only for the ID on its disk, which is written last. And it used the ID that it was granted even if the membership that came with it had that ID fenced.

**The fix.** While it makes its files it answers that it is starting, so the recovery is refused, and it stops advising one. An applicant whose new ID comes fenced applies again. Nothing has used that ID.

**The tests.** `node.TestANodeThatIsMakingItsFilesIsNotTakenForLost` and `registry.TestAnApplicantWhoseNewIDIsAlreadyFencedAsksForAnother`. Both failed before.

**Cost.** None in format or speed. A node that hangs while it makes its files must be stopped before it can be given up, like any other that is starting.

**Two later cases.** A grant could be sent between the recovery's last call and its fence. The node's disk then said only that it was fenced, and such a node must not apply.
The process now remembers that it began empty and has been sent no packet, and applies again as an empty node would. That costs one atomic load for each delivery of packets.
`node.TestANodeWhoseNewIDIsFencedJustAfterItIsGrantedAsksForAnother` plays those steps on one node, with no real recovery.

An applicant with an old or damaged disk was refused when it applied again. The first grant has shown that no group needs that disk, so it now applies as if it had none, and keeps it in `previous/`.
The test is `registry.TestAnApplicantWithAnOldDiskWhoseNewIDIsAlreadyFencedAsksForAnother`.

**A restart before the first packet** lost the process's memory, and the node still exited. But its disk shows the same: a node syncs its log before it takes any part, and this log has never been synced (`node/unused.go`).
An early copy of a disk that went on to serve looks like that too. It could ask the other nodes that were given up for an ID, and help them to serve again. So the node applies only through a member that knows its ID to be given up.
Its unused files are deleted, so a disk that it had set aside stays in `previous/`. No format changes.

The tests are `node.TestANodeThatRestartsBeforeItUsesAFencedIDAsksForAnother`, and `operating.TestANodeThatWasGivenUpBeforeItUsedItsIDJoinsAgain` with a real recovery. Both failed before.
`TestANodeThatWasGivenUpJoinsNobodyWhoHasNotHeardSo` fails without the rule about members.

**Who still exits:** a node that has both been sent a packet and synced its log under its ID. It was a member that the recovery could not reach, and may hold writes that the cluster has lost.
