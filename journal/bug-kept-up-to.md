# `recover` said that it had kept writes which it withheld

**Fixed.**

**Who found it.** [The twelfth audit](twelfth-audit.md#a-lost-write-that-the-report-did-not-identify) saw it, and a model testing recoveries traced it.

**How it showed.** 26 of 1,674 acknowledged keys were lost at or below their groups' `kept_up_to`. They were held in doubt, so nothing wrong was served. The audit's `batches-recover` failed in two runs of four.

**The cause.** The figure was the survivor's closed revision, which passes open locks. A lock whose outcome is lost is never applied.

**The fix.** The figure is below every transaction that is left in doubt in that group. Settling still uses the closed revision, which tells a forgotten record from a lost one.
The audit's checker was right to complain, and is unchanged.

**Cost.** Reads of the group's past get `has been compacted` from that earlier revision on.

**Tests.** `recovery.TestNoWithheldWriteIsSaidToBeKept`. The simulation no longer excuses a listed transaction's loss below the figure. The first case lost none of 1,691 keys there afterwards.
