# A merge can chase a neighbour that keeps moving

**Open.** A merge had not ended after 12 s with every node up. It costs only time, and no answer was wrong.

**How it showed.** In one seed of `TestCutLinks`, 3000376, among some thousands of new seeds of all kinds. It has five sites of three nodes. It fails alike on `6b514af`.

**The cause.** A group merges on its left neighbour's nodes, so it first moves there. In the trace the neighbour then moves to other nodes of the same sites, the group follows, and so on round all three:
about 95 changes of the neighbour's plan in 12 s. The group froze once, and was thawed. That the neighbour moves to even out its sites, which the group's arrival has made uneven, is a guess.

**No fix has been tried.** A group that is being merged into could begin no move that can wait.

**The test.** `sim.TestAMergeCatchesUpWithANeighbourThatKeepsMoving` plays that seed, so a change of timing may hide the bug from it.
