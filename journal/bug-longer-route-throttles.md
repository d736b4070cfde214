# A longer route held every connection to 30 kB/s

**Fixed, by undoing the change that caused it.** A model testing [the bound on deep buffers](bounding-deep-buffers.md) found it. No release had it.

**How it showed.** Three sites 60 ms apart took 300 kB/s of puts. Their links got 250 ms longer each way, with no limit on their rate. Twenty seconds later every put failed at every site.
If only one site's links got longer, about 90% of puts failed at the other two as well.

**Cause.** The bound measured a queue from the least round trip of five minutes, so it took the added delay for one, and shrank each connection's limit.
It would have discounted the delay once a limit reached its floor of 4 KiB. But the bonus that shared a link among connections kept the limit above that, at about 18 kB. Jitter did the same in the package's model.

**Fix.** Commit e47ef87d is reverted. [Three repairs failed](bounding-deep-buffers.md#why-it-lost).

**Cost.** The bugs behind deep buffers that it had mended are open again, and three tests have their marks back.

**Test.** `transport.TestALongerRouteDoesNotThrottleAConnection`, on real sockets.
