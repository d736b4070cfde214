# After a recovery, a prefix took no write because its neighbour's sites were lost

**Fixed.** New seeds of `sim.TestDisasters` found it: 5200128 and 5200149. There was one mistake in the test, and it hid one in the store.

**The test.** The simulated operator tells one node of a change, which then spreads. In both seeds it widened a prefix's sites under a second before the disaster, and no survivor heard of that.
They rightly kept the narrower list and held the prefix's writes, and `recover` said so. The test went by the operator's list.
It now goes by the newest policy that any survivor has. As before, it excuses a key only if that policy leaves too few survivors, and `recover` has named the key.

**The store.** Seed 5200128 then failed on the next key, whose own sites had enough survivors. Its policy was new, so it still shared a group with keys whose sites were all lost.
The controller judges a group by its first key's policy, and did nothing for one that had no site to go to. So it never split the group, and both prefixes waited for the operator.

**The fix.** Such a group is still split where its policies change (`control/resize.go`). Each part then follows its own.

**Two more, from the next 800 seeds.** On 5200511, a second run of `recover` no longer said that a prefix took no write. It judged each rebuilt span by one replica, and the group had split.
It now looks at them all. On 5200161 the test counted a survivor that was being drained. No policy counts one, and `recover` had said that the prefix would wait.

**Cost.** `recover` reports on whole groups. So it may list such a prefix among the keys that take no write, though it soon does.

**Tests.** `sim.TestARecoveredPrefixDoesNotWaitForTheLostSitesOfItsNeighbour` and `sim.TestASecondRecoveryStillNamesTheKeysThatTakeNoWrite`.
