# The tests of thin links pass on an eased workload, and on chosen seeds

**Open.** They claim more than the store does. The cause is [how it treats thin sites](bug-thin-site.md), and mending that is the fix.

- **`outpost-survey` is eased.** After a collapse, Perth's reads in the quiet phases were cut from 500 a second to 50, and only the surges were restored ([test-changes.md](test-changes.md)).
  `sim.TestTheOutpostSurveyAsFirstWrittenRecovers` puts them back, and the store does not return to its quiet level. Even as it stands, at a tenth of its rate and half its length,
  the workload fails 17 requests on seed 1.
- **Each test in `lab/sim/collapse_test.go` runs one seed.** The far leader fails on 3 of 16 (`TestAFarLeaderLeavesOnEverySeed`), and the import on 2 of 8
  (`TestAnImportLeavesNoThinSiteBehindOnOtherSeeds`). On seed 3 the bloated hub had a quiet mean of 24.5 ms against a limit of 21.4 (`TestABloatedHubKeepsItsMeansOnAnotherSeed`).
  Since [one cause was mended](bug-unknown-downlink.md) it fails 1 seed of 16, and that entry has later figures for the other two.

With the fixes to [the far leader](bug-far-leader.md) and [the import](bug-stranded-by-a-move.md), no request fails on seeds 1 to 16 of either, nor of the fair or the bloated hub. The far leader fails 1 seed of 36,
and the import 1 of 48. The fair hub misses a mean on seed 16 (24.1 ms against 22.2), which has not been traced. The bloated hub passes all 16, where seed 13 had 22.8 ms against 21.4.

What a seed does changes with every change to the protocol, so these tests only log their outcome. One that passes does not show that the bug is gone.

With [the link scheduler](link-scheduler.md), none of those three tests showed its bug, so other seeds were tried. The far leader failed over 300 requests on 2 of 23, and its test now begins with one of them.
The import passed all of 24, and the bloated hub all of 6. That is too few to show that a bug of one seed in 48, or in 16, is gone.

**The bloated hub no longer depends on its seed.** [Its import escaped its pacing](bug-import-escapes.md). It now passes all of seeds 1 to 15, and neither of its tests is marked.
