# Range deletes that overlap

**Summary.** A queue that repeatedly calls `DeleteRange(start, cursor)` took quadratic time and disk space, because
overlapping deletions were stored as fragments and scans stepped over every deleted key. We could start each deletion at
its first live key, always write a tombstone for each key, or store each deletion once in an interval tree. We chose the
tree, which is linear however deletions overlap. Scans also remember long runs of deleted keys, and jump them. On one
real node the 4,900th such delete takes 1.9 ms instead of 70, and a restart 0.4 s instead of 110.

## The bug

**How it showed.** After 4,900 deletes and with no live key, a delete took 120 ms, the disk held 582 MB, and a restart took 145 s.

**The cause** was two things.

1. Deletions were kept as disjoint fragments, each with the revisions of all that covered it, and Pebble's range keys do
   the same on disk. Each delete of a queue covers all the earlier fragments, so n of them made n²/2 entries.
2. A delete first looks for a key that exists, on the loop, and so stepped over everything deleted in the retention. The
   notes that let a scan skip blocks do not exist in a memtable. We had put it all down to the first cause, but the
   pattern `identical` has one fragment, and still took 9 ms a round.

**Tests.** `TestOverlappingDeletesTakeLinearSpace` has seven patterns, of which five failed: twice the deletes took four times
the bytes. `TestScansDoNotWadeThroughTheSameDeletedKeys` and `TestAQueueIsReplayedInLinearTime` count steps.

## Storing deletions

| Option | |
| --- | --- |
| Start each deletion at its first live key | Mends the queue. A key at each end of the range makes it quadratic again. Not built. |
| Always write tombstones | A prefix of a million keys would hold the loop for seconds. Not built. |
| **One row for each deletion, and an interval tree** | Linear however they overlap. |

The tree is an immutable treap, whose nodes bound their subtrees' ends and revisions. Pebble no longer cuts deletions at the
ends of a span that is cleared or collected, so the store does that first, 128 rows at a time. Which keys a delete removed
can still be worked out: they are those of its span that exist just below its revision.

## Jumping deleted keys

A scan that takes more than 128 steps from one key to the next has the store note a **gap**: a span with no key from some
revision on. A put cuts its key out. There are at most 4,096, in memory only. That also serves a queue that deletes one key
at a time, which no record of range deletions could. We considered flushing the memtable after a long scan, so that blocks
could be skipped, but one client could then make every group's flushes small.

`BenchmarkDeletePatterns`: each round puts a batch, deletes it, and counts what it deleted. 1,000 rounds, on a busy machine.

| Pattern, and keys in a batch | Round, before | after | Disk, before | after |
| --- | --- | --- | --- | --- |
| queue, 1 | 3.3 ms | 0.06 ms | 15 MB | 0.04 MB |
| queue, 100 | 13.4 ms | 0.29 ms | 18 MB | 1.3 MB |
| nested, 100 | 12.8 ms | 0.35 ms | 36 MB | 1.5 MB |
| identical, 100 | 9.0 ms | 0.26 ms | 1.3 MB | 1.3 MB |
| scattered, 100 | 18.1 ms | 5.0 ms | 3.7 MB | 3.7 MB |

At 4,900 rounds all are as quick, but for `scattered`, at 8.4 ms: its random keys fall among the deleted ones, and cut the gaps
to pieces. A real node did 50,000 rounds of the queue at an even 1.9 ms a delete, and another client's slowest read in the first
40,000 took 11 ms. Scanning five million live keys took 1.05 s against 0.96, in one run each; deleting them takes 0.4 ms, as before.

## What went wrong on the way

- **Replay.** After a crash the log is applied over versions that came later, and a scan must step over those too. No gap can
  cover them. Replaying all of `scattered` took 93 s, against 67 before. So a replica now saves its state after every 64 entries
  that have ranges, and no more than that are replayed over their own future.
- **Tiny gaps** were noted between those later keys, and cost more to jump than to step over. They are no longer kept.
- **A delete's entry is small,** and sweeps were paid for in bytes written. So the garbage of a large delete waited ten
  retentions. A replica that has applied a delete is now swept within one (`TestASmallDeleteOfLargeValuesIsCollectedInTime`).

## What is left

- The first scan after a restart, or after many single deletes, still crosses the deleted keys once.
- Dropping half of a split group cuts every deletion that crosses the boundary, on the loop. It was not measured.
