# Barring a site gave up the last copy of the history behind a split

**Fixed.** A tester found it, on real processes.

**How it showed.** The only node with some history had [missed a split](bug-history-behind-a-split.md), and was staying behind for it. `policy set --sites` then barred its site.
Within 5 s a retained revision of the right half was "compacted". No disk was lost.

**Cause.** The right half's leader dropped at once any node in a barred site that said it had no replica, so as not to send it the keys. That rule was from when such a node had nothing to give.

**Fix.** It stays like any other (`replica/keeper.go`). Once it is no voter it is sent no snapshot (`flow/feed.go`). It goes when the others have fetched the history.

**Cost.** The leader cannot tell it from a node that really has nothing. That one now stays too, until enough others have the history, or that has expired or been compacted.

**Test.** `sim.TestAReplicaThatMissedASplitKeepsItsHistoryInASiteThatIsBarred`.

The tester also lost the revision by draining that node and then restarting it, or cutting it off for 3 s. The census of copies has fixed that:
`sim.TestAReplicaThatMissedASplitAndWasRemovedKeepsItsHistoryThroughAnAbsence`.
