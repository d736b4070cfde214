# A node with an old disk had all its writes refused

**Fixed.** A model that ran `TestSilentVoters` on more seeds found it: a few in 250 failed. A group served, but refused every write through one node, until that restarted with a higher count of syncs.

**The cause.** A request's ID has a number that rises with each boot, and a group refuses any below the highest that it has seen. The number comes from the disk's count of syncs.
So an old disk that no peer noticed could give a lower one than a lost boot had used.

| option | verdict |
| --- | --- |
| Take the number from the time alone. | The clock can be lower too, and an older release that was put back would be refused. |
| Take the refusal for proof of an old disk, and rejoin under a new ID. | That gives up replicas which have passed their checks, perhaps beside a dead voter. |
| **The refusal names the higher number, and the node goes above it.** | Chosen. |

**The fix** is `awaitTickets` in package `txn`. New attempts wait until none is open, since a group forgets a node's outcomes when its number rises. A write whose answer had been lost would otherwise be applied twice.
For the same reason, a write that was sent more than once, and is refused so, is answered as unknown. It used to be tried again.

**Tests.** `sim.TestANodeWritesThoughALostBootHadAHigherNumber` failed before. `TestAHigherNumberAppliesNoWriteTwice` catches the planted bug `renumber-at-once`.

**Cost.** Such a node's first write takes another round trip, and its writes wait for those under way. The refusal has a new field, which an older release ignores. Nothing changes for any other node.
