# A damaged large value hung a node, and a damaged blob file panicked it

**Fixed.** Either now stops the node at once, with one line that says what is damaged.

## How it showed

After one flipped bit in a value of 1.4 MB, a read of it made the node stop serving. It logged nothing, and was still running a minute
later. A blob file that was missing, short or had a bad footer gave `panic: unknown metadata type: <nil>`.

## The cause

On a bad checksum Pebble 2.1.7 hashes the block up to 327,680 times to find the bit, and so does each reader in turn. The node waited for
them all before it gave its reason, and only a stop by signal had a time limit. The panic is in Pebble's report of damage, which is given
no file when a blob file is opened. The rewriting of blob files, on a goroutine of Pebble's, passes none either (found by reading).

## The fix

The store finds the damage first. `checkedFile` verifies every read of a blob file, and every read of 32 KiB or more of a table, and
returns an error that Pebble only passes on. A blob file that is short or missing is [refused at the start](bug-manifest-rollback.md).
This relies on Pebble reading whole blocks, so look at it again when Pebble is upgraded: any test that reads a value fails if it does not.

A node whose loop fails logs the reason at once, and exits within 12 s whatever is still waiting for the disk.

## The tests

`TestADamagedBlobFileStopsTheNodeWithOneLine`, `TestAShortOrMissingTableStopsTheNodeWithOneLine`,
`TestDamageToValuesIsFoundBeforePebbleFindsIt` and `TestANodeThatHasFailedEndsThoughItsWorkDoesNot`.

## What it cost

Those reads are checksummed twice when they miss the cache. That was not measured.

## What was rejected

Recovering the panic does not reach Pebble's own goroutines. A time limit alone leaves the first search, of 15 s or more.
