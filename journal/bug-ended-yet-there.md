# After "lease not found", the lease's keys were still there

**Fixed.** A node finishes a lease before it tells a client that the lease has ended.

**Who found it.** A model testing leases.

**How it showed.** After a put got `requested lease not found`, a get found the lease's key for 22 of 40 leases, and a grant of its ID was refused for 14.

**The cause.** A lease is sealed by one write, and its keys are deleted by another. Puts and renewals reported the first.

**The same mistake.** A renewal answered that a lease had ended if it had no timer, as one has none while a restore holds it. It now answers with the TTL.
A model testing this fix found that two revocations of one lease both succeeded, and that its time to live read 0 between the two writes. Those calls now finish it too.

**Cost.** Such an answer takes one more read, and perhaps a write. While the group of one of the keys is down, the put or renewal fails as in any outage.
Ending a lease in one write was ruled out in [etcd-leases.md](etcd-leases.md).

**Tests.** `etcdapi.TestALeaseIsGoneOnceAClientHearsOfItsEnd` and `ttl.TestARenewalFindsAHeldLeaseAlive`.
