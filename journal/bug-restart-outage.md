# A restart while another of three voters is down stops the group

**Fixed for a process whose machine stayed up,** by [warm restarts](warm-restarts.md). The rest of this page is from before that, and still holds of a reboot.

Two voters run with their disks, and yet the group waits until the third is back, or `recover` gives it up. It costs only time.

**How it shows.** 571 of 701 requests failed or were late until the third voter returned, and all were served within 2 s of that. The restart was by SIGTERM. The log says `reason=disk-check`.

**The cause.** A node that has restarted cannot tell that its disk is not an old copy, so it counts as a voter only once enough others have checked it.

**After a crash no fix is possible.** The two that run cannot tell this case from one in which the restarted node has an old disk, and the third has acknowledged writes that
the other lacks. Serving would lose those: see [old-disks.md](old-disks.md). `operating.TestACrashWhileAnotherVoterIsDownStopsNoGroup` shows it.

**After a clean stop, a fix was built and undone.** A voter that stopped while another was away left its term and the end of its log with the third, which repeated them to its next boot alone, within 20 s,
in place of the missing report. A boot waited 22.5 s for that third voter, in case a recovery had given it up. Groups then served, and a Spin model and hundreds of seeds held. But two scripts had nodes serve
behind a cut after a recovery, where they now wait:

- The third voter is suspended with both its clocks stopped, and a recovery gives up the two. The first then boots from its own disk. Its own wall clock can close this.
- The first boots from a copy that is too old to name the third, and a recovery gives that up. Then it boots from its own disk beside the third, all within the 20 s. Neither can know of the boot in between.
  To close this, every boot would have to wait 22.5 s before it did without a voter that was given up.

Both are far-fetched, but they lose writes and the wait loses none. It also made `recover` take 23 s in place of 4, after three nodes had been stopped in turn and the last had not come back.

**The test.** `operating.TestACleanRestartWhileAnotherVoterIsDownStopsNoGroup`.
