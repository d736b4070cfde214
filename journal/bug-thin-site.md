# With no fault, a site behind a thin link fails thousands of requests

**Open.** The site falls behind, and its remote reads then leave no room on the link for the copy that would end them. Other sites are served, and no answer is wrong.

**How it shows.**

- A range is overwritten faster than the link carries. The writes calm down, and the site reads that range faster than the link could carry the answers. A local copy would
  fit, and is chosen, but does not arrive for 20 s or more. On real processes 841, 2,846 and 0 of 58,208 requests failed.
  `sim.TestAThinLinkAfterOverwritesFailsNoRead`.
- An import leaves the site behind: 2 of 8 seeds fail 11 and 56 requests. Its reads take 50 to 65% of the link, and leave the background 1 to 11%.
  `sim.TestAnImportLeavesNoThinSiteBehindOnOtherSeeds`.
- A leader there cannot hand over, as its offer expires in the queue: 3 of 16 seeds fail 98 to 621 requests. `sim.TestAFarLeaderLeavesOnEverySeed`.

**The causes, and a fix for each.** Only the first has been tried.

1. **Fixed.** A learner in the foreground was sent all the history (`reconfig/supply.go`): once 43.9 MB for a group of 1.2 MB, for 32 s, while other groups waited their turn.
   It now [fetches that afterwards](bug-history-on-one-replica.md); the script is `reconfig/testdata/history-learner`. Leaving it out **is not enough**: 0, 492 and 0 requests failed. Nor did
   it help to call such snapshots urgent.
2. Remote reads keep the link full (`outbox/window.go` aims at a queue of 200 ms), and the snapshot gets 5 to 25% of it. While a site takes such a snapshot, shrink its read
   windows to about a third of the link; and give the background at least a quarter while its reads are being sent elsewhere.
3. An optional move inside the site was fed across the link for 32 s, and then discarded (`rebalance/placer.go`). Start none while a replica there is behind.
4. With one node in a site its capacity is never sure, and is forgotten after 10 s of sparing (`control/capacity`). Do not age it while a group spares the site.

The import is not traced to a line; the free turn in `Gate.Import` is a suspect. There is no design yet for the handover: see [link-capacity.md](link-capacity.md).
