# On slow disks a replica fell seconds behind its own log, and writes were refused

**Fixed.** A test of the simulation failed on one build, and a model traced it on other seeds.

**How it showed.** Every use of every disk takes 300 ms, under 1,000 puts a second. On 1 seed of 30, 18 puts were refused. The leader had their predecessors' acknowledgements, but applied them up to 3 s later, so `Gate.LogDelay` refused new ones.

**The cause.** An entry waits while its key is being prefetched. It did so even if its own prefetch was over, and a newer entry had asked for the key again.
Each such wait stopped the group for one more read of the disk.

**The fix** (`readpool/entries.go`). An entry that is over 250 ms old, and whose prefetch has ended, waits for no other.

| simulated puts | mean | slowest |
| --- | --- | --- |
| before, 30 seeds | 0.92 to 1.21 s | 2.2 to 4.4 s |
| after, four seeds with the one that failed | 0.69 s | 0.92 to 0.95 s |

**Tried.** Having no entry of that age wait gave the same. But the loop would then read all the keys of a large batch itself.

**Cost.** The loop may read such a key itself, as it does any other that has left the cache. The simulation charges nothing for that, so a real node gains less. That was not measured.

**Test.** `sim.TestDisksThatAreSlowHoweverLittleTheyWriteHaveNothingRefused` now allows a put 1.5 s. Without the fix one takes 2.4 s.
