# A flood of batches delays a light client of a node with one core

**Open.** Found by [the twelfth audit](twelfth-audit.md#what-was-broken), whose scenario `overload` keeps 16,000 batches open at such a node, and later kills another.

These runs of it were on four cores that other work shared, in this order.

| build | a light client's slowest: flood at one node | at all three | through the kill | the killed node is ready after |
| --- | --- | --- | --- | --- |
| with the fixes to [dials](bug-redial-storm.md), [pacing](bug-election-storm.md#a-voter-that-is-far-slower) and [admission](bug-slow-disk-collapse.md) | 3.0 s | 1.8 s | 1.9 s | 5 s |
| 87ac63d7, without them | 1.0 s | 1.6 s | 5.8 s, and 24 failed | 59 s |
| with them | 1.0 s | 1.9 s | 3.1 s, and 26 failed | 13 s |

So the slow restart did not show with those fixes. We did not find which one helped, and the build had others too. The delay is no better.

**The likely cause,** from reading: every client's requests pass the loop's one queue of 8,192, in order of arrival, before they reach the fair queue. They also share one thread with the decoding of the flood.
Nothing was tried. Having connections take turns in that queue would be the first thing.

**Test.** `limits.TestAFloodOfBatchesHoldsUpNoLightClientOfANodeWithOneCore` is marked. Its light client waited 1.04, 1.3 and 4.7 s in three runs, where 1 s is allowed, so it may pass on a quick machine.
