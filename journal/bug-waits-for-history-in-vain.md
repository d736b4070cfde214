# Two fixes to retained history waited for history that nobody needed

**Superseded:** the mechanism below was deleted when [every voter came to have all retained history](whole-voters.md).

**Fixed.** Both cost only time. A second model found them, on real processes.

## A merge waited a retention for history that every replica had collected

**How it showed.** Of three nodes with `--retention=60s`, one was stopped while the others ran on and collected. Those were then restarted, and it was started, got snapshots and led. A merge took over 40 s.

**Cause.** A node [counts its outage only for as long as a peer has been running](bug-history-on-one-replica.md), and the peers had just restarted. So it took the collected revisions to be retained, and itself to lack them.

**Fix.** Each node keeps in its memo the revision that it has seen become a retention old on its monotonic clock, which is what it collects by (`upkeep.Collector.Expired`). It tells a peer that asks about an outage.
That peer presumes nothing older to be retained. No jump of the clocks makes that untrue, so it may be passed on. A peer's own time of stopping would not do: it may be from after a jump.

**Cost.** A field of the memo, and one of the heartbeats that answer. **Test.** `sim.TestAMergeAfterAStaggeredOutageWaitsForNoHistoryThatHasBeenCollected`.

## A replica that had missed a split stayed behind for history that the others had

**How it showed.** Of five voters, one missed a split. Two others applied it, and later got snapshots without history. When the last two were killed, writes stopped for about 40 s, and not the 18 s of before.

**Cause.** The first [stays while another lacks history that it has](bug-history-behind-a-split.md), and the others said only where their unbroken history began. They had [kept](bug-kept-history.md) all that it had, below a gap.

**Fix.** Offers and the answers to a census list what is kept, and the replica stays only for revisions in the gaps (`snapshot/census.go`).

**Cost.** A field of `Offer` and one of `Lack`. **Test.** `sim.TestAReplicaThatMissedASplitWaitsForNoHistoryThatOthersHaveKept`.

That test can also show a wait of 5 s, which has another cause and remains. A new leader that lacks history asks a follower to send the snapshot. The follower may not until it has applied an entry of that term,
which here needs the receiver's vote. The leader then sends it itself.
`sim.TestANewLeaderThatLacksHistoryIsPromptWithASnapshotThatItsWritesNeed` shows that alone, and is marked as expected to fail: the receiver catches up in 5.7 s, and in 0.9 s if no replica lacks history. No fix has been tried.
