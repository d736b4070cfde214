# A clean stop closed connections that it had greeted

**Fixed.** A connection that has been greeted is closed only after its client has been told which calls were taken.

**Who found it.** CI: `TestARollingRestartFailsNoWriteOfAClientWithEveryEndpoint` failed one put of 1,664 with "error reading from server: EOF".
A model reading the code found the first cause below. A model testing the front end saw one put of 198,457 get EOF after a GOAWAY.

**The causes.** A client sends its request once it has the server's SETTINGS, and may send it elsewhere only after a GOAWAY that leaves it out. Three paths closed a greeted connection without that.

1. `Divert` arms a function that closes the connection when the gateway stops, and ignored whether it had fired. If the first bytes came at that moment, the connection was greeted and then closed.
   The close runs on a goroutine of its own, so it may come before the first GOAWAY or after it. That would explain both sightings, but the second was never reproduced.
2. Without TLS, the listener closed every connection that had made no request 1 s after it was itself closed. A first request that lost packets had held up for that long got EOF after the first GOAWAY.
3. The server waited 5 s for a client to acknowledge the first GOAWAY before it sent the last, but the node closes everything after 3 s.

**The fix.** `Divert` drops a connection whose closing has begun. The listener leaves greeted connections to their server. The wait is 2 s, and the node's is derived from it.

**Tests.** `etcdapi.TestAConnectionThatAStopIsClosingIsNotServed` makes the first race happen every time. `operating.TestAStoppingNodeTellsAGreetedClientWhatBecameOfItsPut` has the other two on a real node. Both failed before.

**Cost.** A greeted client that stays silent can delay a stop by 3 s, as one that had made a request always could.
