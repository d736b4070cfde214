# A restore that was given up left its users and leases

**Fixed.** Found by a model testing restores.

**How it showed.** An operator restored the wrong moment, interrupted that, deleted its keys, and restored the right one. A deleted user could log in, and a leased key never expired.

**Cause.** Nothing recorded what the first had added, so the second took that for the cluster's own. Only the first would have started its leases.

**Fix.** A restore notes each policy, user and role before it adds that, in a row that no client can delete. The next takes back those that are unchanged. Nodes start held leases once no claim is left, and a whole restore ends them.
With Auth on, `root` and the caller are kept, and named. [The design](restore-protocol.md) has the other options.

**Cost.** A cluster that has had a lease makes one more read every 5 s.

**Tests.** `TestARestoreThatIsGivenUpLeavesNothingToTheNext` and `TestTheLeasesOfARestoreThatIsGivenUpAreStarted`, in `test/backup`.
