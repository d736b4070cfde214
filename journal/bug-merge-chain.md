# Neighbours that merge together freeze keys for as long as the chain takes

**Open.** With no fault, 19 merges at once in the five regions delay a read by 3.3 s, and each further group adds 175 ms.

An operator's script can do it. The controller's merges of cold groups can only by chance.

**The cause.** Each group freezes at once, and a frozen group can neither take nor decline its right neighbour (`replica/splitmerge.go`). So the last stays frozen
until all those before it have been merged, one by one.

**A fix.** Do not freeze beside a frozen neighbour, whose replica is on the same node. A trial of 12 lines passes the test. With leaders on different nodes it
leaves a race of one trip, so it also needs a random wait of up to 300 ms, and a test of that.

**The test.** `sim.TestNeighboursThatMergeTogetherDelayNobodyPastTheBound`.
