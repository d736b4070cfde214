# A switch sticks for minutes, while a replica starves in the background

**Open.** A link with no cap is judged full, its site is spared, and pins and merges that need that site then do not end.

**How it shows.** In `BenchmarkSwitchDelay` on crowded cores a pin gave up after 60 s with "still switching", and both merges after 30 s. 183 snapshots were
abandoned. [long-runs.md](long-runs.md) has a group that was switching for 2.5 minutes. On quiet cores it did not recur in three runs.

**Three causes,** of which the first is the root:

1. A shortage of CPU makes a link look full at 11 to 20 Mbit/s (`control/capacity/blame.go`). So, once, did the backlog after a cut. Snapshots to a spared
   site then get next to nothing, since Bulk falls to 512 B/s under a standing delay of 5 ms (`transport/window.go`). Each is abandoned in 1 to 4 s
   and barred for 10. A merge needs every replica to have caught up. `sim.TestAShortageOfCPUIsNotTakenForAFullLink` shows the verdict.
2. A site stays spared for as long as it is behind, even after the limit is forgotten (`control/links.go`), and it stays behind because it is spared.
   `control.TestASiteIsNotSparedForEverOnceItsLinkHasNoLimit`.
3. If the group splits, the right half wants the node in the foreground, but the node refuses that snapshot while its stale replica of the left half is in the
   way (`reconfig/install.go`). Nothing tells the left half's leader. `sim.TestASwitchDoesNotWaitForItsParentsReplicaInTheBackground`.

**A fix.** For 1, not tried: withdraw a verdict if the queue does not fall within 2 s of sparing and pacing; do not measure capacity by the backlog after a
silence; after two abandoned snapshots send the next in the foreground; and count a wanted merge as a need. For 2, end the sparing 15 s after the
limit is forgotten. For 3, have the node's notice tell the left half's leader that somebody is waiting. Trials of 2 and 3 passed their tests and the thin-link
ones, but were not confirmed on real processes. In that of 3 each refused offer renewed 2 s in the foreground, with no limit, over a link that may really be thin.
