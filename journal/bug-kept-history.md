# After a merge, a snapshot could hide a committed write on one replica

**Superseded:** the mechanism below was deleted when [every voter came to have all retained history](whole-voters.md).

**Fixed.** That replica said that an acknowledged key did not exist, until a comparison of checksums outvoted it.

**How it showed.** With the real group state, store and importer, driven by hand; never in a running cluster. It needs locks that are held through a merge
with a half that came from a snapshot without history, and then a snapshot to a replica that keeps its own history.

**Cause.** A merge takes the higher GC threshold, which can be above a lock of the other half. The receiver ends its kept history with tombstones at that threshold.
The lock then commits below them.

**Fix.** A replica inherits no history while the snapshot's threshold is above its resolved revision. The sender likewise exports from the lower of the two.
Before, a sender whose store was ahead of its state after a crash left out the version that the lock's write builds on. The receiver then wrote a second row for that revision, with a wrong
version number. Only the order of rows kept it from being read.

The receiver's own locks matter too. A merge can put one within an interval that the other half kept from an earlier snapshot. If the next snapshot skipped the lock's resolve, that
interval was kept without the lock's writes, and reads of the past there missed them. No history is now kept above the old replica's resolved revision.

**Tests.** `TestKeptHistoryHidesNoWriteOfAPreparedTransaction`, `TestASnapshotHasWhatItsLocksWillBuildOn` and `TestNoHistoryIsKeptAboveALock` in `snapshot`.

**Cost.** In that case the receiver loses its own older history, and asks the other replicas for it. No format changed.
