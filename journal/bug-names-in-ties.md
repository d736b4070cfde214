# A barred site keeps the names of some keys

**Not fixed.** No value stays, and nothing that is written after the policy.

**How it showed.** A model that read the code of [ties](keys-in-doubt.md) found a key's name in a barred site's store, 50 s after `policy set --sites`.

**The cause.** When a group forgets a transaction, it keeps a tie, whose bounds are the starts of that transaction's other keys. Ties are part of the state of a group
that stays in the site, so [the erasure](erasing.md) does not touch them.

**What a fix needs.** Widening the ties before an erasure is not enough, since unforgotten prepare records and other sites' snapshots bring the names back. Every replica would have to
widen both to the prefix's bounds.

**The test.** `operating.TestABarredKeysNameLeavesEveryFileOfItsSite` is marked.
