# An erasure copied a name that a replica had forgotten

**Fixed.** Found by a model testing the operator's tools.

**How it showed.** A key's name was in a blob file at `erased the barred keys`, and 30 s later.

**Cause.** The node looked for prepare records in its replicas' memory, but a state is saved only now and then. The erasure copied the old one, with its record, to a new file.
Widening a tie saves the state, which had hidden this. No tie is widened if a later one already covers the key.

**Fix.** A node saves every changed state before it erases. That costs what a checkpoint does, and one followed anyway.

**Test.** `TestABarredKeysNameLeavesAStateThatWasSavedEarlier`.
