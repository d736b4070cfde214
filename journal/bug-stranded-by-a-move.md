# A move of replicas had a thin site sent data that it already had

**Fixed.** A new replica no longer leads, or is sent a snapshot across a thin link, while a little patience would save that.

**How it showed.** In the island's import of `collapse_test.go`, seeds 3, 7 and 15 of the first 16 failed 16, 9 and 1,201 requests. For the last 10 s of the load, snapshots took up to 58% of Kingston's link,
and some were never installed. The site then read remotely what it lacked, and those reads left no room to catch up.

**The causes.** A move to even out load begins only when every replica keeps up. But one in the background is a moment late with the next entry, which is the move's own.

1. The leader's replica moved, and the new one led a quarter of a second later. Its log began at its snapshot, so for want of one entry Kingston needed the whole group again.
2. Kingston's replica moved too. The old one was late, so it was not asked to send the snapshot, and the leader sent that across the link. With the first cause, both nodes were sent one at once.

**The fix.** A transfer to a replica that was made in this term waits until the followers behind thin links have what its log lacks (`Follower.WouldStrand`). They get the foreground after 3 s, and after 6 s
it goes ahead regardless. A saturated leader does not wait, nor one that is degraded or escaping a link. And a learner behind a thin link waits for a replica in its own site that is catching up from the log
(`Supplier.awaitsNeighbour`). The scripts `replica/testdata/stranding` and `reconfig/testdata/neighbour` fail without those.

None of the first 16 seeds fails now, and 1 of the first 48 does (2 requests), where 7 did.

**What it cost.** Such a move can take 6 s longer, or as long as the old replica takes to catch up. Nothing was run on real nodes.

**What is left** has [another cause](bug-thin-site.md). A leader also knows nothing of where a log begins if that replica was made in an earlier term.
