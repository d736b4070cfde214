# A barred site kept the names of leased keys

**Fixed in part.** Found by a model testing the operator's tools.

**How it showed.** A key was put with a lease, and then barred from a site. Its name was in that site's files a minute after `erased the barred keys`. So were those of locks. No value was.

**Cause.** The index of leases names each key, in a group that stays. After a policy those rows are replaced, but their old versions last for `retention`, and their bytes until some compaction.

**Fix.** Until it has erased some keys, a node searches every version of the index for their names. It erases the values at once, and again when those versions have been collected. An erasure now compacts the index too.

**Cost.** A scan of the index each 5 s meanwhile, up to the first name, and one more erasure. The last line comes only after `retention`, or a `Compact`.

**Ties and records.** Another group's tie or record could name an index row, and so its key, if one transaction had used both. On four real nodes the name was in the barred site's store after `erased the barred keys`, in 4 runs of 4.
[That is fixed](erasing-everywhere.md). `TestALeasedKeysNameLeavesItsBarredSiteThoughThatRestarts` had once failed in a race build, which was put down to such a tie.

**What is left.** The index's own group keeps the outcome of a leased put until its coordinator next writes there, and that outcome lists the row. While the coordinator is down, the name stays, and the node does not log that it has erased it.
The coordinator's return or removal ends that. A fix would have `Forget` widen a record's own keys to whole leases. That changes a log entry, the invariant that a request's records are disjoint, and what `recover` concludes from a record. It has not been tried.

**Tests.** `TestALeasedKeysNameLeavesItsBarredSiteThoughThatRestarts` and `TestNoTieNamesALeasedKeyInASiteThatIsBarredFromIt`. `TestAnOutcomeThatIsKeptForItsCoordinatorNamesNoLeasedKey` is marked.
