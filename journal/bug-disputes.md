# Replicas that were known to differ went on serving, and copies outvoted a sound one

**Fixed.** A group in dispute serves no client until it is settled, and a replica counts as one with the snapshot's sender until it has passed a check.

**How it showed.** In the simulation, with a value changed in a store. With two of three replicas damaged, each went on answering with its own value after the
check had found them to differ. With the leader damaged, and a third replica caught up by its snapshot, the two outvoted the only sound one, which was overwritten.

**The cause.** The first was by design, to keep the log running. For the second, only snapshots that were sent *during* a dispute were discounted.
There was a third way: with the sound replica down, a check of the damaged one and its copy found them to agree, and ended the dispute.

**The fix.**

- A replica that may be on the wrong side (`State.InDispute`) holds reads, writes and prepares. The log goes on, for checks, changes of plan and the ends of transactions.
  `groups` and the log name `shapeshift check --trust`. The system group is exempt, so that nodes can still be added and removed.
- A snapshot records its sender in `State.Sources`, which is cleared when the replica agrees with a majority, or all agree. Of the sums that agree and share a
  source, the leader lets one count. A snapshot of keys that were never written is no copy.
- A dispute ends only by such a majority, or by the operator's word. Until then no snapshot replaces a replica that is party to it, and no plan drops one
  whose node is still a member; the log is kept for it instead. The first attempt lacked that, and the sound replica, back after ten seconds, caught up from the damaged one.
  The second could stop a group for good, when a voter that it needed was behind the log (seed 226 of `TestLagging`). So an order to trust another node lets that snapshot through.
- A party that is absent from the check that settles a dispute is outvoted, and so rebuilt when it returns, though it may have been sound. At first it stayed in dispute. The replicas
  that had been rebuilt then went on holding requests, and kept their logs without bound, after `check --trust` (`TestAnOperatorSettlesADisputeWhileOnePartyIsDown`).
  That could at first stop the group for good. An outvoted leader applies the result only once a replica that can rebuild it has that entry, and it took such a party for one.
  Both then diverged, and the trusted replica, which lacked the entry, could neither be sent it nor rebuild them (`TestADisputeIsSettledThoughTheTrustedReplicaIsTheLastToHear`).
  An older way to the same end was that the leader went on to apply entries after the result, which that replica lacked. It now stops at the result (the script `divergence` of package `replica`).
  A replica that no check had named as a party was at first spared, though it might be a copy of the losing side. A second model had one cut off during `check --trust`, on real processes, and it then served the rejected value.
  Now every absent replica is rebuilt (`group.TestWhatChecksumsShow`), and that case gives the sound value.
  The same model lost the trusted node just after it had sent its checksum. The leader waited for it for ever, and `recover` found nothing to rebuild. It now waits for no node that has been removed.
  The other replicas then diverge, and `recover` carries on from one of them, and says that it may be wrong. That can take two runs, and the preview does not foresee it (`TestAGroupCanBeRecoveredIfTheTrustedReplicaIsLostAsItsDisputeIsSettled`).
  Another model found that it then waited for that node's replacement, which gets no replica until a later entry is applied. It now waits only for the replicas of the plan in force.
- A group in dispute is merged with neither neighbour, whose keys would then wait too (`TestADisputeDoesNotSpreadByAMerge`).
- A backup leaves such a group out, and is partial. At first it waited for the group, and failed after two minutes with no key saved (`TestABackupDuringADisputeSavesTheOtherKeys`).

**Tests.** `TestAGroupInDisputeWaits` and `TestADamagedReplicasSnapshotDoesNotOutvoteTheSoundOne` failed before. `TestACopyThatHasPassedACheckCountsAgain`, `TestNoReplicaIsDroppedDuringADispute` and
`TestWhatChecksumsShow` have the rest. `TestAnOperatorSettlesADispute`, on real processes, used to expect the altered value from a replica in dispute, and now expects no
answer. `TestAReplicaMadeDuringADisputeDoesNotSettleIt` now makes its writes before the dispute. Seeds that forge checksums end with an operator who trusts the leader.

**Cost.** A dispute is now an outage of its group's keys, and clients see only timeouts. It is also likelier: between a snapshot and the next check, damage to the third of three
replicas needs an operator, where it used to be mended by itself. A group's state and a replica's checksum each gain a field. An older node ignores them, goes on serving in a
dispute, and may take one for ended when newer nodes do not, which then shows as a mismatch of its own.

**Not covered.** A damaged replica still answers wrongly until a check finds it, and so may one that has yet to apply the check's result. If its snapshots replace *every*
other replica before a check, nothing is left to differ from. A party to a dispute that has fallen behind the log in spite of that takes no part until it is settled, and so cannot be the one that is trusted.
`shapeshift recover` ends a dispute in a group that it recovers, for the replica that it carries on from. It says beforehand that anything in that group may be wrong
(`TestARecoveryFromOneSideOfADisputeSaysSo`), but cannot be told which survivor to take. Replicas that came by snapshot before this change count as first-hand.

**Who found the later cases.** A second model that read the whole change found the two ways of stopping the group for good, and the backup that waited. Tests on real processes found the rest, as said above.
