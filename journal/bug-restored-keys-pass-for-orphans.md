# After a recovery, a resumed restore's leased keys were deleted as orphans

**Fixed.** Found by a model testing restores, by reading, and then shown on three real nodes.

**How it showed.** A restore was killed once it had held its 60 leases, and before it had loaded their keys. `recover` then gave up one node, and rebuilt nothing.
The same command resumed the restore, and reported 6,000 keys. The first read found none. Without the `recover`, all were there.

**Cause.** The repair after a recovery starts every lease that has no timer, so the held ones lapsed. It cannot complete while keys are cordoned, so each left a tombstone.
The restore then held the same IDs again. A key is an orphan if its lease has a tombstone above the key's revision, and a restore's keys have revisions from when it began.

**Fix.** An ID that has left a tombstone since the restore began counts as taken, as a sealed one does. Its keys get a spare, and a `CHECK:` line says so.

| option | |
| --- | --- |
| Have the repair leave held leases alone | A client can still revoke one. Not built. |
| Delete the tombstone | That would bring back real orphans beside a restored prefix. Not built. |

**Test.** `TestNoLeaseIsBoundThatHasLeftATombstoneDuringTheRestore`, in package `ttl`.
