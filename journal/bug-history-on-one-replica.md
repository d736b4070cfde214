# A retained revision is lost with the only replicas that have it

**Open.** A read within the retention gets "compacted". No current value is lost, and no other answer is wrong.

**How it shows.** A replica that a flood of writes has outrun, or that is behind a thin link, is sent a snapshot without history. If the replicas that still have the
history are then replaced or lose their disks, within the retention, it is gone. A backup that is reading at such a revision fails.

**Cause.** Nothing sends the history afterwards, and nothing holds back the removal of the last replica that has it.

**A design, not yet tried.** Once a replica that `LacksHistory` has caught up, send it the missing versions in the background. Until then, keep a replica that has them, for at most the
retention. That leaves a lost disk during the flood itself, where the choice is between the history and the group's writes.

**Test.** `TestARetainedRevisionOutlivesTheOnlyReplicaThatHasIt` in `lab/sim`, marked as expected to fail.
