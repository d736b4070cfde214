# A node that refused all clients still served watches and changed its users

**Fixed.** Every service reaches the loop through one type, `node.clientLoop`, which asks whether the node may answer.

**Who found it.** A model testing watches. Writing the test for every service showed the second half.

**How it showed.** `init` was run by mistake, the true cluster came back, and the node logged "refusing all clients". It went on creating watches and sending notices of progress, which passed a put that the true cluster had acknowledged.
The watcher later resumed there, and never got that put. The node also acknowledged `RoleAdd`, and listed its users.

**The cause.** The test for a second cluster was copied into five entry points, and missing from two: the watch hub and the guard of the rules.

**The fix.** The copies are gone. Finding a second cluster also ends the open streams, with an error after which clients resume elsewhere.

**The same mistake.** A page of a range took its bookmark, and counted keys, before its caller was checked. That showed nothing, but let a stranger make work. It now asks first.

**Tests.** `operating.TestEveryServiceOfASecondClusterRefuses` and `etcdapi.TestAStrangersPageReadsNothingAndTakesNoBookmark`. Both failed before.

**Cost.** None measured apart: a request loads two atomic values, where it loaded one.
