# A restart while another of three voters is down stopped the group

**Fixed in part.** After a clean stop of up to 20 s the group now serves; after a crash no fix is possible, and it still waits for the third voter or `recover`.

**How it showed.** 571 of 701 requests failed or were late until the third voter returned, and all were served within 2 s of that. The restart was by SIGTERM. The log says `reason=disk-check`.

**The cause.** A node that has restarted cannot tell that its disk is not an old copy, so it counts as a voter only once enough others have checked it. Of three voters, that is both.

**After a crash no fix is possible.** The two that run cannot tell this case from one in which the restarted node has an old disk, and the third has acknowledged writes that
the other lacks. Serving would lose those: see [old-disks.md](old-disks.md). `operating.TestACrashWhileAnotherVoterIsDownStopsNoGroup` is marked as expected to fail.

## The fix

The last thing that a node does in a clean stop is to leave its *last word* in each group of three voters of which one is away: its term, and the end of its log.
The other voter, its *confidant*, keeps that in memory, and adds it to its report. The word stands in for the report of the third voter. Nothing is assumed about
the disk: the new boot catches up with the word before it votes or answers. `spec/lastword.pml` loses a write or has two leaders without any one of these rules.

- **One confidant, and only the next boot that it meets.** With three voters no boot can count without asking the confidant, so the word is true until then.
- **The voters have not changed.** With five, a boot could count without it.
- **A word lasts 20 s, and a boot waits for that or for its confidants,** whose names are synced before the words are sent. A recovery may give the confidant up, and it
  would then vouch for a copy of the disk from before. No rule without a clock can prevent that, since the confidant hears the same in both cases. A leap of its wall clock ends the word too.

## What failed, on paper

*Sending the last count of syncs to every peer,* and letting any vouch for a boot from that count. One boot can use one peer's word and make promises, and a copy of the disk then use
another's (`one_confidant`). A count does not tell two histories apart, either.

## The tests

`operating.TestACleanRestartWhileAnotherVoterIsDownStopsNoGroup`, and `faults.TestACopyFromAfterACleanStopLosesNothing`. In `lab/sim/lastword_test.go`, the seeds of `TestCleanStops` draw
stops, crashes and cuts beside copies that nobody notices, and there is a script for each rule above. Every other seed's clean stops leave last words too.

## What it cost

- Such a stop takes a sync and a second longer. One with every voter well is as before.
- If the confidant is away too when the node boots, that takes part in no group for 22.5 s, where it waited 1.5 s.
- One new message, and one new field each in a report and in the log's record of other nodes. An older node ignores them, and the group then waits as before.
- Beside a confidant that was given up within 20 s, and is frozen with *both* its clocks stopped, a copy of the disk from before that recovery is not covered.

## What is left

The group still waits if the stop lasts over 20 s, the third voter fails only after it, the confidant restarts or the node boots twice, the voters were changing, or the word is lost, since
nobody acknowledges it. So does a group of five with two voters away.
