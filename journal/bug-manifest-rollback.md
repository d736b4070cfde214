# One bad bit in Pebble's manifest rolled the store back

**Fixed.** A node whose manifest lacks anything that had been synced to it does not start, says that it is damaged, and deletes nothing.

## How it showed

With one bit flipped in a late record of `store/MANIFEST-*`, a store of one node started, served old values, and deleted the newer
tables. Without the empty file `marker.manifest.*` it deleted every table, and then neither served nor stopped.

## The cause

Pebble takes any bad record for the end of its manifest, and a directory with no marker for a new database. It then deletes the
files that are not listed. The log had long let go of those writes.

## The fix

`current/end-of-store` holds the manifest's number, and the length and checksum of what has been synced to it. The store wraps
the file that it gives Pebble, and syncs this witness before the manifest's own sync returns. So it covers every flush, ingested
snapshot and compaction, and nothing above the store takes part. While the marker moves to a new manifest, the witness names both.

Before any file is opened for writing, `mvcc.Check` compares the manifest with the witness, opens Pebble read-only, and compares
the size of every table and blob file with the manifest. The node does that, then replays its log, and only then opens the store.
An older copy of `store/` beside a newer log is refused in the same way. If the manifest is only short or old, a node with peers
[rejoins](bug-log-cut-short.md#what-was-rejected).

Two gaps of Pebble's own are closed on the way. A new manifest's name is synced before a marker names it. And an end of the manifest
that may be only in the page cache is written again and synced, before files are deleted on its word.

## The tests

`TestADamagedManifestLosesNothingSilently` and `TestAStoreThatHasLostItsMarkerKeepsItsTables` use real processes. In package `mvcc`,
`TestAStoreThatHasLostAnyOfItsManifestIsRefusedUntouched` cuts the manifest at every byte and flips a bit in each, after a flush and
after an ingestion. `TestNoLossOfPowerIsTakenForDamage` cuts the power before every write. Every restart in the simulation makes the check.

## What it cost

One more small sync for each flush, ingestion and compaction. A start reads the manifest five times, and not once. There is one
new file; a directory without it opens, and the release before ignores it. With no witness, as at the first start of such a directory,
a missing marker is still refused, but a bad record is not noticed.

## What was rejected

A mark that each checkpoint writes into the store, and the log repeats. It needs a field in the log and a row in the store, and misses
a snapshot that was ingested since the last checkpoint. `ErrorIfNotExists` mends only the missing marker.
