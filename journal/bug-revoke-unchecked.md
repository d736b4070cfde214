# A revocation deleted a key that its user could not write

**Fixed.** The write that follows the check of a lease's keys fails if such a key has been attached since, and the check is repeated.

**Who found it.** A model testing the front end.

**How it showed.** Bob revoked a lease while Alice attached her key to it. Both succeeded in 32 of 300 rounds.

**The cause.** The check and the seal were separate transactions, with no condition between them. So were the check and the write of a put with a lease.

**The fix.** Index rows are named by their keys, where they were named by a hash. So the rows that a user may not write form a few ranges, and its write compares their revisions.
The check reads only those ranges too. Before, each put read the lease's whole index. `spec/ttl.pml` has the rule. Earlier releases never look inside a row's name, so both kinds can be mixed.

**What else was considered.** Comparing the whole index is simpler, but any steady stream of permitted puts would then starve a revocation, and each other.
A renewal needs no condition, since it can be ordered before the put. `LeaseTimeToLive` checks each key as it lists it, and `LeaseLeases` shows no key.

**Cost.** An index row is longer by its key, up to 256 bytes. Confined keys, and those that an earlier release attaches, still have hashed rows. A restricted user's revocation compares all of those,
and is refused beyond about 100,000 of them.
When a policy confines a key that is attached already, the deletion of its old row names it once more, in sites that had logged it before.

**What the fix broke.** A model testing it found that a user's own puts of confined keys starved its revocations, and that with 80 writable ranges its own puts failed each other.
A restricted user then marked such rows with a hash of its rights, and left those out. Puts by a user with other rights still starved it.

**The fix for that.** A revocation that has failed once takes a *turn*: a row that makes others' puts with that lease wait (`ttl/attachlock.go`). Its next attempt meets a still index, whoever the writers are. The marks are gone.
Safety still rests on the comparison alone, so a put that has waited 3 s ends the turn, and a node of an earlier release may ignore it.
Comparing the forbidden keys themselves would be exact, but is refused beyond 100,000 keys in a group. Sealing first cannot be undone.

A put takes no turn, since many of one user's would queue. It leaves out 32 ranges by name, and 128 over all its leases. Leaving out all of 80 made groups admit one such put at a time, and 1 of 160 was refused.
If it failed, it checked the keys again, and then compared only the ranges in which no key is allowed. Under Auth a put with a lease can wait for about two writes of a call that has a turn.

## A put could still miss a forbidden key

A model reading that fix found the gap. A put never compared the rows of confined keys. Once it had been overtaken, it also skipped those between its user's ranges beyond the 32nd.

**The fix.** A put's first attempt compares all those rows. If it fails, or would itself write one, its user joins the lease's *claim* (`ttl/writerlist.go`, `spec/claim.pml`).
That has a row for each set of rights, and a head. Whoever attaches a key that one of them may not write deletes the claim in the same transaction.
So a claimant compares two rows, and no put of an allowed key can fail it, whoever makes that.

At first one row listed all the users. They joined one at a time, and a model testing that had 100 of 372 puts by 30 users refused.
Turns for puts, shared by users with equal rights, were considered. Each contended put would take three writes, and two users on one lease would wait for each other.

**Cost.** Every put with a lease compares one more row. On a lease that has a claim, a put takes one or two more reads, and most by other users a failed write too.
A node of an earlier release heeds no claim, so the gap is closed once every node has been upgraded.

**Tests.** `etcdapi.TestAKeyThatIsAttachedAfterTheCheckIsCheckedToo`, `etcdapi.TestAUserWithManyRangesIsNotFailedByItsOwnPuts`, `etcdapi/clearance_test.go`, `etcdapi/claim_test.go` and `ttl/vet_test.go`.
