# Leases end late while sites are down

**Open.** Found by a model testing leases.

**How it showed.** With two of five sites down, leases of 3 s ended up to 4.7 s late.

**The cause.** Each site has a reaper for every lease, and they take turns of 1 s. `duty.rank` gives a dead site its turn too, once for the seal and again for the finish.

**No fix has been tried.** A rank could count only the sites that have a working node.

**Test.** `ttl.TestLeasesEndInTimeWhileTwoOfFiveSitesAreDown`, marked.
