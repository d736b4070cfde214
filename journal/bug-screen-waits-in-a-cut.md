# Soon after a recovery, a site that was cut off held its requests

**Who found it.** [The hour of `chaos`](hour-of-chaos.md), in four cuts that each came about a minute after a recovery.

**How it showed.** 815 requests waited until the cut had healed, where they should have been refused within 2 s. No answer was wrong.

**The cause,** from reading. Until the leases are repaired, [each request needs a recent read of the system group](bug-revoke-before-repair.md). Such reads are not refused in a cut, since operators need them.

**The fix.** A request stops waiting for that read once its node is cut off, as one that waits for the users and roles does. It costs nothing. The hour has not been run again.

**Test.** `lessor.TestANodeThatIsCutOffAfterARecoveryRefusesAtOnce`.
