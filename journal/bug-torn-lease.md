# After a recovery, one lease's keys went at different revisions

**Fixed.**

**Who found it.** A model testing the operators' tools.

**How it showed.** A lease had expired while the group of one of its two keys was down. After `recover`, one key went 33 s before the other.

**The cause.** The repair of leases itself deleted each key of a sealed lease, group by group.

**The fix.** The repair only restores a missing index row. It rewrites the header with that, so whoever is finishing the lease starts again. That costs nothing otherwise.

**Test.** `ttl.TestARepairDeletesNoPartOfASealedLease`.
