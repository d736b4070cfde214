# A disk that was set back during `finalize` could take new entries unmarked

**Fixed.**

**Who found it.** It was left open with [the cluster version](cluster-version.md).

**How it showed.** In a test of the transport, a packet reached a node whose floor was below its sender's. An old build would have opened that disk, with entries that it does not know.

**The cause.** A listener took the dialler's floor only in the handshake, and a connection outlived a rise of that floor.

**The fix.** The check before each write to a socket asks whether the listener is known to have the sender's floor, and no longer whether its build knows it. Otherwise the link dials again.

**Cost.** Each link reconnects once during `finalize`.

**Test.** `transport.TestAListenerThatIsConnectedAlreadyTakesARaisedFloorFirst`.
