# A warm restart waits if a needed voter of the system group has not met it

**Open.** It costs availability only. A model testing warm restarts showed both cases on real processes.

A voter's process is down. Meanwhile another voter of the system group is replaced and stopped, or reboots. Then so many die that those two are needed for a majority.
The process restarts warm, and the store stays down until a dead voter returns, or `recover --lost` gives it up. Starting the replaced node also ends it.

**The cause.** A boot is [vouched for](vouching.md) by voters that would have heard of a copy of its disk. A new voter would not have, and one that has rebooted may have forgotten.
Take a second run, in which a copy was checked by the old voters, and committed a write with the one that then died. The two survivors have the same disks in both runs.

| option | why it was not built |
| --- | --- |
| A rebooted voter believes the lineages on its disk. | `spec/warm.pml` fails without `cold_boot_forgets`. |
| It asks the others for them while they are up. | A copy can get its report before the reboot, and the others' after that question. Reports would have to expire, or name the boots that their senders know. |
| A new voter asks the old ones as it takes over. | This looks sound, and is the thing to try. It has the same race if the newcomer reboots as a learner, and needs a second record for each node, and a model whose polls take several steps. |

`sim.TestAWarmRestartServesBesideADeadVoterThoughTheOtherIsNew` and `TestAWarmRestartServesBesideDeadVotersThoughAnotherHasRebooted` are marked.
