# Neighbours that merged together froze keys for as long as the chain took

**Fixed.** A group does not freeze beside one that is frozen.

**How it showed.** With no fault, 19 merges at once in the five regions delayed a read by 3.3 s, and each further group added 175 ms. An operator's script could do it, and the
controller's merges of cold groups only by chance.

**The cause.** Each group froze at once, and a frozen group can neither take nor decline its right neighbour (`replica/splitmerge.go`). So the last stayed frozen
until all those before it had been merged, one by one.

**The fix.** The leader looks at its node's replicas of both neighbours first (`host/reconfig.go`). One that is led from elsewhere is seen to freeze only a trip later, so beside such a one it
also waits for up to 300 ms, at random. Two or three neighbours may still freeze together, which the bound allows.

**Cost.** A merge beside a group with another leader begins up to 300 ms later. Its keys are served meanwhile.

**The test.** `sim.TestNeighboursThatMergeTogetherDelayNobodyPastTheBound`, with one leader and with five.
