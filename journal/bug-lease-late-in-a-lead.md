# After most wall clocks went back, leases ended 5% late

**Superseded:** the steadied clock was deleted when [renewals became reads](lease-keepers.md). Every lease may now end 5% late.

**Who found it.** A model testing wrong clocks.

**How it showed.** Two of three sites' clocks stepped back by 10 s. A lease of 100 s then ended 6.1 s late, and 1.3 s with no step. No release had this.

**The cause.** Reapers [slow their clock](bug-lease-ends-early.md) unless the cluster time keeps up with it. A cluster time that is ahead of the wall clocks runs slow on purpose, for 16 times its lead.

**The fix.** They compare with the cluster time less its lead, which is the wall clocks' time. A step back in that shows nothing, like a leap. It assumes no more than before, and costs nothing.

**Test.** `ttl.TestALongLeaseEndsOnTimeWhileTheClusterTimeHasALead`, with a right monotonic clock and a fast one.
