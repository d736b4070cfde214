# A revocation beside a paused node took over 3.2 s

**Superseded:** the reads described here were deleted in favour of [a poll](revocations.md).

**Fixed,** from cluster version 15, by [a later design](revocations.md) that replaced the reads described here. Found by a model checking [the promises](fifteenth-audit.md).

**How it showed.** It took 3.3 to 3.9 s, where 3.2 are promised.

**Cause.** The wait for the silent node's lease alone took 3.17 s. It begins once the change has been committed, and the rules were first read. Both cross the network.

| `user delete` just after a node is paused, through each node once | five regions | three sites, 10 ms apart | the paused node led the system group (five, three) |
| --- | --- | --- | --- |
| before | 3.72 to 3.89 s | 3.19 to 3.21 s | 3.80, 3.61 s |
| with no read first | 3.27 to 3.33 s | 3.18 to 3.19 s | 3.79, 3.58 s |
| **and a lease of 2.8 s** | 3.06 to 3.13 s | 2.97 to 2.99 s | 3.56, 3.33 s |
| or one of 2.5 s | 2.74 to 2.80 s | 2.66 s | 3.38, 3.05 s |

**Fix.** A change that takes a right away is first tried on the node's leased copy. Its write was always conditional on that being current.
The lease is 2.8 s, and is renewed every 0.3 s. So it has 2.5 s left when a renewal begins, as it had with 3 s and 0.5 s. Until `finalize`, a revocation still waits for a lease of 3 s.

**Cost.** With Auth on, each node makes up to 3.3 small quorum reads a second, where it made 2. One whose reads take over 0.3 s has up to 0.2 s less in hand.
A revocation just after a change through another node makes one write in vain.

**What the fix broke.** Only the read had asked whether the node was cut off. A model testing the fix sent a revocation to a node 2.0 to 2.3 s into a cut, while its lease was still valid.
It timed out after 8 s, and took effect at the heal. A node that is cut off now reads first, and so says `no leader` in 0.2 s (`TestACutOffNodeRefusesARevocationThoughItsLeaseIsValid`).

**What was left.** If the silent node led the system group, the change first waits for the failover. That may take 2 s, so only a lease of about 1 s would keep the bound.
But the lease must outlast that same failover, or every request of every node would wait for it. That is the worse fault, so the last row was not kept.
A revocation also has to read first if its node has yet to see the last change, which takes up to a second.

**Tests.** `TestAWholeRevocationBesideASilentNodeTakesNoLongerThanWasPromised` and `TestARevocationDuringAFailoverTakesNoLongerThanWasPromised`.
