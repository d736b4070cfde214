# Only version 14 upgrades live

**The problem.** Each release could run beside every earlier one from version 10. That kept about 18 checks of the version, and allowances in some 30 files.
Two known wrong answers were those of a node of v0.2.0, which no new node could prevent. And the redesigns of leases and restores would each have had to run beside four older protocols.

**The decision.** `version.Oldest` is 14. An older store is upgraded with all its nodes stopped. Every decoder stays, and so does every store in `test/upgrade`.

**What an old store has recorded.** Its system group may have an active version of 10 to 13, or none, and perhaps a higher target.

| option | |
| --- | --- |
| Keep the recorded version, and finalize to 14 unasked once every member is back | Until then the code would need all its old guards. A member that had lost its disk could not rejoin, since its floor would be above the active version, and the finalization would wait for that very member. Not built. |
| **Count any recorded version as at least 14** | A node raises its floor to 14 before it sends or stores anything, and a peer raises its own before it takes a packet. So nothing new reaches a build that does not know it, which is all that finalizing ensures. |

A finalization that was half done had a target of 14 at most, so it is simply over. Fields that only later versions wrote were already optional, since a cluster that finalized had the same mixture.
The one lasting token of each user, from before version 13, is now refused, and its client logs in again.

**Beside old nodes.** A node whose directory is below 14 first shakes hands with every member. It waits, with its directory unchanged, while any has a floor below 14.
It used to ask whether the other's build was too old. That would have let it start beside a build of 14 that had never been finalized, and its first packet would have taken away that node's way back.
A node that reaches no old one marks its directory. If old nodes were only cut off, they are refused when they return.

**What stayed.** `sureOfGroup` believes a table that has consulted nobody, and a query with no lineage needs no announcement. Both were written for older releases. Running nodes never take those branches,
but many unit tests' nodes do, and to remove them failed three tests that would have had to be changed.

**How we know.** All six recorded stores open whole, are finalized, and are checked again. `TestANodeWaitsBesideAnOlderClusterAndChangesNothing` has stand-ins for three kinds of old node.
`TestAnOlderReleaseIsUpgradedAllAtOnce` takes real binaries. It passed from v0.2.0, and from 1b7a7205 running on v0.2.0's directories without `finalize`.
The rolling upgrade from 1b7a7205 passed twice, with 4,057 and 3,420 writes read back.
