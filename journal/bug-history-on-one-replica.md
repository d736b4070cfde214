# A retained revision is lost with the only replicas that have it

**Superseded:** the mechanism below was deleted when [every voter came to have all retained history](whole-voters.md).

**Fixed in part.** A replica now fetches the history that its snapshot left out, and no removal leaves that on fewer disks than a write. A revision is still lost if
every disk that has it is destroyed before it is fetched, and a read within the retention then gets "compacted". That is one disk, if a second copy has just been
[given up after it missed a split](bug-history-behind-a-split.md). No current value is lost, and no other answer is wrong. Two stops of writes are open too, each with a marked test below.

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
- **Enough copies stay** (`replica/keeper.go`). While some replica lacks history, one that has it is removed only if as many others have it as make a majority of the goal's voters.
  One that is leaving counts only if its site has no other, or the two ends of a move within a site would let the only copy outside that site go.
  It gives up its vote and its lease as before. It stays while it is down too, and reads of those revisions wait for it.
  If keeping one that is down would make evicting a reader need more replicas, it stays only if it may have the last copy, as any may that the leader has not heard from in its term.
  The group then has no readers until it has gone or is back, or one more failure could stop writes.
  Its site is given no further replica meanwhile, if the other sites would then have fewer than half and could not evict its reader. A replica that is out of order is replaced all the same.
  It stays even if its disk is full, though the group then takes no puts until the history has been fetched: seed 32 of `TestRehearsals` lost a revision by giving it up.
  It also stays while its node says that it has no replica, as one that is behind on a split does, even [in a barred site](bug-history-in-a-barred-site.md), and after a snapshot has left its history [below a gap](bug-kept-history.md).
- **Too few copies hasten the fetch.** Once a second the leader says so, in an empty append, to the replicas that lack the history. Their pages then go on the lane of the log entries,
  with no rests. Their answers tell the leader when they are done.
  A page that one large value has made too big goes in pieces. Sent whole, values of 1 MiB held up every write across 2 Mbit/s for 4 s, and across 1 Mbit/s made them fail.
  Small pieces make no queue, so a lane that was not known to be thin soon seemed fast again, and the rest of each value held up writes for 3 s. The receiver now bounds their size too: see below.
  Other groups wait while pieces are coming. Each used to discard another's at a refusal, and none finished (`sim.TestGroupsDoNotDiscardEachOthersPiecesOfHistory`).
- **A split waits** while one of too few replicas that have it is down or behind. It would otherwise be sent a snapshot of the left half, which clears the right.
  One that [misses the split all the same](bug-history-behind-a-split.md) turns that snapshot down until another node has the right half's history.
- **A snapshot waits** if its receiver has no room to keep history that its sender lacks, as a new field of the offer says. That replica stays behind, and reports `history`, until it has room or that has been
  fetched, compacted or has expired. If the group needs its vote meanwhile, writes wait too, and so does a compaction. After the fetch the snapshot has that history, and may be too large for the disk until that expires.
  The leader is not told why its snapshot is refused. While writes wait, `groups` says `history` if that replica may have the last copy and is taking in no snapshot (`TestAGroupWhoseWritesWaitForRoomToKeepHistorySaysSo`).
  It says `backlog` once the history has been fetched, or while another replica is the sender. The stop itself is open, and `TestWritesGoOnWhileAVoterIsDownAndAnotherHasNoRoomToKeepItsHistory` is expected to fail.
  To end it the receiver would have to keep its history in place, without writing it again beside the snapshot.
- **A merge waits** until the leader of the right half has the history of both halves on its node. A replica that is far behind seems to lack none, so the leader of the left half
  checks again: it declines unless that node's replica is caught up and lacks none, or its own node has both halves. The right half is then frozen for a round trip about once a second, until one of them has.
  The offer names that node in a new field.
- **A jump of the cluster time** ends none of these waits (`upkeep/gc.go`). A node that has seen it says in its heartbeats which revisions are retained, since one that was down cannot
  tell it from a long outage. That one remembers, and passes nothing on. One that saw it, or only the step of its own wall clock, keeps that in its log's memo, and goes on saying so after a restart, for one retention of running time at most.
  Another step starts that count again, so a node whose clock steps at every boot, and that never runs for a whole retention, goes on saying so. That delays moves and merges, but not the collection of expired versions.
  A read that seems too old is still asked again of the replicas that are up.
- **Nor does a jump that no node saw.** If all the wall clocks step forward while the nodes are down, nothing can tell that from a long outage. But nothing has to, since an expired revision may be kept.
  So a node that boots takes its outage to have lasted for no time, and keeps that reckoning in its memo. It asks its peers for how long they have been running, and counts the longest answer as time that has passed.
  That ends it in a round trip if one has run for a retention, or since before the outage. Otherwise it lasts until one has, and so may a move, split or merge that waits for history which has really expired.
  It [never waits for history that a peer has collected](bug-waits-for-history-in-vain.md). An older node gives no answer. A new node takes the start of the outage from a peer that asks.
  It costs two fields of `Heartbeat` and one of the memo, which are written only meanwhile. The tests are `TestTheLastReplicaWithARetainedRevisionStaysThroughAStepThatNoNodeSaw`,
  `...StaysWhileItIsDownAfterAStepThatOnlyItSaw` and `TestANodeThatWasLongDownWaitsForNoHistoryThatHasExpired`.

A second snapshot with history was the other design. It takes a leader or reader out of service, rewrites its live data, and is outrun like the first.

**Cost.** The history crosses the link after all, on the background lane, one page at a time for each node. Behind a thin link it takes a quarter of the time at most (15% of
1 MB/s in simulation), so much of a flood's expires first. A hastened fetch takes most of the link, and writes across it wait behind one page: in simulation the slowest took 0.2 s, and 0.1 s without.
That holds only once the link's capacity is known: see below.
A move, drain, split or merge that waits for history ends when that has been fetched, or has expired or been compacted. With 41 MiB of it behind 17 Mbit/s, drains that could take 2 s took 35 to 60 s.
A node that was frozen with its clocks stopped sees a jump too, and so can make nodes that have just started wait for expired history, for one retention at most.
The group reports the reason `history`, and so does a split or merge that times out. While a replica that is down stays, a reader needs one more grant for its lease.
So if one of three others then fails, the group serves again as soon as usual, but has no readers.
On the wire there are two new messages, which an older node drops, three fields of `Raft`, one of `Heartbeat` and one kind of `Blocker`. On disk the log's memo has two more fields, which are written only after a jump.

**Still open.** Until a backfill has ended:
- Every disk that has it may be destroyed, or its node removed. One is enough if the group has just grown from one replica, or has just lost another disk.
  **No fix is possible:** the bytes are on that disk alone until they have crossed the link, whether in a snapshot or after it, and a disk's loss cannot be made to wait.
  "Compacted" is then the least wrong answer. It says that the revision will never be readable, and clients answer it by reading the present. Any other error has them try again in vain until it expires.
- One lost disk is also enough if a second copy has just been [given up after it missed a split](bug-history-behind-a-split.md).

Their tests, `TestARetainedRevisionOutlivesAReplicaThatCouldNotSendIt` and `TestASecondReplicaWithARetainedRevisionKeepsItIfItCrashesAsTheGroupSplits`, are expected to fail.

**A node that missed a merge lost both halves' history.** A snapshot kept its receiver's history only if one replica there had all its keys, and none has those of a merged group.
Now the replicas that it replaces are taken together (`group.JoinHistory`), and what all of them have is kept [below a gap](bug-kept-history.md). A neighbour that is suspect, or from before a recovery that lost writes, gives none.
What is kept ends where the half that is further behind does, and an idle left half may have logged nothing since before the revision. So the right half's leader has its offer declined until its own replica of the left
has passed the start of every follower's history. The entry that declines it sees to that, at the cost of one more freeze of a round trip and a second's delay. No format changed.
Waiting until a majority had both halves was the other design. It only makes the loss take two slow replicas, and holds up merges for as long as the retention.
The tests are `TestTheOnlyNodeWithTheHistoryOfBothHalvesKeepsItIfItFallsBehindAsTheyMerge` and `...IfItMissesAMergeIntoAnIdleGroup`, and `group.TestASnapshotOfAMergeInheritsOnlyWhatBothHalvesHave`.

**A hastened page held up writes.** The sender sized it by what it knew of the link, so it was up to 1 MiB if that was nothing, or out of date. Across 1 Mbit/s a put then waited 2.2 s, or timed out after 8 s.
Now the receiver times each answer, and its query bounds the next. The first is 32 KiB, as is one from another sender or after a pause of a second. Each is at most twice the last, and no more than would cross
in 0.3 s at the last one's rate. A fixed 32 KiB was too slow for `TestHistoryThatIsShortOfCopiesIsFetchedInTheForeground`.
That costs a field in the query, and up to five round trips to reach the full size. Where other traffic delays each answer by over 0.3 s, they stay at 32 KiB. If a fast link turns thin in the midst of a fetch,
writes still wait for the one page that is under way, as they would for 1 MiB of log entries: 8 s at 1 Mbit/s. `TestALinkThatTurnsThinDuringAHastenedFetchHoldsUpNoWrite` is expected to fail.
The tests are `TestAHastenedFetchOverALinkOfUnknownCapacityHoldsUpNoWrite` and `...OfOutdatedCapacity...`.

**Tests.** In `lab/sim`: `TestARetainedRevisionOutlivesTheOnlyReplicaThatHasIt`, `TestTheLastReplicaWithARetainedRevisionStays` and `...WhileItIsDown`, `keeper_test.go`, `copies_of_history_test.go`, and `backfill_test.go`,
which has the merges. In `mvcc`: `backfill_test.go`. Most seeds with thin links now leave out history of any size, and the witness reads back all that is fetched.
`TestARetainedRevisionOutlivesAReplicaThatCouldNotSendIt` is marked as expected to fail.

**What [an audit](fifth-audit.md) found.** Two of five sites were behind a link of 17 Mbit/s and lacked 41 MiB of history. Two others were drained, the third was wiped 82 s later, and 54 reads got "compacted".
At first only the last copy stayed, so the drains had left one. And the fetch was far slower than its quarter of the link. A repeat with every page logged showed 35 KB/s: a page is sized by what the
background lane has lately carried, that was 25 KB and took up to 0.2 s, and the rest after it is three times as long. Before that, every query was refused for 20 s because the lane had no room.
So the background cannot be relied on for data that is short of copies. With both changes `outrun-wiped` passes, and so does `outrun-hasty`, which wipes that node at once and had always failed.
