# A new leader waited for ever for a voter whose disk had been found old

**Fixed.** A leader that lacks a voter's word on ceilings now reports `disk-check`, so that voter is called, and the operator is told.

**How it showed.** `TestWrongDisks` hung now and then after `power-cut-rollback`. The node with the old disk served, was found old when the last node
returned, and asked for a new ID for ever. Several groups had a leader that wrote nothing, the system group among them. No node said that it was waiting.

**The cause.** After a power cut every voter [doubts its ceilings](bug-forgotten-ceiling.md) until all its peers have answered twice, and the old
node stopped before that. A new leader then needs the word of every voter whose disk is not known to be lost. A node learns that by calling the members
that it awaits, but only rollback checks named any, and those had passed. The old ID could not be removed while a group was down.

The leader also logged, hundreds of times a second, that it had evicted itself. It was asking the voters to refuse the session of its own earlier boot, as it must.
`Evict` took each repetition for the first, since it looked for the refusal in the record of a peer. That was only noise.

**The fix.** `predecessor.awaited` names the voters that are down, if nothing but their word is lacking. An ordinary failover names nobody. The wait ends by itself if
the disk was found old, or is one empty disk of four or five. Otherwise the message names the node and `shapeshift recover --lost`.

**Tests.** `TestALeaderSaysWhoseWordOnCeilingsItAwaits`. The seeds gave a node that was found old its new ID at once, which ended everybody's doubt. It now
tells only those who await it, and rejoins once every group works without it. Seeds 58, 115 and 240 then failed without the fix.

**Cost.** None. The rule for the bound is the same, and so is `spec/forgotten.pml`.

**What was not done.** One dead voter of five still holds the group, if fewer than three of the others are sure. It and two old disks, which are a minority, can
have been the majority that granted the last ceiling. A rollback check waits for it for the same reason.
