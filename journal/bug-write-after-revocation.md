# A write was applied after its revocation had returned

**Fixed.** The case [during an upgrade](#during-an-upgrade), and its test, went when [v0.2.0 ceased to run beside new nodes](oldest-version.md). Found by a model listing the store's assumptions.

**How it showed.** A user had 100 contending transactions under way, and was deleted. 87 took effect after the deletion had returned. On etcd none would.

**Cause.** A write is judged once, by the node that receives it. A revocation waited only until every node had read the new rules.

**Fix.** Each node counts the writes that each user has under way. It confirms a change only once those of the users who lost a right have ended. Until then it says so, and the revocation keeps waiting.
Other users' writes are not waited for, so one group that is down does not slow every revocation.
At first `Lock`, `Campaign`, `LeaseGrant` and `LeaseRevoke` were not counted, and a model testing the fix saw campaigns write 1.9 s late.

**Cost.** With Auth off, a write makes two more atomic additions. With it on, it takes a lock twice. Neither was timed.
If the user's writes are stuck, a revocation takes as long as they take to time out, and `etcdctl` may be told `the change is saved`.

## Silent nodes, and writes that had timed out

A silent node was waited for only until its copy of the rules expired. One was paused under 100 writers while their user was deleted. In three tries of six, from 1 to 40 puts took effect once it resumed.
A write whose client had been told that its outcome was unknown could also be applied later.

**Fix.** Each request names the last revision that it may have, and a leader refuses it after that (`spec/warrant.pml`). That is at most a term after its node last read rules which permit it.
The revocation waits for that term anyway, and now does so in cluster time too. A node that answers counts an abandoned write until its revision has passed, and allows for those of its last boot.
The coordinator asks for a new limit at each attempt, so a slow write that is still permitted is tried again. One whose user has lost a right gets etcd's `revision of auth store is old`.

**Considered.** To wait for a silent node's writes to time out would add 7 s to each revocation beside a dead node, and would miss requests that it had already queued for sending.
A limit that is fixed when the write is judged would fail every write that waits 3 s for admission.

**What the fix broke.** A model testing it found that with Auth on, a put which took 3 s to cross a slow link never succeeded. So a request also names the version of its rules.
A leader logs a late one if its own node holds a lease on rules that are no newer. A revocation waits for that node too.
Any change of the rules still had such a write sent again. [Now a grant does not](bug-slow-put-sent-twice.md).

**Cost.** A request to a leader is about 13 bytes longer. Log entries are the same.
A revocation can wait 3 s after a write was abandoned or a node restarted, and `auth enable` 7 s.
When the cluster time leaps by more than a term, writes wait for their node to read the rules again, even with Auth off.

**Limits.** Earlier releases ignore the field, so every node must have been upgraded. The leader's cluster time had to be within 0.1 s of the others', [which is no longer so](revocations.md).
A renewal is checked only on arrival, as in etcd.

**Tests.** `TestARevocationOutlastsTheWritesOfASilentNode`, and the others in `auth/writes_test.go`, `sim/warrant_test.go` and `operating/revoked_writes_test.go`.

## During an upgrade

A model testing Auth saw a put take effect 1.1 s after its revocation had returned, in 1 of 78 revocations. Three of five nodes ran v0.2.0, and a cut was one-way. That run was not traced.

v0.2.0 confirms a change without waiting for its writes, names no last revision in its requests, and ignores that of others. No change to this release makes it do so, and none was tried.

`TestARevocationOutlastsTheWritesOfAnEarlierRelease` is marked. It shows the first of those three, with a stand-in for the old node.
