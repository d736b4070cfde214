# The simulation held a read's header to more than is promised

**Fixed.** The fault was in the checker, and the store was right.

**How it showed.** A seed of `TestSeeds` failed with `a revision does not follow real time`. A transaction of comparisons and gets failed its comparison. A get through another node,
3 ms later, had a header 1 ms lower. The two cluster times were 4 ms apart, which is within ε, and the get saw the write that had failed the comparison.

**The cause.** For a failed comparison with no `else`, the checker took the header as disclosed. A transaction that could have written does wait out its header. One that only reads waits out
the versions that it depends on, and [its header may be up to ε above a later one](../docs/promises.md#revisions-and-order). The workload makes such a read only by chance, and seldom.

**The fix.** Such a read discloses the newest version of any key that it compares (`refutedAt`). Every other answer is held to what it was.

**The test.** Seed 700881, on commit 15aff0a, fails without this change and passes with it. Later commits draw another schedule from it.

**Cost.** None.
