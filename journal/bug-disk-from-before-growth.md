# A disk from before its cluster grew served beside empty ones

**Fixed.** A model testing disks found it on real processes.

**How it showed.** A store of one node grew to three. All three then started without their volumes, and the first found a copy of its directory from when it was alone. It served an old value, and confirmed writes that were gone
once the volumes were back. In a cluster of five, such a node and an empty one waited for each other beside a working majority.

**The cause.** A disk that knows of no other member asks its `--join` nodes whether it is old. It took "I have no cluster" for a no. Nor did it ask the members that called it.

**The fix** (`catchUp`, in `node/enter.go`). It now waits, as for a silent node, if either of two notes in `--state-dir` speaks against it:

- An empty `--join` node's says that it has been in this cluster.
- Its own says that it has saved a later membership, with other members.

Meanwhile it asks any member that calls, and so learns that it is old.

**Tests.** `operating.TestADiskFromBeforeItsClusterGrewServesNothingBesideEmptyOnes` takes each note away in turn. It failed before, as did `TestADiskFromBeforeItsClusterGrewRejoinsThoughItsJoinNodeIsEmpty`.

**Cost.** The note has one more field, written once for each start. A true last member that reboots beside wiped former members now needs `recover --yes`, as it did if they were off.
If every note is lost as well, the nodes have the very files with which they first grew, and nothing can tell.
