# A sweep that a crash cuts short is never finished

**Open.** Fill a disk, delete every key, and kill the node while it frees the room: four retentions later the empty store still takes 43 MiB of its 64.

`Compact` does not help. By reading, it stays so until that group is written again, which a node that is still full refuses; and a merge can strand garbage likewise.

**The cause.** The GC threshold is saved before the sweep, and cannot pass the group's last write. So after the restart `upkeep/gc.go` finds nothing to raise it to, and only measures.

**A fix.** The first sweep after a boot or a merge should collect at the lower of the threshold and the resolved revision, having saved the state. A trial of four lines passed the test once,
and once freed only half (20 MiB were left): by reading, the node was no longer full, so that sweep did not compact (`mvcc/collect.go`). It must compact too.

**The test.** `operating.TestAFullNodeThatIsKilledWhileFreeingRoomStillFreesIt`. Its kill races with the sweep.
