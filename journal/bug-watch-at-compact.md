# A watch from the very revision of a Compact is cancelled

**Not fixed.** Some 20 s after `Compact(R)`, a watch from R is cancelled with `compact_revision` R+1, though a read at R works. etcd serves both. No event is missed unannounced.

**Who found it.** A model checking a record of requests against the promises.

**The cause.** The collector drops the tombstones at its threshold, with the versions that they hide. A range's deletion is one row, so its events can be had only from those versions.

**What was tried.** Collecting only up to R-1 makes the test pass. But deleted data would then keep its room until `--retention` had passed, and a `Compact` at the deletion is promised to free it in about 20 s.
That is how a full disk is mended, so the change was not kept.

**Untried.** The collector could leave a tombstone for each key that was deleted at the threshold. Replicas would have to record that they had, since those of earlier releases have not, so it needs a cluster version.

**Test.** `sim.TestAFeedFromTheRevisionOfACompactIsServed`, marked.
