# A restore of a prefix into a new store could revive a revoked lease

**Fixed.** Found by a model testing the operators' tools, by reading.

**Cause.** A recovery that founds a new store keeps the leases, but changes the cluster's ID. So a restore took the old store's backup for another cluster's, whose leases keep their IDs.

**Fix.** A node's status lists its cluster's former IDs, and a backup with one of those counts as its own. A key whose lease the recovery lost then gets a new lease too.

**Test.** `TestANewStoreKnowsTheLeasesOfTheOneThatItLeft`.
