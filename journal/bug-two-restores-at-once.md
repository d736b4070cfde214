# Two restores that began together both went ahead

**Superseded in part:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Fixed.** Found by a model testing restores.

**How it showed.** Both exited with 0, and the second changed the keys that the first had reported as restored. A late one also compacted a cluster that was in use.

**Cause.** The cluster was found empty before the backup was read, and the claim was put long afterwards, with no condition. Nested prefixes never saw each other's claims.

**Fix.** The claim is the first change, and is put only where there is none. The restore then counts the keys again and looks for claims on shorter prefixes, and withdraws if it finds any.
Nodes refuse its other changes once the claim is gone. [The design](restore-protocol.md) has the other options.

**Cost.** A few more requests.

**Test.** `TestOfTwoRestoresThatOverlapOnlyOneGoesAhead`, in `test/backup`.
