# A starved processor stayed slow after its fault had ended

**Fixed, in the simulation.** The store was not at fault.

**How it showed.** Once rows had checksums, seed 18 of `TestCongested` played differently, and a request had no answer 50 s after the last fault.

**The cause.** A node was slowed 2,000 times until 130 s. At 127 s it took in 13,755 messages, and was charged for them all at that speed, so it did nothing until 185 s. The fault lasted 55 s longer than the seed said.

**The fix.** When a slowdown ends, the rest of the work in hand is done at full speed. The seed, its faults and its limit are unchanged. We did not instead lengthen the wait, which would have eased the check of every seed.
