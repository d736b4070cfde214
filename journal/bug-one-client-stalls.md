# One client stalls the others for 2 to 25 s

**Superseded in part:** the queues and the throttle were deleted in favour of [one admission scheme](one-admission.md).

**Fixed in part.** A flood no longer has a bystander refused, or queued behind all of it, and [one admission scheme](one-admission.md) has since replaced the queues and the throttle below. A new connection's large answer still waits behind slow readers.

In each test a bystander, on a connection of its own and with other keys, should wait at most 1 s. All are in `test/limits`. The times after were taken on a crowded machine.

| how | it waited | now | test |
| --- | --- | --- | --- |
| 2,000 `Compact`s at once, over 300 groups | 9 to 11.5 s | 0.3 s | `TestAFloodOfCompactionsHoldsUpNobody` |
| 8,000 requests at once, of 60 parts each | 2 to 6 s | 0.2 to 0.9 s; for gets, see below | `TestAFloodOfRequestsThatAreNotQuiteWideHoldsUpNobody` |
| Four connections that read 400 KB answers steadily, at 1.6 MB/s | 20 s | 0.3 s | `TestSlowReadersHoldUpNoOtherClientsGet` |
| 100 that read 40 MB so, before a range of 10 MB | 25 s | 0.2 s | `TestSlowReadersOfLargeRangesHoldUpNoOtherClientsRange` |

## Compactions

Each logs an entry in every group, and passed no admission. They now queue with the wide requests (`txn/write.go`), so one may wait 4 s and be refused.

## Requests of under 64 parts

They were light at the door, and not wide. So 480,000 parts met a queue of 32,768, and the shared throttle refused the bystander. Reads at a revision were not counted at all.

Those of 5 to 63 parts, the **broad** ones, now have a second queue of 2,048 parts, whose refusals leave the throttle alone (`txn/wide.go`; the scripts `broad`, `broad-history` and `broad-passing`).
Four things more were needed:

- With 8,192 parts the bystander still waited 2.6 s. That is most of a second of the loop's work.
- The loop took 256 requests in an iteration, so the bystander waited for 30 busy iterations behind requests that were only queued or refused. Those no longer count.
- Writes that contend cost more than their parts, since each group with a waiter asks all the others for their records. A write over n groups counts for n + n²/16.
- Finding a request's groups was quadratic in its keys.

A broad request that waits for a lock, a link or a group that is down must not keep out the others. So it stops counting after 0.3 s, unless the loop is over half busy and no node is suspected.

**The cost.** A node starts about 7,000 parts of broad requests a second if each takes 0.3 s, and fewer if they take longer while it is busy. By their rates, the workloads in
`workloads/` stay below that; `harbourline` has at most four keys in a transaction. No benchmark was run.

Writes pay more, by their square, whether or not they contend. With round trips of 150 ms, 64 loaders that each put new keys into 30 groups at a time
made 78 transactions a second through one node, where they had made 260. With 60 groups they made 28, against 105. A get of five keys beside them
took 0.6 and 2.8 s, against 25 ms. So reads of up to 16 parts now pass the queue, 256 parts at a time. Any others, and a write over five groups, wait their connection's turn.

We tried a full queue for reads alone, and counting the square only for a write that meets another's keys. With both the loaders had 70% of
their old rate or more. But the first, with or without the second, about doubled a bystander's wait behind a flood of both reads and writes.

### Turns

That queue, like the one for wide requests, served in order of arrival, so a bystander's broad request waited 4 s and was refused. Each connection now has a line in it, and
the lines get equal numbers of parts, by self-clocked fair queueing. A full queue refuses the newest request of its longest line (the scripts `turns`, `turns-full` and `turns-overdue`, and
`etcdapi.TestTheStoreIsToldEachRequestsConnection`). Compactions have no connection, and share one line. A client with many connections gets as many shares.

At first every small request overtook a large one, even in a queue that was all but empty. Two clients that each read the fewest wide groups, one request at a time, kept a read of the most waiting for 3.4 s
where it had taken 0.4, and at 4 s it is refused. Now a line's first request counts for 64 parts at most, and none is overtaken once its turn has come
(`sim.TestATrickleOfWideReadsDoesNotKeepOutAWiderOne`, `turns-large` and `turns-held`). So a small request may wait for one more large one.

A `Txn` of 60 gets weighed just under what the gate holds back, so 8,000 were all decoded and looked over ahead of the bystander. A request that weighs over 8 KiB now
counts towards its connection's 16 MiB, though not towards the node's 48 (`memory.TestThousandsOfRequestsOfManyOperationsWaitForEachOtherAlone`).

## 40,000 puts of 60 KB

In the audit's `flood-puts` bystanders waited up to 2.6 s, and up to 16 of their requests were refused. There were two causes.

- **The throttle was the node's.** The flood filled one group's log, on a busy leader. Those refusals closed the throttle, which then refused every client's writes by lot. It now
  holds back only a connection that has had four refusals, until it has had none for 3 s (`admission.TestThrottleSparesASenderWhoseRequestsAreServed`, `etcdapi.TestAFloodOfPutsHasNoOtherClientsRefused`).
  When the whole node is overloaded every connection soon has (`TestThrottleHoldsBackManySmallSenders`). Connections that each send one request never have: in a model ten times too many
  were let in, and a lasting connection that had been blamed got nothing at all. So once the unblamed have been refused for a second, only a connection whose last four requests were served is spared
  (`TestThrottleHoldsBackSendersThatNeverStayToBeBlamed`).
- **The loop waited for Go's scheduler.** A connection's reader started thousands of requests in one time slice, and ended thousands for want of memory in another. With up to 6,000 goroutines
  ready to run, an iteration took 0.5 s, the node was suspected, and all its groups held elections. A reader now gives way after 32 (`memory.TestAFloodLeavesFewGoroutinesReadyToRun`),
  and fewer than 300 were ready throughout the flood. A request whose time runs out meanwhile is not counted, or its connection would seem for good to have it waiting
  (`TestARequestThatExpiresWhileItsReaderGivesWayIsNotCounted`).

**The cost.** The throttle takes four refusals on each connection to close, or a second if a client opens one for each request. In that case other clients' new connections are throttled too. A connection has
at most 2,048 requests of 8 KiB under way, or 512 of 32 KiB, not counting those older than 0.5 s. No benchmark was run. No format has changed.

## Slow readers

Two connections could fill a pool of the memory for answers, and one that reads 256 KiB a second is not stuck for 20 s. Now answers that may be left waiting take
only five eighths of a pool (`memory/budget.go`, `TestSlowReadersLeaveRoomForOthers`). The rest is for building them, for connections that hold little, and for those that took
their last large answer promptly. So fewer slow readers are served at once: six of 40 MB, where there were eight.

We did not choose to close the largest debtor. A hundred honest readers on thin links would close each other, and none would finish.

A new connection's range of 10 MB still waited, since it asked for as much room as one of 40. There is now a room of 16 MiB between those, and one such answer may reach into the part that is kept.
It then waited 0.3 s: `TestSlowReadersOfLargeRangesHoldUpNoNewClientsRange`. An answer of over 16 MiB takes one more attempt.

## What is open

| how | it waits | the cause | a fix, not tried | test |
| --- | --- | --- | --- | --- |
| The first answer over 16 MiB on a connection, behind 100 slow readers; or over 8 MiB, if theirs are no larger | until one of them ends | It cannot be told from one more of them. With the least memory, the part that is kept is too small for it on any connection. | Send large answers from the store in pages, so that a slow reader holds little. | `TestSlowReadersHoldUpNoNewClientsRangeOfTheSameSize` |

Slow readers on a hundred connections or more can also fill the part that is kept. A put with a `prev_kv` of over 256 KB is then applied, and answered `Unavailable`.
That has [since been fixed](bug-answer-of-a-write.md).
