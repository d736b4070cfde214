# `chaos` took a group of leases' records to hold clients' keys

**Fixed.** The test was wrong, and the store right.

**Who found it.** A run of the whole suite.

**How it showed.** `TestShortRun` said that ten pins and splits had hung for over a minute. Each waited for a group that began at `\leases/l`.

**The cause.** Such a bound follows every client's key, but as text it sorts before `chaos/`. `Group.keys` knew that, and three comparisons did not use it. It shows only if a group splits among the leases' records during the run.

**The fix.** They all use `Group.keys`. Such a group still counts when every group must be whole.

**Test.** `chaos.TestAGroupOfLeasesHoldsNoClientsKey`, which failed before.
