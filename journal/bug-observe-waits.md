# A new `Observe` waited for ever at a site that was cut off

**Who found it.** A model checking a record of requests against the promises.

**How it showed.** Every other call got "no leader" within half a second, so that its client could try another node. This one got nothing.

**The cause.** An observer had been made to outlast outages, as a watch does, and its first read went the same way.

**The fix.** That read is an ordinary one again. It costs nothing.

**Test.** `etcdapi.TestANewObserverIsRefusedInAnOutage`.
