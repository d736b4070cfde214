# A wait advised giving up nodes that were healthy

**Fixed.** With one disk wiped and two nodes restarted, a node logged `recover --lost` for three that were up, and not for the one that was missing.

**How it showed.** In [the fourth audit](fourth-audit.md), for four minutes. The command would have refused, as those nodes answered. It came in with [the advice itself](bug-empty-disk-excuse.md).

**Cause.** A replica that has had its reports, and has yet to catch up, named the voters with the best log. They were up, and waiting in their turn.

**Fix.** It names the voters that are down, if there are any.

**Test.** `TestADiskCheckNamesNoNodeThatIsUp` in `lab/sim`. It cost nothing.
