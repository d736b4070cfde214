# A paused node could make a restore's change after its end

**Fixed.** Found by a model redesigning restores.

**How it showed.** By reading only.

**Cause.** A node compares the claim, and then changes a policy or the users, or compacts. Those are not transactions, so the two steps are not atomic.

**Fix.** The system group has a record, the fence. A node reads it, compares the claim, and makes the change only if the fence has not been written since. Otherwise it compares the claim again.
A restore writes the fence before it looks at the settings, and again before its first key. Earlier releases ignore the record, so it needs no cluster version.
One transaction over the claim and the system group would be simpler, but would hold locks in that group while a client's group is down.

A late compaction after a restore that ended does nothing, since that has compacted at least as far. After one that was given up, it could drop later history if the backup's clock was ahead.
The node now moves its clock, compares the claim again, and only then compacts.

**Cost.** Two writes to the system group for each restore. A step can still land after a restore was given up, until the next one begins. It has been noted, so that one takes it back.

**Tests.** `admin.TestAPausedNodeChangesNoSettingAfterItsRestore`, and the rule `users_under_fence` of `spec/restore.pml`. For the compaction, `admin.TestAPausedNodeCompactsNothingAfterItsRestore`.
