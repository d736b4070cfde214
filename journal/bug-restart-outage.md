# A restart while another of three voters is down stops the group

**Open.** Two voters run with their disks, and yet the group waits until the third is back, or `recover` gives it up. It costs only time.

**How it shows.** 571 of 701 requests failed or were late until the third voter returned, and all were served within 2 s of that. The restart was by SIGTERM. The log says `reason=disk-check`.

**The cause.** A node that has restarted cannot tell that its disk is not an old copy, so it counts as a voter only once enough others have checked it.

**After a crash no fix is possible.** The two that run cannot tell this case from one in which the restarted node has an old disk, and the third has acknowledged writes that
the other lacks. Serving would lose those: see [old-disks.md](old-disks.md).

**After a clean stop there is one,** not tried. A node that stops gracefully sends its last count of syncs, and a peer that has not itself restarted vouches for a boot from that count. A mark on the disk would prove
nothing, as a copy has it too. `spec/restart.pml` must check this first.

**The test.** `operating.TestACleanRestartWhileAnotherVoterIsDownStopsNoGroup`.
