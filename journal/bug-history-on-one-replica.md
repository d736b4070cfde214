# A retained revision is lost with the only replicas that have it

**Fixed in part.** A replica now fetches the history that its snapshot left out. A revision is still lost if its only copy goes before that has
ended, and a read within the retention then gets "compacted". No current value is lost, and no other answer is wrong.

**How it showed.** A replica that a flood of writes has outrun, or that is behind a thin link, is sent a snapshot without history. If the replicas that still had the
history were then replaced or lost their disks, within the retention, it was gone. So it was after a merge in which every replica lacked the history of one half or the other.

**Cause.** Nothing sent the history afterwards, and nothing held back the removal or the merge of the last replica that had it.

**Fix.**
- **Backfill** (`snapshot/backfill.go`). Once it has caught up, the replica asks another for the missing versions, a page at a time, and adds them below its own while it
  serves. After the last page it lowers its GC threshold, and it counts as a copy once its store has flushed. The sender keeps no state and pins no files. A crash, split, merge or sweep starts it again.
  What an unfinished one has added is collected when it expires, even in an idle group.
  A replica that is diverged, in a dispute or in a recovery neither gives nor takes any, nor does one in a barred site or on a nearly full disk take any.
- **No page can change the present** (`mvcc/backfill.go`). Deletions of spans travel as tombstones of single keys. The receiver checks each row against its own store:
  it must lie below a row that hides it, or be the tombstone of a key that is gone. So checksums are unaffected, even by a sender that is wrong.
- **The last copy stays** (`replica/keeper.go`). A leader that lacks history removes no replica that has more than all the others. That replica gives up its vote and
  its lease as before. It stays while it is down too, and reads of those revisions wait for it.
  It stays even if its disk is full, though the group then takes no puts until the history has been fetched: seed 32 of `TestRehearsals` lost a revision by giving it up.
  It also stays while its node says that it has no replica, as one that is behind on a split does, and after a snapshot has left its history [below a gap](bug-kept-history.md).
- **A split waits** while that replica is down or behind. It would otherwise be sent a snapshot of the left half, which clears the right.
- **A merge waits** until the leader of the right half has the history of both halves on its node.
- **A jump of the cluster time** ends none of these waits on a node that has seen it (`upkeep/gc.go`). A read that seems too old is still asked again of the replicas that are up.

A second snapshot with history was the other design. It takes a leader or reader out of service, rewrites its live data, and is outrun like the first.

**Cost.** The history crosses the link after all, on the background lane, one page at a time for each node. Behind a thin link it takes a quarter of the time at most (15% of
1 MB/s in simulation), so much of a flood's expires first. A move, drain, split or merge that waits for history ends when that has been fetched, or has expired or been compacted.
The group reports the reason `history`, and so does a split or merge that times out. While a replica that is down stays, a reader needs one more grant for its lease.
So if one of three others then fails, the group serves again as soon as usual, but has no readers.
On the wire there are two new messages, which an older node drops, two fields of `Raft` and one kind of `Blocker`. No format on disk changed.

**Still open.** Until a backfill has ended:
- The only copy may be destroyed, or its node removed. Nothing can mend that but sending all the history first, and under a flood the replica would then never catch up.
- It is given up if it is down, and keeping it would make evicting a reader need more replicas.
  That takes an even number of replicas, some of them learners, or two that are down.
- It is given up if all the wall clocks step forward while the leader's node is down. That node cannot tell the step from a long outage.
- By reading: it is lost if it goes down just as a split is proposed and then needs a snapshot, or if it has no room to keep its history under a snapshot.
  A merge is checked only before its freeze, so a snapshot without history that the leader's node installs in the next moments can lose some too.

**Tests.** In `lab/sim`: `TestARetainedRevisionOutlivesTheOnlyReplicaThatHasIt`, `TestTheLastReplicaWithARetainedRevisionStays` and `...WhileItIsDown`, `keeper_test.go`, and `backfill_test.go`,
which has the merges. In `mvcc`: `backfill_test.go`. Most seeds with thin links now leave out history of any size, and the witness reads back all that is fetched.
`TestARetainedRevisionOutlivesAReplicaThatCouldNotSendIt` and `TestTheLastReplicaWithARetainedRevisionStaysThroughAStepThatItsLeaderMissed` are marked as expected to fail.

**The fetch can be too slow.** In [an audit](fifth-audit.md) on crowded cores, a replica behind a link of 17 Mbit/s had not fetched some 7 MB after 95 s. The last full copy was then wiped, and 54 reads got "compacted".
It was not traced. Probably it was getting on, in small pages on the background lane with rests between them. What is left to try is to fetch in the foreground while only one replica has the history.
