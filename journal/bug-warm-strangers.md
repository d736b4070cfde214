# A warm restart waited if a needed voter of the system group had not met it

**Fixed** from cluster version 13. It cost availability only. A model testing warm restarts showed both cases on real processes.

**How it showed.** A voter's process is down. Meanwhile another voter of the system group is replaced and stopped, or reboots. Then so many die that those two are needed for a majority.
The process restarted warm, and the store stayed down until a dead voter returned, or `recover --lost` gave it up.

**The cause.** A boot is [vouched for](vouching.md) by voters that would have heard of a copy of its disk. A new voter would not have, and one that has rebooted may have forgotten.
Neither could learn a lineage except from the node itself.

**The fix** (`liveness/hearsay.go`). A node now learns an absent one's lineage by *hearsay*, if a majority of the voters still knows it.
Just after a change of voters, the new ones ask the old in the same way. The returning node then need not ask those.

That alone can lose a write. A voter answers a copy of the absent disk, reboots, and learns the first lineage from voters that the copy has yet to reach. It then counts for both disks.
So every boot first *announces* its lineage: enough voters must have heard it, and be running at one instant. Only later answers count towards its first lease, or its full check in the system group. This needs no clock rate.

| option | verdict |
| --- | --- |
| A rebooted voter believes the lineages on its disk. | `spec/warm.pml` fails without `cold_boot_forgets`. |
| Answers expire, and a rebooted voter waits that long. | Not built. It rests on clocks, and a boot on slow disks might never finish. |
| A voter tells the copy to whom it has passed the lineage on. | It forgets that when it reboots. |
| The absent node counts towards the majority. | A boot would need both other voters of three running at once, where one after the other will now do. |
| In a change of voters, announce to the old and the new separately. | Built first. It passed every script, and the model refuted it. |

**A second cause** showed in the new seeds. After several replacements, most of the peers that the old disk named were gone, so the boot never passed its node's check. The system group's present voters may now end that.

**Cost.** A boot's first lease can take a round trip and 0.1 s longer. No request waits for anything new. A report on the lease has some 12 bytes more for each absent voter.
A check among five or more voters cannot use the answer of one that died before any other could be reached, or before the boot heard of a change of voters.

**Limits.** Hearsay takes a round trip or two, in which a majority must stay up. A voter that has rebooted or is new must also stay up until the absent process returns, unless a majority knows its own lineage.

**Tests.** `sim.TestAWarmRestartServesBesideADeadVoterThoughTheOtherIsNew` and `TestAWarmRestartServesBesideDeadVotersThoughAnotherHasRebooted` failed before. `TestAWarmRestartServesWhateverBefellTheOtherVoters` plays up to twelve such events, and passed 100 seeds.
`TestAVoterThatRebootsWhileACopyIsCheckedLosesNoWrite` catches the planted bugs `lease-unannounced` and `check-unannounced`. `spec/hearsay.pml` has seven rules, and fails without any one.
