# A write was applied after its revocation had returned

**Fixed for nodes that answer.** Found by a model listing the store's assumptions.

**How it showed.** A user had 100 contending transactions under way, and was deleted. 87 took effect after the deletion had returned. On etcd none would.

**Cause.** A write is judged once, by the node that receives it. A revocation waited only until every node had read the new rules.

**Fix.** Each node counts the writes that each user has under way. It confirms a change only once those of the users who lost a right have ended. Until then it says so, and the revocation keeps waiting.
Other users' writes are not waited for, so one group that is down does not slow every revocation.
At first `Lock`, `Campaign`, `LeaseGrant` and `LeaseRevoke` were not counted, and a model testing the fix saw campaigns write 1.9 s late.

**Cost.** With Auth off, a write makes two more atomic additions. With it on, it takes a lock twice. Neither was timed.
If the user's writes are stuck, a revocation takes as long as they take to time out, and `etcdctl` may be told `the change is saved`.

**What is left.** A silent node is waited for only until its copy of the rules expires. One was paused under 100 writers of single puts while their user was deleted. In three tries of six, from 1 to 40 puts took effect once it resumed.
A write whose client was told that its outcome is unknown can also be applied later. Renewals of leases are not waited for.

To wait for a silent node's writes to time out would add 7 s to each revocation beside a dead node, and would miss requests that it had already queued for sending.
A whole fix has each request carry the version of its rules, and each leader refuse an old one. That changes the wire format and every write's retries, and has not been built.

**Tests.** `operating.TestNoWriteTakesEffectAfterItsRevocationHasReturned` and `auth.TestAChangeWaitsForTheWritesThatItForbidsAndNoOthers`. `auth.TestARevocationOutlastsTheWritesOfASilentNode` is marked.
