# A group kept a goal whose leader could not catch up behind its full link

**Fixed.** With no fault, 700 to 1,000 of a thin site's writes failed.

**How it showed.** `sim.TestAFarLeaderLeavesBeforeAnythingFails` failed 729 operations once rows had checksums. The first guess was the [known weakness](bug-far-leader.md) of a leader that leaves too slowly. But the plans showed that Perth never led.

**The cause.**

1. Perth's limit had been forgotten. About a second into its surge of writes, the group chose to be led from Perth.
2. Perth's replica fell behind, so Frankfurt took the lead in the meantime. The limit was learned again, and Perth was spared.
3. A group must then take another plan, among those that fit the links. What a plan adds to a link was reckoned from the *goal's* traffic, in which Perth led and received next to nothing. So every other plan seemed to add
   the replies to Perth's clients, which were crossing the link already. None fitted.
4. The goal stayed. Perth's replica went on taking over a third of its link for entries, and did not catch up until the load had ended.

**The fix.** If the goal's leader is in a spared site, the present traffic is reckoned with the site that does lead (`inForce` in `control/links.go`). A case in `control/testdata/links` fails without it.

| the test's workload on seeds 1 to 24 | seeds that fail | operations that fail on those |
| --- | --- | --- |
| the last release | seed 8 | 713 |
| with checksums | seeds 2, 3, 5, 21 | 729, 788, 959, 970 |
| with the fix | none, nor any of 25 to 36 | |

Every one of those failures ends on that goal. So the bug is older than the checksums. Whether their 11 bytes a put make it likelier cannot be told from one seed against four. On the 20 seeds that passed before the fix, the slowest request is the same with it.

**Not tried.** A switch to a site with a known limit waits 1.5 s for the size of a surge to show, and one to a site whose limit has just been forgotten does not. Making it wait too might avoid step 1, but would leave the trap for any later surge.

**What is left.** `sim.TestAFarLeaderLeavesOnEverySeed` keeps its mark. Nothing here touches the second transfer just after the first, which a change of timing can still bring about. Nothing was run on real nodes.
