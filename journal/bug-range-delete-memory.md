# Range deletes take memory without bound, and again at every start

**Open.** 68,000 range deletes with bounds of 8 KiB took a node with no keys to 1,641 MiB under `--memory-mib 1088`, and to 1,684 MiB when it restarted.

It takes long keys, or millions of deletes within one retention. By reading, it grows on every replica at once, and a node that has restarted collects nothing for a
retention, so a kill for want of memory would repeat.

**The cause.** `mvcc` keeps each recorded deletion on the heap, with both its bounds, until it is collected, and loads them all at a start. Nothing counts them.

**A fix,** not tried. Count their bytes. Past a budget, write tombstones instead for up to some thousands of keys, and have leaders refuse wider deletes with "too many requests".

**The test.** `operating.TestRangeDeletesStayWithinTheMemoryLimit`. It stops after 90 s, which on a crowded machine is too soon for the bug to show.
