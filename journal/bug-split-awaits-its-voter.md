# A voter's snapshot waited for a split that needed that voter

**Fixed.** Found by seed 57 of `TestRanges`, once other changes had altered what that seed does. A put took 2.9 s.

**How it showed.** One voter of three had just restarted, and needed a snapshot of a large group. Two seconds later the disk of another stuck. The put ended only when that disk did.

**The cause.** A leader splits a large group before it sends it, and waits 3 s for that split. Only the end of that wait showed that the group could not commit one without the very follower, and a new leader began the wait again.

**The fix.** The group is sent whole at once if the follower votes, and the others that are not down are no majority (`shard.stalledWithout`). The put then takes 0.8 s.

**What it costs.** A large group may be offered whole because another voter was down only for a moment. Before, that took 3 s of its absence.

**Not traced:** why the first leader had logged no split in the two seconds before the fault.

**Test.** `TestALargeGroupThatNeedsItsLaggingVoterWaitsForNoSplit`.
