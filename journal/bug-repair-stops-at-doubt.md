# One key in doubt kept other keys from expiring

**Fixed.**

**Who found it.** A model testing the operator's tools, by reading.

**How it showed.** After a recovery that lost leases, their keys did not expire while any key of the same group was in doubt. Nor did any lease that had lost only its timer.

**The cause.** The repair read each group's leased keys in one scan, which a key in doubt refuses. It gave out timers only once every scan had succeeded, and did not notice a second recovery meanwhile.

**The fix.** The scan may read keys in doubt. A page that is then refused is halved, until only those keys are left, and is tried again until they are accepted. Timers do not wait for that, and a new fence starts the repair again.

**Cost.** Up to two refused transactions for each leased key in doubt in each round, one at a time.

**What is left.** A recovery that gives up no new node starts no repair. If it brings back groups that an earlier one left down, the earlier repair is still waiting for them.
Otherwise it can lose a lease only after silent damage, which is outside the fault model. That is from reading, and has no test.

**Test.** `ttl.TestAKeyInDoubtKeepsNoOtherLeaseFromExpiring`.
