# How fast snapshots go

**Summary.** A node sent snapshots at a fixed 64 MiB/s, so draining 100 GB would take at least 25 minutes even on an idle cluster. That rate now holds only
while a node is pressed, and for a second after: its loop is saturated, its store is behind, or its syncs take 100 ms. Each end judges itself.

| option | outcome |
| --- | --- |
| A higher fixed rate | Lost on paper: it is wrong for either an idle node or a busy one. |
| The sender adjusts its rate by reports from its receivers | Lost on paper. One slow receiver would slow all, and nothing would bound what six senders do to one. |
| **Each end paces itself while it is pressed** | Built. The window of 32 chunks carries a receiver's delays back, so no message changes. |

The pressed rate is the old one, so one node's snapshots are never slower than they were. A pressed receiver had no limit before, so a rebuild from many senders can be.
The number of moves at once is as it was: three to one node, six in all.

In the simulation, where reading and storing are nearly free, a drain of 120 MB took 0.8 s, and 2.4 s to a store that was behind.

Nine real nodes on four busy cores had little to spare. A drain's snapshots went at 88 MB/s, against 67 with 376ec710, and the slowest of 300 puts a second beside it took 249 ms, against 158. One run each.
The rate on a node with cores of its own was not measured, nor was a rebuild.
