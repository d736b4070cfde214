# A sweep that a crash cut short was never finished

**Superseded in part:** backfill was deleted when [every voter came to have all retained history](whole-voters.md).

**Fixed.** The first sweep after a boot, a split or a merge now collects at the threshold that the replica already has.

**How it showed.** Fill a disk, delete every key, and kill the node while it frees the room: four retentions later the empty store still took 43 MiB of its 64, and `Compact` did not help.

**The cause.** The GC threshold is saved before the sweep, and cannot pass the group's last write. So after the restart `upkeep/gc.go` found nothing to raise it to, and only measured.

**The fix.** That sweep, which reads every row anyway, collects at the lower of the threshold and the resolved revision. If it finds much to drop it also compacts, whether or not the disk is still full.
So does an idle group's first collection after a boot, since the kill may have come before the threshold was on disk. That had left 20 MiB.
A replica with [kept history](bug-kept-history.md) below a gap is swept so only once that has expired.
It ends any [backfill](bug-history-on-one-replica.md) of the replica, whose rows it may drop, and that starts again.

**Tried.** Without the compaction only half of the room came back, since the node was no longer full.

**The test.** `operating.TestAFullNodeThatIsKilledWhileFreeingRoomStillFreesIt`, and `...KilledBeforeFreeingRoom...`.

**Cost.** One more save of each replica's state at those times. No format changes.
