# One machine's damage stopped a group, after a snapshot had copied it

**Fixed,** but for the cases at the end. Found by the simulation, on seed 32 of `TestBadMemory`, once other changes had moved the seeds.

**How it showed.** A group of three had no leader for good. Its leader had a row with a damaged head. The sound replica was cut off for 1.6 s, so the third was needed, and [was sent the damaged row](bug-catching-up-spreads-damage.md).
Those two then committed a comparison of that row's revision, and both diverged. The sound one lacked the entry, and nobody could send it.

**The cause.** A leader tries comparisons before it logs them only where every copy may be damaged. It took that to mean values, or a group of one replica. But a snapshot can give one machine's damage to a majority.

With that mended, the same seed lost the key another way. A plain put took its version from the damaged row, so its own row was spoiled on both replicas. The sound one came back by snapshot, took the spoiled row, and no later version could be read.

**The fix.** A node that has met a damaged row, in a read, an export or an import, tries every comparison as leader, and the rows that puts build on. If no replica that is up can read them, the write gets `DataLoss` and is not applied.
We first did so only once a snapshot had carried the damage. The put had been logged 20 ms before that.

**Tests.** `TestNoWriteBuildsOnDamageThatASnapshotHasCopiedToAMajority`, and the planted bugs `comparison-untried-after-damage` and `put-untried-after-damage`.
Its first script for a comparison passed without the fix, since a leader that has sent damage already refuses those (`comparesDamage`). The case that fails sends it between the meeting and the snapshot.

**Cost.** Such a node looks up each key that it writes as leader once more, until it restarts. That was not measured. Others pay one atomic load.
A put over damaged revisions with no sound copy used to succeed, and leave a row that could not be read. It is now refused.

**What is left.** A write may be logged before its leader has met the damage, as in the marked `TestAWriteThatIsLoggedBeforeItsLeaderMeetsDamageStopsNoGroup`: the group is still stopped 30 s after the sound replica is back.
By reading, the same can happen just after a restart. Or the sound replica may pass the trial, and be cut off before it gets the entry.
