# An empty node asked for a recovery that it did not need

**Fixed.** A node with an empty disk now names `shapeshift recover` only if a member has gone on waiting for two seconds after finding it empty.

**How it showed.** In `power-cut-empty` the node asked for `recover --lost`, and joined. The test repeated the recovery for 90 s, and was told that the node still answers.

**The cause.** Every call about a disk carried the advice, even the first, whose answer excuses one voter of five. The empty node showed it for the next four seconds.
It also named that node alone while others were still booting, and a recovery refuses such a list.

**The fix.** The caller sends advice only once the wait has outlasted the answer, and names all the nodes that it awaits. Until then the empty node says
that the members are checking their disks. `giveUpDisk` stops repeating a refused recovery once the node serves.

**Test.** `TestAnEmptyNodeAsksForARecoveryOnlyIfTheWaitForItLasts`.

**Cost.** `/readyz` names the command about two seconds later. A wait that ends by itself after longer than that still shows the advice, for up to four seconds more.
