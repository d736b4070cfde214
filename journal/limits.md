# What one client can cost the others

**Summary.** One client could stall a node for 25 s with a single transaction, or exhaust its memory by not reading
answers. Costly comparisons could be evaluated by the leader alone, always on a worker, or under a budget that is the
same on every replica. We chose the budget, with long checks on a worker, since that changes no rule of the protocol.
Answers share one budget of memory, and heavy requests are received a few at a time. Under seventeen kinds of hostile
traffic, a second client waited at most 0.6 s, and no node passed its memory limit.

## The problem

All of these showed on 15a2309, and each test in `test/limits` named here fails there.

| how it showed | cause | test |
| --- | --- | --- |
| One `Txn` with 128 comparisons over a million keys stopped the node for 25 s | Every replica scanned each range on its loop, once for each comparison | `TestACostlyTransactionIsRefusedInEveryGroup` |
| Clients that did not read took a node to 4,454 MiB | Answers were counted nowhere, and gRPC queues them without limit | `TestUnreadAnswersStayWithinMemory` |
| After a client had left, its scans kept the next one from being answered at all | Nothing told the coordinator or the replica | `TestScansEndWhenTheirClientLeaves` |
| A delete with 60 MB of `prev_kv` deleted the keys, and reported a timeout | An answer's size is known only after the write | `TestAWriteWhoseAnswerIsTooLargeChangesNothing` |
| A key of 700 KB was accepted | Keys had no limit but that of a request | `TestKeysHaveALimit` |

## Comparisons

A budget alone is not enough. It must give the same verdict on every replica, so it can count only the records that exist, and
never the tombstones between them, which each replica collects in its own time. 128 comparisons over 500,000 deleted keys cost
nothing by that count, and stopped the old code for 15 s.

| option | why not, or why |
| --- | --- |
| The leader evaluates under a latch, and logs the verdicts | Followers would scan nothing, and the budget could count tombstones. But writes that overlap a range would go one to a round trip. Not built |
| Always check ranges on a worker | A group would apply one range delete in each turn of a busy loop. Not built |
| **A budget in records, one pass for all ranges, and a worker if it is not short** | Changes no rule of the protocol. Where a check is made cannot change its verdicts |

`kv.CheckEntry` has the budget. Running out of it is a verdict like any other, so it reaches every group of the transaction by the
usual votes, and none writes. The loop tries a check with an allowance of the store's *steps*, which do count tombstones. If that runs out, a worker
makes the check and only that group waits. A leader tries it too before proposing, and keeps one costly entry in its log at a time, since
every later write to the group waits behind it.

## Answers

Nobody knows an answer's size before reading it. Counting answers as they arrive, and refusing those that do not fit, would have
failed most of 100 large reads that can all be served in turn. So a request first gets 2 MiB of *room*, with no reservation. If that is too little it waits for
8 MiB, then 48, then the most, and reads again. All 100 reads of 40 MB now succeed. The price is a round trip for each step.

- **gRPC says nothing when a unary answer has gone,** except by freeing its buffer. So a codec encodes counted answers into a buffer that releases their memory.
- **A client that does not read would keep that memory for ever.** It gets half at most, and is closed when another waits.
- **A write cannot be tried again with more room.** One that may return over 30 records is *rehearsed* as a read first. Measuring it in the
  entry would have been exact, but no group knows the sum over the others, and every replica would have read the values.
- **Short scans waited behind long ones:** 24 s, behind 100 counts. Each now starts with a small allowance, and moves to a second queue if that runs out.
- **Replies of a megabyte have their own lane** between nodes. That was by reasoning: 48 MB at 25 MB/s would hold up requests and acknowledgements for 2 s.

## Wrong guesses

We took the work to be done once each single request was bounded. Then we sent floods of the widest ones, over 300,000 keys:

| one client sends at once | the other waited | because |
| --- | --- | --- |
| 300 transactions of 1,984 comparisons | 29 s | the loop's allowance counted keys, and not the comparisons made with each |
| 300 of 1,984 deletes | 15 s | each delete was compared with each earlier write |
| 1,000 puts of 1 MB | 3.4 s | all were received and run together |
| the same over 20 connections, once each connection had a bound | 2.2 s, and 1,760 MiB of a limit of 1,536 | the bounds added up |

So requests are now received a few at a time, by connection and by node, and weighed. That needed gRPC's window for each stream to be cut from 4 MiB to 64 KiB,
so a larger request takes one more round trip to its node. Refusals of costly transactions also tighten the throttle that all clients share, which is
our reading of why 96 of 100 cheap requests were refused right after one flood. They no longer count there. A guaranteed trickle through that throttle for each connection was built too, and removed, as the other client had waited only 0.3 s without it.

## Results

    go test ./test/limits -run XXX -bench . -benchtime 1x -sites 3

A million keys, 500,000 tombstones and 40 values of 1 MB, with a second client that puts, gets and scans in the same groups and in another.
Its longest wait, in ms, from one run each on a busy shared machine. The three sites are 40 ms apart, and the large values are served from abroad.

| the first client sends | before, one node | one node | three sites |
| --- | --- | --- | --- |
| nothing | 7 | 28 | 44 |
| one `Txn` of 128 comparisons | 25,583 | 55 | 44 |
| the same over tombstones | 14,825 | 264 | 46 |
| 100 of the first at once | not run | 134 | 211 |
| 100 counts | 24,481 | 85 | 110 |
| 100 reads of 40 MB | 10,519 | 53 | 387 |
| the same, unread | 5,990 | 28 | 448 |
| the four floods above, at worst | not run | 298 | 582 |
| peak memory, MiB, of a limit of 2,048 | 2,566 | 1,750 | 1,787 |

Small puts and gets took 107 to 115 and 62 to 65 µs of the node's processor time, against 104 to 110 and 58 to 59 before. The runs were not paired,
and the builds differed in other ways too, so a cost of a few percent is possible.

## Large writes from another site

The floods of writes above were not aimed at a leader in another site. When they were, 300 puts of 1.4 MB held up other clients for 6 s, in other groups too.
A lab with no cap on its links did not show it. With the sender's site capped at 300 Mbit/s, it did.

A replica forwards nothing while 2 MiB wait on the lane to the leader. The flood's group refilled that lane at every tick, so the requests behind
it, however small, seldom found room. The allowance for a connection does not prevent this backlog, because a request stops counting after 0.5 s.

| | longest wait on unshared keys | of a 100 KB put in another group | the flood took |
| --- | --- | --- | --- |
| before | 8.4 s | 7.0 s | 13.1 s |
| A request over 32 KiB takes the lane for large replies, unless the usual one is nearly empty | 0.37 s | 5.6 s | 12.1 s |
| **And a request's own size counts towards the 2 MiB, so smaller ones fit first** | 0.29 s | under 1.3 s, the least that the probe reports | 12.8 s |

Those are one run each, on five sites. Always using the second lane would be simpler, but a lone large put would then often wait for it to connect.
`TestAFloodOfLargePutsFromAnotherSiteHoldsUpNoSmallerOne`, in the simulation, fails without the second change, and worse without both.

## Many wide requests at once

One delete over 2,000 groups held nobody up, but ten at once did, and so did 100 pages that count over them. Each is a few bytes at the
door, and thousands of messages in queues that everybody shares. So a coordinator now admits requests over 64 groups or more by their width:
2,048 groups in all, or one request alone. The rest wait in order, holding no lock, and after 4 s are refused as not applied.
Those refusals do not tighten the shared throttle. `TestWideRequestsTakeTurnsAndNarrowOnesDoNot` counts what is sent at once.

| five sites, real processes on a busy machine, one run each | longest wait on another client's own keys | wide requests served |
| --- | --- | --- |
| 10 deletes at once, before | 4.6 s | 8 of 30 |
| now | 0.29 s | 20 of 30 |
| 100 pages at once, before | 1.3 s | 9 in 15 s |
| now | 0.38 s | 14 in 15 s |

- **We first weighed a read by its window of 256,** and let every request stop counting after 2 s. Others still waited 3 s. A read's
  work grows with all its groups, and faster than they do: `survey.see` copies its list for each reply. Now a slow request stops counting only while
  some node is suspected, when it may be waiting for a group that is down.
- **Then no page was served at all,** because its second attempt went to the back of the queue. Its attempts now share one permit.

## What is left

- **Wide requests share one queue at each node,** so a flood of them delays another client's wide request, or has it refused. Floods sent
  to several nodes add up, and a read is not counted until its node has learnt of its groups. Neither of those was measured.
- **Large writes that cross a full link are not served fairly.** Another client's put can wait behind a flood of ones that are no larger, and be refused.
  If its node has no replica of the group in its site, so can any put over 32 KiB.
- **The first scan across a run of tombstones holds up that group's writes** for as long as it takes: 0.26 s for 500,000. Some two million would pass a second.
- **Long scans share one queue.** Behind 100 counts of a million keys, ten waited out their 8 s and got `no leader`. Another client's long scan would wait likewise.
- **A write of 30 records or fewer is not rehearsed.** Of 300 at once that each returned 15 MB, 264 failed. Those whose answers found no memory had been applied, and were told that they might have been.
- **The limit on memory is a sum of budgets, and not a fence.** Open requests [have since been given one](bug-client-memory.md).
