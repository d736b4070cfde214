# A log that had lost its end was taken for whole

**Fixed.** A node whose log lacks any batch that it had synced does not use it or change it: it stops, or rejoins if it has peers.

## How it showed

A store of one node was killed, and its log was cut short, emptied, deleted, or had its last block zeroed. It started, logged
nothing, and served without the acknowledged writes: up to all since the last checkpoint. The files are named `*.log`, so log
cleaners match them. In a cluster the peers' count of the node's syncs caught it.

## The cause

A bad frame was damage only if a later frame followed it. Nothing outside the log said how long it had been, so any loss of its
end looked like a write torn by a crash. With no segment at all, a new log was made.

## The fix

`current/end-of-log` holds the numbers of the first and last batches that the log must have (`durable.Witness`). It is written after
each batch's sync, and before the batch counts as durable. So it is never ahead of the disk, and a crash cannot make a sound log
look damaged. The first number notices a missing older segment, and is raised before any is retired.

- **A node with no peers syncs it with every batch.** No acknowledged write is outside it, even after a loss of power.
- **A node with peers writes it with every batch, and syncs it only at checkpoints.** That is exact after any end of the process.
  After a loss of power it may be behind, and what lies beyond it is left to the peers' count of syncs, as before.

It lies beside `log/`, so it also notices that directory emptied, or replaced by an older copy. It has two slots, of which only
one is ever being written. If neither is sound, that is damage too.

The log and its witness can go back together, as when `*log` is restored. So [the store's witness](bug-manifest-rollback.md) also
notes how far the log had been synced, at each flush: `TestALogThatIsOlderThanTheStoreLosesNothingSilently`. A node with no peers also logs a blank batch
at each start, before the store opens and notes it, so a log from before that start is refused: `TestALogFromBeforeTheLastStartLosesNothingSilently`.
That includes the first start, so an empty log is refused even with no witness: `TestALogThatIsEmptiedInTheFirstRunLosesNothingSilently`.

## The tests

`TestALogThatHasLostItsEndLosesNothingSilently` and `TestATruncatedLogLosesNothingSilently` damage the log of a real process.
In package `wal`, `TestEveryLossOfAnAcknowledgedBatchIsNoticed` cuts and zeroes each segment at every byte, and
`TestNoLossOfPowerIsTakenForDamage` cuts the power before every call to the file system. Every restart in the simulation makes the
same check. `TestEveryDamagedByteIsNoticed` used to require that a damaged last batch be dropped. It now requires that only where the
batch had not been witnessed.

## What it cost

- **Speed.** A store of one node syncs twice for each batch. With 4 KB batches on a busy machine, the median went from 0.55 and 0.60 ms
  to 1.01 and 0.78 ms in two runs. A node with peers makes one more small write, which was lost in the noise: 0.61 and 0.53 ms.
  The blank batch adds two syncs to a start.
- **Availability.** A copy of a store of one node that was made file by file, while it ran, may be refused until its witnesses are deleted.
- **Format.** One new file. A directory without it opens, and the release before ignores it.

## What it does not cover

If the log's witness is missing too, or is as old as the log, then only what was logged before the store's last flush is known to be owed.
A missing witness cannot be told from a directory of the release before. With neither witness, only a log
with no segment, or an emptied one after the first checkpoint, is refused. And a store of one node cannot know that its
whole directory is an older copy.

If the log and its witness are put back to earlier in the same run, with no flush since, the directory is byte for byte such a copy, and no test can ask for better.

## What was rejected

At first a node with peers stopped too. But `cp -a` goes by inode number, so a copy of a running node often has a witness from later than
its log, and an old disk then needed an operator. Files that merely have less than their witness says (`durable.ErrBehind`) now make such a
node ask for a new ID, as it did before. The test is `TestACopyOfARunningNodeRejoins`.
Such files are not marked as retired, so at first the node still answered a recovery's calls for its old ID. After a power cut the others waited for that disk,
and the `recover --lost` that every message advised was refused. A node that asks for a new ID is now silent for its old one: `TestANodeThatAsksForANewIDDoesNotAnswerForItsOldOne`.

Writing one batch when the log is made, and refusing a log with none, stops only a log cut to nothing. Syncing the witness once a
second leaves that second's writes unprotected. Syncing it together with the batch, to save the wait, lets it get ahead of the log,
and a loss of power would then be refused as damage.
