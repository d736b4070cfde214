# Long leases could end early

**Fixed.** There were two causes.

**A fast clock.** A model reading the design found that the margin for a clock that is 5% fast stopped at a second. So a lease of 300 s could end after 287 s, and its lock have a second holder.
The margin is now 5% of any TTL. The cost is that a lease of an hour ends three minutes late, where it was a second.
Asking the wall clock too would not help: with no time service it is as fast as the monotonic one, and it may be stepped.

No fix is possible for that lateness. Take two runs in which all the nodes' clocks read the same, but are right in one and 5% fast in the other. No node can tell them apart, so a lease ends at the same reading in both.
It may not end before 105% of its TTL by the fast clocks, and so is 5% late by the right ones. `ttl.TestALongLeaseEndsWithinSecondsOfItsTTL` is marked as failing.

**An overflow.** A model checking the record of requests saw a lease of the greatest TTL end at once, on nodes whose clocks said that they had been up for four years.
That TTL is 285 of the 292 years that an instant can count. The sums now stop at the last instant, and a TTL that is read from a row is kept within its bounds.

**Tests.** `ttl.TestALongLeaseLastsItsTTLByAFastClock` and `TestTheLongestLeaseLastsWhateverTheClockReads`.
