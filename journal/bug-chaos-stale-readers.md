# `chaos` passes a store that acknowledges writes without waiting for its readers

**Open.** This is a gap in the checks, and no fault in the store: no test of real processes would notice if leases or the stability rule broke.

**How it shows.** With the wait for readers taken out of `replica/stability`, `chaos` keeps every row and exits with 0. `chaos.TestChaosDoesNotMissStaleReaders` plants that bug.

**The cause.** On one machine the clocks agree. A read waits for its revision to be closed, and that alone brings it every acknowledged write. Only the simulation's `TestLagging` takes that help away.

**A fix,** not built. Give nodes a hidden flag for the knob `ReadLag`, and `chaos` a flag `--lagging` that sets it and skips the check of headers against real time. Built with a lag of 5 s, the
planted bug gave 6 stale reads in 35 s. The real code, built so, gave no wrong answer in 271,367 requests with 50 faults.
