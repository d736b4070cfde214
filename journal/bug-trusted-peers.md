# Three rules that held only while other code was right

A model that reviewed the design found these by reading. None is known to have shown.

- **A neighbour's reply to a forwarded get was matched to its request by position alone.** One that was skipped would have given each later get another key's value. The reply already had its request's number,
  which is now compared. On a mismatch the connection is dropped, and its gets take the ordinary path. `fastget.TestAReplyToAnotherRequestAnswersNoGet` got the wrong value before.
- **A feed's subscriber stopped its node if a source went back on a resolved revision,** so a bug on one node could stop all that watched it. The feed now ends with `ErrOutOfOrder`, and its watches are cancelled.
  It is not opened again elsewhere, since it may already have passed over a change. The simulation still fails on that error. `feed.TestASourceThatGoesBackEndsOnlyItsFeed` crashed before.
- **A forked step applied every command but those on a list,** so a new one would have run beside other replicas by default. The list is now of those that may. `shard.TestOnlyListedCommandsAreAppliedInAForkedStep` checks it.
  A forked step also has no way to change the node any more, so any seed that tried would crash, and not only a race-built one: `TestAForkedStepCannotChangeTheNode`.

They cost one comparison for each forwarded get. No format has changed.
