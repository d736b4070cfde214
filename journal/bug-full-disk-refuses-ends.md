# A nearly full disk refused the writes that end a lease

**Superseded in part:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Fixed.**

**Who found it.** A model checking a record of requests against the promises.

**How it showed.** A lease of 21,566 keys had filled a disk. It never ended, so the disk stayed full. A cancelled `Lock` kept its place, and later held the lock. A restart began a lease's time to live again.

**The cause.** A leader refused any transaction with a put. But the server puts small rows of its own in order to end things.

**The fix.** Such a write carries the waiver `kv.UsesReserve`, and `Request.needsRoom` is the one place that decides. These have it:

- every step of a lease's end, with its mark and its tombstone, and the turn that a revocation takes;
- giving up a place in a lock or an election, and settling its receipt;
- the repair after a recovery, which leases wait for;
- tidying the index, and saving the leases' ages;
- the last step of a restore, which drops its claim.

`Unlock` and `Resign` only delete. Permissions and policies are in the system group, which a full disk does not refuse. Nor does it refuse timers, which are all that an abandoned restore's leases need.
A waiter also keeps trying to leave while an earlier release refuses it, or its keys are in doubt.

**What it cost.** Those rows take some of the disk's reserve.

**What else we considered.** A rule by keys needs no new field. But a repair writes the same rows as a grant or a client's put does, and those must be refused.

**Test.** `sim.TestANearlyFullDiskRefusesNoWriteThatEndsSomething`, which failed before.

A later lead was that `ttl.Release` lacks the waiver. It needs none, since it only puts timers, or only deletes. That test now has it too, and a restore's start of its leases.
The repair, tidying and graves are in `ttl/waivers_test.go`, and the last step in `admin.TestAFullDiskDoesNotRefuseARestoresLastStep`. Each fails without its waiver.
