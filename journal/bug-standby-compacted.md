# A restart failed a standby that had waited for longer than the retention

**Fixed.** A watch of one key that exists, and has not changed since the watch's start, needs no history.

**Who found it.** A model testing etcd's clients, and another reading them.

**How it showed.** A candidate had waited in `Campaign` for longer than `--retention`. At a clean restart of its node it got "required revision has been compacted", and lost its place. etcd compacts nothing by default.

**The cause.** The client's recipes watch the key ahead of theirs, without `progress_notify`, so they resume from the start of their wait. A feed refused any start below the collected history, if its group had been written since.

**The fix.** For a single key the source reads the version at the threshold of collection. If that is older than the start, nothing was missed. An explicit `Compact` above the start still cancels the watch, as in etcd.

**Not chosen.** Sending every watch a notice before a stop does nothing for a crash, and gives programs an empty response that they did not ask for.

**What remains.** A quiet watch of a range, or of a key that does not exist, is still cancelled as compacted if it resumes after the retention without `progress_notify`: a collected deletion leaves no trace.

**Test.** `sim.TestAFeedOfAKeyThatHasNotChangedNeedsNoHistory`, which failed before.

**Cost.** One read of a key on the loop, only for a watch that would have been cancelled.
