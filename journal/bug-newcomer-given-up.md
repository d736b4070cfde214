# A recovery gave up a node that had just been let in

**Fixed in part.** A node now answers for its new ID from the moment that it is told of it, and asks for another if that one has been given up already; in two rare cases it still exits.

**How it showed.** In `power-cut-empty`, on a crowded machine, the empty node asked for `recover --lost NAME`, and was then let in without it. It took 7 s to start. The recovery found its new ID silent and fenced that,
so the node exited, and needed its directory moved aside. No data was lost. By hand, with syncs of 300 ms on the joining node, it happened at the first try.

**The cause.** A node answered a recovery only for the ID on its disk, which is written last. And it used the ID that it was granted even if the membership that came with it had that ID fenced.

**The fix.** While it makes its files it answers that it is starting, so the recovery is refused, and it stops advising one. An applicant whose new ID comes fenced applies again. Nothing has used that ID.

**The tests.** `node.TestANodeThatIsMakingItsFilesIsNotTakenForLost` and `registry.TestAnApplicantWhoseNewIDIsAlreadyFencedAsksForAnother`. Both failed before.

**Cost.** None in format or speed. A node that hangs while it makes its files must be stopped before it can be given up, like any other that is starting.

**What is left.** If the grant is held up for over two seconds, and then sent between the recovery's last call and its fence, the node still exits.
Its disk then says only that it was fenced, and a node that was must not apply. To let this one would take a record that it has never taken part.
`node.TestANodeWhoseNewIDIsFencedJustAfterItIsGrantedAsksForAnother` plays those steps on one node, with no real recovery, and is expected to fail.

Only an applicant with an empty disk gets another ID. One that still has an old or damaged disk is refused when it applies again, like any removed node, and exits with that disk untouched.
`registry.TestAnApplicantWithAnOldDiskWhoseNewIDIsAlreadyFencedAsksForAnother` is expected to fail. It could apply again as if it had no disk, but it would then set aside,
just after a recovery, a disk that may have writes which the cluster has lost. In both cases the remedy is to move the directory aside, and start the node again.
