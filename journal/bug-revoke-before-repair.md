# Just after a recovery, a revocation can leave a key

**Open.**

**Who found it.** A model testing the operators' tools.

**How it shows.** A recovery keeps a put with a lease, and loses its index row. The lease is revoked right after `doubt accept`. The key stays, and the repair then makes the lease again, with 60 s to live.

**The cause.** The index is trusted before the repair has gone through the keys.

**What was considered.** No fix has been built. Finishing no lease until the repair is done would stop all expiry while any key is in doubt. Scanning the whole store for each lease is too slow.
`doubt accept` could restore the index rows that it accepts, since most name their keys. That would not cover a group of rows that was lost whole.

**Test.** `ttl.TestARevocationJustAfterARecoveryLeavesNoKey`, which is marked as failing.
