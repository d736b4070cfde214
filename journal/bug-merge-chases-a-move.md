# A merge could chase a neighbour that kept moving

**Fixed.** A merge had not ended after 12 s with every node up. It cost only time, and no answer was wrong.

**How it showed.** In one seed of `TestCutLinks`, 3000376, among some thousands of new seeds of all kinds. It has five sites of three nodes. It failed alike on `6b514af`.

**The cause.** A group merges on its left neighbour's nodes, so it first moves there. Those then have more replicas than their share, and the nodes that it has left have fewer. The controller
leaves alone a group whose merge is wanted, but knew nothing of that neighbour, so it was the neighbour that was given away. The group followed, and so on round the three nodes of each site:
the trace has a request to shed the neighbour every 1.6 to 2 s.

**The fix.** While its merge is wanted, a group's leader asks the neighbour's once a second to stay where it is (`host/orders.go`). For the next 3 s that leader ignores requests to even out a site.
A drain, a repair, a policy, the relief of a saturated node and the gathering of a stray replica still move it. None of those is caused by the group's arrival, unless that saturates a node.

**The tests.** `sim.TestAMergeCatchesUpWithANeighbourThatKeepsMoving` no longer plays the seed. It holds a merge up after the move, and fails if the neighbour is moved. `control/testdata/moves` has the rule.

**The cost.** One more request a second for each merge under way, with a new field of `Inspect` that an older node ignores. A site may stay uneven for as long as a merge is wanted, and some seconds more.

**Not shown.** `shapeshift chaos` has had merges of 11 to 20 s under load. Those were not traced, so they may have another cause.
