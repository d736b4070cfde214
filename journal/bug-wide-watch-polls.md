# A few wide watches took the CPU that refills needed

**Fixed.**

**Who found it.** A model profiling [an hour of `chaos`](hour-of-chaos.md), in which 39 of 40 late requests came while the cores were full.

**How it showed.** With 617 groups and four watches, `feed.Source.survey` took 12% of the nodes' CPU, and up to 27% on some.

**The cause.** A watch that waits for a revision is polled every few milliseconds, and each poll looked at every one of its replicas. Most found that the slowest had not moved. Each also copied the replicas' records of recoveries.

**The fix.** A subscription remembers its slowest replica, and a poll looks only at that until it moves (`heldBack` in `feed/resolved.go`). Nothing is sent without a full survey, as before. The records are not copied.
With 600 groups, polls fell from 11.3% of the nodes' CPU to between 2.1% and 2.7% in three runs.

**The cost.** While one replica holds a watch back, the failure of another can be noticed up to 1.5 s later. The watch could send nothing in that time anyway.

**The tests.** `feed.TestAWatchThatWaitsForOneReplicaLooksAtNoOther`: 100 polls looked at 20,000 replicas, and now at 100. `TestAWatchThatWaitsForOneReplicaStillFindsThatAnotherHasFailed` bounds the cost.
