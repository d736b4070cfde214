# A revocation deleted a key that its user could not write

**Fixed.** The write that follows the check of a lease's keys fails if such a key has been attached since, and the check is repeated.

**Who found it.** A model testing the front end.

**How it showed.** Bob revoked a lease while Alice attached her key to it. Both succeeded in 32 of 300 rounds.

**The cause.** The check and the seal were separate transactions, with no condition between them. So were the check and the write of a put with a lease.

**The fix.** Index rows are named by their keys, where they were named by a hash. So the rows that a user may not write form a few ranges, and its write compares their revisions.
The check reads only those ranges too. Before, each put read the lease's whole index. `spec/ttl.pml` has the rule. Earlier releases never look inside a row's name, so both kinds can be mixed.

**What else was considered.** Comparing the whole index is simpler, but any steady stream of permitted puts would then starve a revocation, and each other.
A renewal needs no condition, since it can be ordered before the put. `LeaseTimeToLive` checks each key as it lists it, and `LeaseLeases` shows no key.

**Cost.** An index row is longer by its key, up to 256 bytes. Confined keys, and those that an earlier release attaches, still have hashed rows. A restricted user's revocation compares all of those that lack its mark,
so it gets `too many requests` if they change during eight attempts in a row, and is refused beyond about 100,000 of them. A put checks them but does not compare them, as it deletes nothing.
When a policy confines a key that is attached already, the deletion of its old row names it once more, in sites that had logged it before.

**What the fix broke.** A model testing it found that a user's own puts of confined keys starved its revocations, and that with 80 writable ranges its own puts failed each other.
A restricted user now marks a row with a hash of its rights, if the key is confined or beyond its first 32 ranges. A user with the same rights neither reads nor compares those rows.
Comparing more ranges was tried first. With 64 or 80, some of 16 concurrent puts still got `too many requests`. With 80 that was traced to a refusal for overload.

**Still open.** Such puts by a user with other rights can still starve a revocation: `ttl.TestAnAllowedConfinedKeyOfAnotherUserEndsNoClearance`, which is marked as failing.
If the keys are beyond the first 32 ranges of either user, they can fail a put with that lease too.

**Tests.** `etcdapi.TestAKeyThatIsAttachedAfterTheCheckIsCheckedToo`, `etcdapi.TestAUserWithManyRangesIsNotFailedByItsOwnPuts`, and `ttl/vet_test.go`.
