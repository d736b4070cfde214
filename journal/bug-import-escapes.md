# Behind a deep queue, an import stopped waiting for the site that it had flooded

**Fixed.** A model that read the changes to tests asked why `TestAThinHubDoesNotCollapse/bloated` had lost two of its limits.

**How it showed.** Just after the import, the simulated mean was up to 72 ms, against a limit of 21.4. Three of 12 seeds missed a limit at 87ac63d7, and seven at a479a31d.

**The cause.** An import waits for a replica behind a slow link, unless that node has been down for a second. The import's first entries filled the queue to the hub,
and the hub's own batches filled the one back. Its heartbeats still came, but answered none for over 2 s, so it counted as down. After one second, every waiting batch was let in.
The load then ended with the hub about 10 MB behind.

The seeds that passed seem to have had a batch that came after the hub was back, which held the load open until it had caught up. That was chance.
We had suspected [vouching](vouching.md) of the rise from three to seven. We did not test that commit alone, since this cause is older and its fix mends every seed.

**The fix.** An import also waits for a node that is down but still heard, for up to 4 s (`MayBeQueueing` in `liveness`).
All of seeds 1 to 15 now keep every limit. The first phase has 14.7 to 20.7 ms, and the quiet level 11.3 to 12.9, against a limit of 15.

**Cost.** That load takes 22 to 36 s, where it could end in 5. If a node behind a slow link really goes deaf, large batches of new keys wait 4 s for it in place of one.

**Tests.** `sim.TestAThinHubDoesNotCollapse/bloated` has its limits back, and fails without the fix. `sim.TestABloatedHubKeepsItsMeansOnAnotherSeed` is no longer marked.
