# No check found damage to an old version

**Fixed** from cluster version 13. A model that listed the known bugs found it among the exceptions to a promise.

**How it showed.** A replica's value was damaged, and the key was then overwritten. Every check agreed, while that replica gave the damaged value to reads of the past until the version expired.

**The cause.** Checks hashed only each key's newest version. Each replica collects old ones in its own time, and stores a deletion as one span or as many tombstones.

**The fix.** The leader's `Check` names a revision, which is at first its own GC threshold. Each replica hashes every version that a read from there on can see, with the revision at which it was replaced or deleted (`mvcc.View.Versions`).
A replica with less history says how much it has, and the leader starts again from there. After three such restarts it compares only the newest versions, so a stream of compactions cannot put a check off.
The files of evidence have the old versions too.

| option | why not |
| --- | --- |
| Hash the rows, or a snapshot's chunks. | They differ between sound replicas. |
| Leave out a replica that has less history. | Most checks would be incomplete. |
| Start one retention ago. | Nodes' retentions may differ, and backups keep more. |

**Cost.** Checks run at the same rate in bytes, so a pass takes longer by the share of old versions on the disk. So does `shapeshift check`. A restart costs one entry and a round trip.
No request does more work. History that some replica lacks is not compared.

**Tests.** `sim.TestACheckFindsDamageToAnOldVersion` failed before. `TestACheckComparesTheHistoryThatEveryReplicaHas` plays a restart.
`checksum.TestOldVersionsAreHashedAsReadsSeeThem` and `mvcc.TestAgainstModel` guard against false alarms, as does every seed of the simulation.
