# Leases end late while sites are down

**Fixed.** Found by a model testing leases.

**How it showed.** With two of five sites down, leases of 3 s ended up to 4.7 s late.

**The cause.** Each site has a reaper for every lease, and they take turns of 1 s. `duty.rank` gave a dead site its turn too, once for the seal and again for the finish.

**The fix.** A rank counts only the sites that have a working node, and the reaper that seals a lease finishes it at once. [Ending leases](ending-leases.md#which-reaper-acts) has the rule.

**Test.** `ttl.TestLeasesEndInTimeWhileTwoOfFiveSitesAreDown`, which failed before.
