# A given-up node answered reads of the past after `recover` had ended

**Fixed.**

**Who found it.** [The ninth audit](ninth-audit.md) noted it, and did not try it.

**How it showed.** In the simulation, three of five sites were cut off and given up, while every group kept its majority. They went on reading the past. A minority of the sites does not: it stops within 3 s of a cut.

**The cause.** `recover` waited for the lost nodes' membership leases only before it rebuilt a group.

**The fix.** It also waits before it returns, even in a second run that finds nothing left to do.

**Cost.** Such a command takes up to 32 s longer. The groups serve meanwhile, as early as before.

**Test.** `sim.TestAGivenUpNodeReadsNoPastOnceARecoveryThatRebuildsNothingHasEnded`.
