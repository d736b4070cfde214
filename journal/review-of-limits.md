# A review of the limits on requests

**Summary.** A model that had written none of it read the code for range deletions, request limits, commits, checksums
and recovery, and wrote a test for each suspicion. None found a lost write, but nine found defects. Most had one cause:
the limits count what a request carries and what it returns, and these requests were small at both ends while the node
multiplied them in between. One took a node to 18 GB of memory. Each was fixed where it arose. This is a review, so
there was no one choice between options, and no deciding number.

| how it showed | cause | now | test |
| --- | --- | --- | --- |
| One `Txn` of 1,984 reads of a 1.4 MB key, none of which returned the value, took a node to 18 GB. | The value was fetched before a revision filter left the record out, or to resolve a put that keeps it. Only returned values count against the room, and a lookup keeps what it has read for the cache. | A value is fetched only for an answer. | `TestValuesThatAreNotReturnedTakeNoMemory` |
| One `Txn` of 1,984 counts over four groups made another client's count wait 1.5 to 3.6 s. | Its parts took all three places for long reads. | The last place has an allowance, and goes to the newest read. That count takes 35 ms. | `TestEndlessReadsLeaveRoomForALongOne` |
| The same read outlasted a graceful stop, which gave up after 12 s and blamed the disk. | Only a message from its coordinator stopped a scan. | So do its timeout, and the end of the loop. | `TestAnEndlessReadDoesNotHoldUpAShutdown`, `TestAReadIsStoppedThoughNobodyWithdrawsIt` |
| One `Txn` that compared a range of 400 groups with 1.4 MB took 4.2 s and 2.1 GB. | Each group logs the whole tree and that value. The bound on a commit's width counted only its keys. | It counts those too. | `TestAWriteThatWouldBeCopiedTooOftenIsRefused` |
| One `Txn` of 1,984 ranges at a revision, over 300 groups, made another client wait 2.2 s. | Each range had a window of its own, so half a million requests were made in one turn. | They share one. The other client waits 0.15 s. | `TestReadsAtARevisionShareOneWindow` |
| One `Range` of a million keys in eight groups, sorted by value, made another client wait 2.4 s. | Each group sorts off the loop, but the coordinator sorted them all again on it. | It merges them, in 0.45 s. | `BenchmarkMergeSorted`, `TestMergingGroupsIsSortingAllTheirRecords` |
| One `Txn` of 640 deletes, each of 64 keys of 8 KB, made another client wait 1.1 s. | So few keys get tombstones, and the loop wrote 330 MB of them. | A long key counts as several. | `TestAShortDeleteDoesNotWriteManyLongTombstones` |
| A client that polled a range with a limit of 1, from a key that exists, got the same `count` for ever. | The page found its own bookmark, and renewed it. | A page must advance to leave one, and no count is used for more than 10 s. | `TestARepeatedPageIsCountedAgain` |
| A leader that met a request which would not decode stopped, where it was meant to refuse it. | The call was counted as sent before it was proposed, so refusing it broke an assertion. No client's input is known to get there. | It is counted afterwards. | `TestALeaderRefusesAWriteThatWouldNotDecode` |

## Long reads

A scan cannot be put aside and taken up again, and a replica cannot tell which reads are parts of one client's request. That ruled
out time slices and a share for each client. A third queue would have restarted every large scan once more. The allowance on the
last place costs nothing until two reads are running without one. It goes to the newest because a wide request's own parts would
otherwise take it in turn. A read of over a million keys in one group can still wait behind others like it.

## What is left

The times are of one run each, on one node of a shared machine. A read across groups still sends its whole tree to each, and the
empty answers that come back are not counted: 1,984 ranges over 300 groups raised the peak by 220 MB.

A `count` on the later pages of a range could still miss 10 s of writes. It has since been [made exact](paging.md).
That is not linearizable. A client that needs it exact must page at a revision.
