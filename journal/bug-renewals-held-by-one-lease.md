# One locked lease ended the others that its node renewed

**Superseded:** the lanes, scouts and divided batches were deleted when [renewals became reads](lease-keepers.md).

**Fixed.**

**Who found it.** A model testing clients.

**How it showed.** A group lost its majority while a lease with a key there was being revoked. Its client kept renewing it. Another client of that node lost 198 of 200 leased keys, all in healthy groups.

**The cause.** The lease's end left its header locked. A renewal that found no timer read that header, within the node's one batch for that group.
The next batch waited until the lock was 8 s old. After that each batch was halved in turn, at a second for each half.

**The fix.**

- A batch touches only timers. Leases that have none go to another lane, which reads their headers.
- A batch keeps the next waiting for 0.5 s at most.
- A restore, a repair or a restricted user's revocation can leave a timer locked too. So a slow batch sends a scout, which takes the same way but has no lease's row.
  If that comes back first, the batch is divided into 64 parts that run together. A lease that is found to be locked is renewed alone until it is free.

**What it cost.** Two small transactions for each batch that takes over 0.5 s, and one more read for a lease that has ended.

**What else we tried.** To divide every slow batch would multiply the load on a group that is only busy. The first scout was one of the batch's own renewals, which shows nothing if most are locked.

**Other batches.** Grants, revocations and `LeaseTimeToLive` are not batched. Checks of permissions were already divided after 0.5 s. A reaper batches only a backlog, and retries those leases one by one.

**Tests.** `lessor.TestALockedRowHoldsUpNoOtherLeasesRenewal`, which failed before, and `TestASlowGroupsBatchesAreNotDivided`.
