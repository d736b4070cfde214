# A snapshot over a link of unknown capacity holds up other groups' entries

**Fixed in part** by a lane of their own for such snapshots: see [link-scheduler](link-scheduler.md). Its two tests pass. But in five [later drains](eleventh-audit.md) of `outrun-*` the slowest requests took 0.9 to 3.0 s, which was not traced.
Those drains took 53 to 83 s. A lane is no help where a link has one deep queue. Behind one, writes take 6 s or fail, and `sim.TestADrainAfterAFloodHoldsUpNoWriteBehindABloatedLink` is marked.
The lab's links are shared fairly, so that is not what delayed those drains. With fair links of 1 MB/s and a flood of 40 MiB, the script's slowest write took 67 ms.

A sixth had not ended after 2 minutes. The lead moved while a snapshot with 44 MB of history took 41 s to cross. That was acknowledged only to the old leader, so within a second the new one replaced it with a lean one, and the history had to cross again.
`sim.TestHistoryThatHasJustArrivedIsNotReplacedByALeanSnapshot` does the same, with 5bc627cc4 too. A replica now declines such an offer for 5 s, which also delays one that is needed. Declining it only until the replica knew the new term failed two timings of three.
In that drain the lead also moved five times, mostly as the two uncapped sites were in turn given limits of 13 to 22 Mbit/s. That is item 2 below, and is not fixed.

The rest of this entry is from before.
During a drain behind a thin link, requests could take several seconds. It costs only time: none failed, and no answer was wrong.

**How it showed.** In [two audits](sixth-audit.md), about one drain in ten of the `outrun-*` scenarios had a request of 2.4 to 3.1 s. Two of five sites are behind one link of 2 MiB a second, and have just missed a flood.
With twelve copies of `outrun-drained` side by side on an overloaded machine, 3 runs of 36 had requests of over 2 s, and the slowest took 5.9 s. Those were built to log every request that waited, and all three had this course.

**The cause.**

1. The two far replicas of the flooded group still need their snapshots when the drain begins. The drained node gives up its groups, and the new leader starts those snapshots again.
2. It does not know that the way is thin. In these runs the limit had been put down to the link of the old leader, which alone had been sending. So the snapshot has all the history, and goes as on a fast link:
   in chunks of 256 KiB, until the lane has 512 KiB queued (`snapshot/send.go`). With the socket that is some 850 KB for each receiver, and more where the path has buffers.
3. That lane also carries the entries of every group that the sender leads, in order. Before the drain three near voters were a majority. Now a write needs a far one, so each of its entries waits for the whole queue.
   That took 1.2 to 2 s, since the starved link carried half its rate. A request that needs two or three entries in turn, or meets the locks of one that does, takes a multiple.
4. After 1.5 to 5 s the link is found to be thin, and the snapshot is given up for one without history. What has been queued cannot be recalled.

A drain is not needed. It is enough that some group needs the receiver for its majority.

**The test.** `sim.TestASnapshotOverALinkOfUnknownCapacityHoldsUpNoOtherGroup` is expected to fail. With 250 KB a second to each site, a write takes 3.7 s. An earlier form took 3.4, 1.6 and 0.9 s at 250, 500 and 1,000 KB a second,
which is 850 KB each time, and 43 ms without the drain.

A snapshot that [gives a learner its history](whole-voters.md) does the same: `sim.TestGapsAreClosedOverThinLinksWithoutHoldingUpOtherGroups` is marked too. Writes take 0.8 s over 2 MiB a second, and 3.7 to 8 s over 125 to 256 KB.
It does not help there to know that the link is thin without knowing its capacity, and a value of 1 MiB is one chunk. Backfill sent history in paced pieces, and its tests held writes to 0.5 to 2 s.
In [the ninth audit](ninth-audit.md) the first drain of all six `outrun-*` had a request of 2.0 to 4.8 s, and the second none over 0.21 s. The first took 58 to 75 s, and two copies of the flood's 40 MiB need 40 s of that link.
That fits this cause, but those runs were not traced.

**What was tried,** on that test alone.

- Treating the way as thin once the lane has had a standing queue made it 6.8 s. The first burst has gone by then.
- Chunks of 32 KiB and a queue of 64 KiB made it 0.85 s, which confirms the cause. But the window is 32 chunks, so every snapshot would be held to an eighth of its rate across a WAN.

**A design.** Between sites, a snapshot should start with about 128 KiB in flight, and have no more than its receipts show to cross in a round trip and 100 ms. The local queue is no measure, since buffers on the path swallow
the first burst. That costs round trips for which [a pin during a refill](bug-refill-burst.md) has no slack, must not throttle a receiver that is merely slow, and may hide the queue by which a link is found to be thin.
A lane of their own for urgent snapshots would avoid those, where connections share a link fairly. Neither has been built.

**A sibling, not traced.** In one real run of five, with two of five voters killed, writes waited 82 s for a voter that was being sent 54 MB, nearly all history, over 1 MB a second. Another run had 31 s.
Its sender presumably did not know that the link was thin, or it would have left the history out.
`sim.TestWritesDoNotWaitForTheHistoryInAVotersSnapshot` shows that this would be enough, and is marked as expected to fail. With one of three voters down, writes wait 21 s for 21 MB over such a link. It was 0.3 s on one known to be thin, until every voter had to have its history.

The marked test passed with [a bound in the transport](bounding-deep-buffers.md), which was undone since it throttled healthy links.
