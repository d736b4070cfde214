# `chaos` passed a store that acknowledges writes without waiting for its readers

**Fixed.** Every run now ends in a second, small lab, in which such a store gives a stale read for each write.

**How it showed.** With the wait for readers taken out of `replica/stability`, `chaos` kept every row and exited with 0. This was a gap in the checks, and no fault in the store.

**The cause.** On one machine the clocks agree. A read waits for its revision to be closed, and that alone brings it every acknowledged write. Only the simulation's `TestLagging` took that help away.

**The fix** is `lab/chaos/readers.go`. Its nodes start every read 5 s in the past, by the hidden flag `--read-lag`. Two sites are 2 ms apart, and the third, a reader, is 200 ms from both. A write at the leader
is read back there at once. One that did not wait for the reader is acknowledged about 95 ms before it arrives. There are 20 such rounds, and one counts only if the far site is listed as a reader, both requests
are answered, and a read of another key shows the lag in its header. Two more follow with the reader cut off.

**The tests.** `chaos.TestChaosDoesNotMissStaleReaders` plants the bug, and runs the command that used to miss it. `TestWritesWaitForAFarReader` has the real build.

**What it cost.** About 13 s more for each run. A build from before the flag cannot lag, so `--binary` needs `--readers=false` for one.

**What was dropped.** A flag that makes the whole of a run lag. With that the planted bug gave 6 stale reads in 35 s, so it could be missed by chance, and the run could check nothing between unrelated keys.
Tried once, the real code gave no wrong answer so in 271,367 requests with 50 faults.

**What is left.** The small lab has no switch, restart or quorum read. Only the simulation checks those with no help from the clocks.
