# A later boot could have a lower request incarnation

**Fixed.** The time in an incarnation no longer wraps.

It was found by reading, and has not been seen in a cluster. If a disk was put back to before a boot that no peer remembered, groups could refuse that node's writes until it restarted.

**The cause.** Two such boots have the same first session, and `rollback.Incarnation` told them apart by 20 bits of the clock, which wrapped every 9.8 hours.

**The fix.** It adds the whole time to the shifted session, so the sum rises with either. A boot could now have a lower one only if its cluster time were 9.8 hours behind the last boot's for
each sync in between. The time is saved with every heartbeat, and a leap is recalled from the stamps in the log. A disk that is put back to a *lower* session is older than some peer remembers, and its
node rejoins under a new ID when that peer is back.

**The test.** `rollback.TestALaterBootFromTheSameDiskHasAHigherIncarnation` failed before. It shows the wrap, but not the refusals.

**Cost.** An incarnation is higher than before, by about 900 sessions for each year since 2026, and takes up to a byte more. An upgrade needs nothing. If a node goes back to the older version before
it has had so many syncs, at ten or more a second, its writes are refused until it has had them and is restarted.
