# A replay over a damaged row lost acknowledged writes

**Found by** a model testing the storage of values in the log's files, on a store of one node.

**How it showed.** One byte of a value rotted on disk while the cache had a sound copy. A transaction compared that value and
set a balance to 90, and another took it on to 80. After a kill, the group was down. `recover` exited with 0, nothing was in doubt, and the balance was 100.

**Cause.** A replay makes an entry's comparisons again, now from the disk. The replica diverged, as it should, but only skipped the entry. It went on
to apply the later ones, which took other branches. That is harmless if a snapshot replaces it. A recovery made it a group as it was.

A second bug had the same root. A write that compared a row with no sound copy stopped its group until `recover`, even with no crash, unless a read had met the damage first.

## The fix

A diverged replica *taints* the keys that the entry may have written or locked, and keeps the entry. Any later entry that uses a tainted key
is treated in the same way. A recovery puts those keys in doubt, with the entries for export. Such a prepare gets the outcome "in doubt", so no other group aborts its part.

Since the replica is then right about every other key, a recovery prefers it to a sound one that lacks committed entries. One that was outvoted is still the last resort.

For the second bug, the leader tries a write's comparisons before it logs them: in its cache, or else on a worker. If they meet damage it asks the other replicas,
and refuses the write with `DataLoss` unless one can make them.

| option | verdict |
| --- | --- |
| Log the verdicts with the entry | The leader does not know them until the entries before it are applied, so writes to one group could not be pipelined. |
| Have each replica log its verdicts before it answers | A second sync for every transaction that compares. |
| Compare a value by the CRC in its row's head | It is not exact, and says nothing of `<` and `>`. |
| Stop applying at the entry | A later split or merge decides which groups the node belongs to. And a recovery must still get past it. |
| Put the whole group in doubt | Safe, but the operator cannot tell which of its keys to mend. |
| Try every comparison, in every group | Heads lie in Pebble, whose own checksums stop the node, so only bad memory damages one, and that is in one replica. The trial is for values, and for groups of one replica. |

None of those was built.

## Tests

`TestAReplayThatMeetsDamagePutsInDoubtAllThatDependsOnIt` is the story above. `TestAReplayOverADamagedRowIsRightAboutEveryKeyThatItDoesNotTaint` replays 1,000 random logs, with
locks, shares, splits and merges, against a sound copy. `TestAWriteThatComparesARowWithNoSoundCopyStopsNoGroup` is for the trial. `spec/taint.pml` has the rules, and `lab/sim/plant/taints.go` six planted bugs.

## What it costs

A tried write has one more look in the leader's cache for each comparison. If that misses, the read from the disk now comes before replication and not during it. This was not timed.

## What is left

- Damage that comes between a trial and a replay still stops a group that has no sound copy, until `recover`. The marked `TestAReplayThatMeetsADamagedRowStopsNoOtherKey` shows it.
- The system group's keys cannot be in doubt, so it has no taint. The report says that anything may be lost.
- If a recovery takes a tainted replica in place of one that is behind, the damaged row stays, although the other may have had a sound copy.
- Replicas that are all damaged, each in another way, are in a dispute, which needs `check --trust`.

**The export.** `doubt export` failed at the damaged row when that key was itself in doubt, as after any compare-and-swap. It was the only way to save the withheld writes. It now gives such a row a `damaged` line, and goes on (`TestAnExportNamesADamagedRowAndGoesOn`).

**A gap in the trial,** found by reading, and not reproduced. A comparison of a range stops at the first key that refutes it. If a pending write changes that key, the entry reads further than its trial did, and may meet a damaged row there. The group then stops as it did before, and nothing is lost. To close that, each trial would read its whole range, and refuse writes that the damaged row does not decide.
