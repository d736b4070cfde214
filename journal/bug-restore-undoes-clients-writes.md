# A restore replaced a client's put, or undid its deletion

**Superseded:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Fixed.** A model testing restores found the first. The second was a known exception to the promise.

**How it showed.** During a restore a client put a value that the key had in an earlier backup. The restore overwrote or deleted the key, and exited with 0. A resumed restore wrote a key again that a client had deleted.

**Cause.** It knew its own writes only by their values, and a deleted key looked like one that was not yet written.

**Fix.** It writes each key once, and only where there is none. Each batch leaves a receipt. [The design](restore-protocol.md) has the other options.

**Cost.** Watchers of the prefix see a temporary key for each batch.

**Tests.** `TestARestoreKeepsAClientsPutOfAnEarlierValue` and `TestARestoreUndoesNoClientsDeletion`, in `test/backup`.
