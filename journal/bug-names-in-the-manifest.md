# An erasure left keys' names in Pebble's manifest

**How it showed.** A model that read Pebble's source saw that its manifest has the first and last key of every table that it ever listed. A test then found barred names there after an erasure.
It also found them in tables that had only groups' earlier states and deleted spans.

**The cause.** [The erasure](erasing.md) rewrote only the tables and blob files of versions. Pebble replaced a manifest at 128 MB, and keeps the one before.

**The fix.** An erasure compacts the other rows too. Pebble has no call for a new manifest, so the limit is now 256 KiB, and the erasure flushes small tables until the old manifests have been deleted.
Pebble deletes files in order, so "erased" is no longer logged while the old tables are still there.

**What else was considered.** Opening the store twice replaces both manifests, but stops the node's replicas.

**Cost.** Manifests are replaced in ordinary use, at most once in as many changes as there are tables. An erasure makes some dozens more flushes in a small store, and more in a large one, which was not measured.
A site that was erased by an earlier release is not erased again. Its old manifests go after two restarts, or with writes.

**The tests.** `mvcc.TestErasedKeysNamesAreInNoFile`. `TestNoLossOfPowerWhileAManifestIsReplacedLosesAKey` cuts the power at each write of a replacement.
