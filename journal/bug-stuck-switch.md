# A switch stuck for minutes, while a replica starved in the background

**Fixed in part.** No switch or merge relies on the background any longer, and a shortage of CPU is far less often taken for a full link.

**How it showed.** In `BenchmarkSwitchDelay` on crowded cores a pin gave up after 60 s with "still switching", and both merges after 30 s. 183 snapshots were
abandoned. [long-runs.md](long-runs.md) has a group that was switching for 2.5 minutes. Five shared cores for the 15 nodes show it, and eight did not.

**The causes.**

1. A shortage of CPU made a link look full at 10 to 20 Mbit/s (`control/capacity`). So, once, did the backlog after a cut. Two readings of a 30 to 60 ms queue were enough,
   while every other path was 10 to 40 ms late too. Snapshots to a spared site then got next to nothing, since Bulk falls to 512 B/s under a standing delay of 5 ms.
2. A site stayed spared for as long as it was behind, even after the limit was forgotten (`control/links.go`), and it stayed behind because it was spared.
3. If the group split, the right half wanted the node in the foreground, but the node refused that snapshot while its stale replica of the left half was in the
   way. Nothing told the left half's leader.
4. A merge needs every replica to have caught up, and so does a pin of the leader need that site's. Neither took one out of the background.

**The fix.**

1. A queue must now exceed what the nodes explain: the time for which the loops at its two ends have stalled, and twice the lateness between the other sites, up to 50 ms.
   What a peer sends in the 2 s after a silence of 2 s is not timed.
2. Sparing ends 15 s after the limit is forgotten.
3. The node has the replica that is in the way tell its leader, which calls `Follower.Await`. After 3 s of such calls a follower gets the foreground, for as long as they go on. If its
   link cannot keep up even then, writes are paced as for [a voter in reserve](bug-background-voter.md). So the wait is for a finite backlog.
4. A wanted merge, and a change of voters or replicas that is held, call `Await` too. A site to which the leader is pinned is never in the background.

**The tests,** all of which failed before: `sim.TestAShortageOfCPUIsNotTakenForAFullLink`, `capacity.TestLatenessEverywhereIsNotTakenForAFullLink` and `TestTheBacklogAfterASilenceIsNoQueue`;
`control.TestASiteIsNotSparedForEverOnceItsLinkHasNoLimit`; `sim.TestASwitchDoesNotWaitForItsParentsReplicaInTheBackground`; `sim.TestAMergeDoesNotWaitForAReplicaInTheBackground`, and the last case of
`control/testdata/links`.

**On real processes,** `BenchmarkSwitchDelay` ran on a machine that other work kept at a load of 20 to 200, so its delays prove little. No idle cores were to be had.

| build | cores | sites judged full | slowest pin | merges |
| --- | --- | --- | --- | --- |
| before | 8 | none | 2.7 s | 1.8 s |
| before | 5 | three, at 10 to 205 Mbit/s | gave up at 60 s | one gave up at 30 s |
| after | 5 | none | 19.7 s, while starved nodes were taken for down | 3.3 s |
| after | 5 | none | 8.2 s | 1.4 s |
| after | 10 | one, at 182 Mbit/s | 6.1 s | 0.8 s |
| after, with the later changes for four voters | 5 | none | 5.5 s | 1.3 s |

Every change was carried out after the fix. The first two of those runs still failed the benchmark, with delays of up to 2.6 s against its limit of 2, and the first for its slow pin too.

**What it cost.** Over a link that really is thin, a change that has waited 3 s takes bandwidth from that site's clients, and may slow its group's writes, until the replica has caught up.
A full link is learned later, or not at all, while nodes stall for as long as its queue is. A `Notice` and a load report each have one more field, which older builds ignore.

**What is left.** A false verdict is still possible, and nothing withdraws it sooner than before: those that were seen lasted 11 to 41 s. It can slow a site, but no longer holds up a change.
The simulation's shortage of CPU did not bring one about in 24 more cases, since there only the loops are short, and their stalls are allowed for. So
`sim.TestALinkIsNotHeldToBeFullOnceItsNodeHasCoresAgain`, which passes since [a first queue must be 100 ms](link-scheduler.md), delays a node's packets before its loop sees them, as starved goroutines of the transport would. That this is
what happens on real nodes is a guess. With a delay of 150 ms for 3 s, the link was still held to be full a minute later: `sim.TestALinkIsNotHeldToBeFullAfterPacketsHaveWaitedLongerForCores` was marked, and passes since
[a queue is weighed against what the link has delivered](bug-late-nodes-fill-a-link.md).

A pin could also hang for another reason, which has nothing to do with links: see [bug-pin-to-backlogged-site.md](bug-pin-to-backlogged-site.md).
