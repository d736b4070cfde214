# A new leader stalled on a long queue for one lock

**Found** by `limits.TestAFloodOfAnyMethodHoldsUpNoOtherUser`, once, in a run of the whole suite. The group changed leaders just after a flood of `Unlock`. Each of two new leaders
then went unheard for 1.8 s, and was voted out.

**Cause.** Several hundred prepares waited for one lease's rows, and a new leader is given all of them at once. Two things then took quadratic time, within one turn of its loop.

- Each prepare counted all the older ones, through a set that kept them distinct. Only the first 32 decide anything.
- Each refusal or resolution that was applied went through the whole queue, and asked of every waiter whether it was doomed.

**Fix.** `locktable` applies the cheap test of age before the set, and stops counting at `ShedBehind`; the longest wait is still exact. Once it has gone through 2,048 waiters since
the last tick, a wake is left for the next tick, as those of crowds already were. The first is still quadratic, at one comparison a pair.

**Measured** on three nodes of four threads, with the test's floods of `Lock`, `Unlock` and `LeaseGrant` in turn for 14 s, and a pin to another leader about every second.
A sampler noted the loop's stack every 40 ms, in any turn of over 100 ms. There was one run of each, on a machine with a load of about 50.

| | samples | longest turn seen, ms |
| --- | --- | --- |
| before | 45 | 686 |
| with the bound on wakes | 23 | 661 |
| with both | 5 | 190 |

The stall of 1.8 s itself was not reproduced. `locktable.TestABurstOfWakesGoesThroughALongQueueOnlyAFewTimes` and `TestAPrepareCountsALongQueueOnlyAsFarAsItMatters` fail without the fix.
