# With no fault, a site behind a thin link fails thousands of requests

**Open.** The site falls behind, and its remote reads then leave no room on the link for the copy that would end them. Other sites are served, and no answer is wrong.

**How it shows.**

- A range is overwritten faster than the link carries. The writes calm down, and the site reads that range faster than the link could carry the answers. A local copy would
  fit, and is chosen, but does not arrive for 20 s or more. On real processes 841, 2,846 and 0 of 58,208 requests failed.
  `sim.TestAThinLinkAfterOverwritesFailsNoRead`.
- An import leaves the site behind. [The main cause is mended](bug-stranded-by-a-move.md), and 1 of 48 seeds fails 2 requests. Its reads take 50 to 65% of the link, and leave the background 1 to 11%.
  `sim.TestAnImportLeavesNoThinSiteBehindOnOtherSeeds`.
- A leader there leaves too slowly. That is [mended in part](bug-far-leader.md), and 1 of 36 seeds fails 105 requests. `sim.TestAFarLeaderLeavesOnEverySeed`.

**The causes, and a fix for each.** Only the first and the third have been tried.

1. **Fixed.** A learner in the foreground was sent all the history (`reconfig/supply.go`): once 43.9 MB for a group of 1.2 MB, for 32 s, while other groups waited their turn.
   It now [fetches that afterwards](bug-history-on-one-replica.md); the script is `reconfig/testdata/history-learner`. Leaving it out **is not enough**: 0, 492 and 0 requests failed. Nor did
   it help to call such snapshots urgent.
2. Remote reads keep the link full (`outbox/window.go` aims at a queue of 200 ms), and the snapshot gets 5 to 25% of it. While a site takes such a snapshot, shrink its read
   windows to about a third of the link; and give the background at least a quarter while its reads are being sent elsewhere.
3. An optional move inside the site was fed across the link for 32 s, and then discarded (`rebalance/placer.go`). The new replica now [waits for the old one](bug-stranded-by-a-move.md), unless that
   needs a snapshot too.
4. With one node in a site its capacity is never sure, and is forgotten after 10 s of sparing (`control/capacity`). Do not age it while a group spares the site.

**The overwrites** fail 505 to 603 requests on each of six seeds of the simulation, and the later fixes change nothing there. The group is 4.8 MB, or 6.4 s of the link. The reads pass the link's capacity
while the writes still take most of it, so an earlier snapshot is outrun. The one that arrives shares the link evenly with the reads and takes 13 s, and the log since then takes 6 s more. By arithmetic alone, even with
the whole link at the best moment the oldest read would wait about 9 s of its 10.

**What is left of the import** seems to be this, from the events of two runs. A group splits as the load ends, before the site has the split. The new group's replica cannot be made until the old one has caught up. That one is in the
background, since nobody reads its keys, and only a snapshot in the foreground hurries it (`clearWay` in `host/install.go`). Hurrying it whenever the new group's reads are being sent elsewhere has not been tried.

## A copy that pays for itself

A model playing `island-sale` on new seeds found another way in. A surge in one table left the thin site a second behind in another, which it reads at twice its link's rate. Anything over 125 ms went to the background, which gets 2% of a full link.
It left that only once the plans asked for over 85% of the link. But they count the reads that arrive, and the full link held those back, so that took seconds.

A replica now stays in the foreground, or returns there, if its site would fetch more bytes in 5 s than it is owed (`paysBack` in `control/links.go`). The script is in `control/testdata/links`.
These are the first 50 s at a tenth of the rate, with two nodes a site, on seeds 102 to 107:

| | failed | means, ms |
| --- | --- | --- |
| at the start of this work | 0, 0, 0, 725, 0, 0 | 32, 112, 85, 680, 66, 92 |
| with [the new measuring](bug-late-nodes-fill-a-link.md) | 0, 0, 0, 3,952, 1, 0 | 59, 152, 82, 1,284, 184, 38 |
| and this rule | none | 56, 152, 67, 101, 68, 37 |

**A fixed share for the background lost on paper.** A quarter of the link, less the group's own writes, would have taken 8 s over that backlog, and been shared with groups that could never catch up. Where remote reads fit the link only just, it would fail them.

## The overwrites

**Tried for the overwrites, and not kept:** holding the site's reads at its own node while its replica caught up, so that the snapshot had the whole link. In the simulation it failed 0 to 111 requests
on 24 seeds, against 498 to 677. But the reads still waited 9 to 10 s, 6 of 12 seeds on a link with one deep queue got worse, and real processes showed no gain: 53 to 1,316 failed against 65 to 3,920, and
535 against 106 with the table in one group. Only a quarter of the group's rows had been overwritten, so a snapshot of just the keys that have changed would take a quarter as long. That has not been tried.

The rule above does not help them: 583 requests fail on seed 1. Two designs were weighed, and not built. A snapshot could leave out the values that its receiver still has, which their checksums would confirm.
By arithmetic the oldest read would still wait 8 or 9 s, unless the choice between log and snapshot knew the smaller size too. Or the group could be [copied in pieces](ranges.md) of a second of its link.
But merging those waits for the replica, and would slow every site's writes meanwhile.
