# The advice for a damaged disk destroyed the only copy

**Fixed.** A store of one node now says to keep its directory, and to restore a backup into a new one.

Every report of damage ended with "empty the data directory, and the node will rejoin its cluster". A store of one node has no
cluster, so an operator who obeyed turned one flipped bit into an empty store. A short or missing table said "check its disk and free
space, then restart", which never helps.

The log and the store gave that advice, and neither knows whether there are other nodes. They now say only what is damaged, with
`durable.ErrDamaged`, and `server/node` adds the advice from the membership. With peers it is to move the directory aside, and
to keep it until the node is filled: a cluster that is growing from one node has peers before they have any data. Whatever `mvcc.Check` finds counts as damage, unless the system refused a call.

The tests are `TestTheAdviceForDamageSparesTheOnlyCopy`, `TestAStartThatCannotWriteSaysWhatToDo` and `TestAShortOrMissingTableStopsTheNodeWithOneLine`.
`TestADamagedFileStopsOnlyItsNode` used to require the old words, and now requires the new. It cost nothing.
