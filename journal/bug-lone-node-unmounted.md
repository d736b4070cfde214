# A lone node on an unmounted volume served an empty store

**Fixed.** A lone node keeps a note of its store, and serves no other.

**Who found it.** [The journal knew](bug-init-founds-a-second-cluster.md) that a lone node kept no note. A model testing the operator's tools showed that it also ignored one from its time in a cluster.

**How it showed.** The node started before its volume was mounted, founded a store on the same port, and answered that confirmed keys were absent.

**The cause.** The note was read and written only by a node with a peer address, and an empty directory meant a new store.

**The fix.** Every node keeps the note. A lone one refuses an empty directory, or another store's, while it has one. The second case is a store that an earlier mistake left under the mount point.
If it cannot keep a note, it serves the store that it has, so that an upgrade stops nobody, but founds none.

**Cost.** Deleting a lone node's directory no longer starts it afresh: the note must go too. A new lone node needs a `--state-dir` that it can write.

**What is left.** A machine that has lost both directories is exactly like a new one.

**Tests.** In `test/operating`: `TestALoneNodeServesOnlyTheStoreThatItHasNoted`, `TestAMemberThatIsStartedAloneWithoutItsVolumeFoundsNoStore` and `TestALoneNodeThatCanKeepNoNoteServesItsStoreButFoundsNone`.
