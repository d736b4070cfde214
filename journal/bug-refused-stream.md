# A call to a missing streaming service sometimes ended with `EOF`, and no reason

**Fixed.** `Watch` and `LeaseKeepAlive` were refused before their request had been sent.

**How it showed.** `TestMissingServicesSaySo` failed once in CI, and then in about one run of 250 under the race detector: `KeepAliveOnce` returned `io.EOF`.

**Cause.** The node refused such a stream as soon as it was opened. If the refusal arrived before the client had sent its request, gRPC's `Send` returned `io.EOF`, which etcd's client passes on.

**Fix.** The node reads the stream's first message, and then refuses it.

**Test.** `TestAMissingStreamIsRefusedOnlyOnceItsRequestHasBeenSent` in `etcdapi`. The first test, unchanged, then passed 3,000 runs of 3,000.

**Cost.** A stream on which nothing is sent stays open, as it does in etcd. It is counted towards its connection's memory, and is ended if that is short.
