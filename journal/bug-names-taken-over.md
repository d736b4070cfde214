# A node's name was taken over too easily

**Fixed.** A takeover is refused from another site or by a twin, held from another mount, and dropped if its applicant has died.

Taking over a name removes the old ID for good, so a sound disk becomes useless. It stays automatic for an empty disk in the usual place.

| how it showed | the cause | the fix | test |
| --- | --- | --- | --- |
| Three nodes in turn booted without their volumes, and were filled. Once the volumes were mounted nothing served, and `recover` lost the writes made meanwhile. | An unmounted disk looked like a wiped one. | A member's record has the mount point of its data directory. A takeover from another waits, until `shapeshift replace NAME`. | `TestWrongMountsInTurnLoseNoWrite`, `TestAnEmptyDiskOnAnotherMountWaitsForAnOperator`, with real mounts |
| A misnamed node in site b removed site c's only node while that restarted. | No sites were compared. | It is refused. | `TestANodeOfAnotherSiteTakesOverNoName` |
| A copy of a disk that reached a peer first had the real node retired as old. | Peers cannot tell two boots of one ID from an old disk. And an applicant that had the holder's ID was never checked against the holder. | A node that boots first calls the address that the cluster has for it, and stops if another process has its name there. The holder is called whatever ID the applicant had. | `TestATwinDoesNotDisplaceTheNodeThatItWasCopiedFrom`, `TestAnOldCopyOfARunningNodeTakesOverNoName` |
| The request of an empty boot that had been stopped replaced the node as it started with its real disk. | A holder that was starting was taken for gone. | The applicant is called back just before the commit. | `TestADeadApplicantTakesOverNoName` |

`remove` could not be the command that ends the wait: `--survive site` refuses it for a site's only node, and `--force` skips the check
that every group can spare the node. systemd binds a service's directory onto itself, so such a mount is traced back to its volume.
The mount point is read from the node's handle on the directory. By path, a volume mounted just after the start vouched for the empty
directory under it: `TestTheMountPointIsThatOfTheFilesInUse`.

**What it cost.** One command when a replacement's disk is on another mount point. A boot makes one more call, which takes up to 2 s if the
node's address has changed and the old one is silent. A member's record, and the call to join, have new fields; members of an older
release have no mount recorded until they restart.

**What cannot be told.**

- The wrong volume on the right mount point, or a container whose host has not mounted the volume, looks like a replaced disk. If all
  the disks in use are then hidden at once, the cluster waits: `TestHidingEveryDiskAtOnceEndsInAWait`.
- A twin that starts while the real node is down, paused or cut off is a node that has moved, and the real one is then the old disk.
  No write is lost: `TestANodeStartedTwiceLosesNothing`.
- An applicant that dies between the call back and the commit still takes the name. Every group can spare the old ID by then.
