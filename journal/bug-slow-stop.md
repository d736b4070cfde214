# A node that waited for a silent voter could fail to stop gracefully

**Fixed.** Its calls to that voter now end when the node stops.

**How it showed.** `TestNodesThatWereGivenUpServeNothingWhenTheyRestartBesideOneThatRanOn` failed in 2 runs of 16, as its lab was stopping: a node exited with status 1, saying
"gave up a graceful stop after 12s; check the disk". The disk was sound. Nothing was lost, since the log has everything.

**The cause.** A node calls the voters that it waits for twice a second, to learn whether they have come back empty (`node/empty.go`). A call to one that is cut off or paused takes 2 s. After that
both the next tick and the stop were ready, and `select` chose between them at random. So each further 2 s had a chance of one half, and six rounds used up the time for a stop.

**The fix.** The calls take a context that ends with the loop. The node's other periodic tasks were read for the same fault: they call nobody, or already end with the loop.

**Cost.** None.

**The test.** `node.TestAStopDoesNotWaitForACallToASilentVoter`, which makes one call last long enough to show it every time.
