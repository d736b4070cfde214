# Sending large answers in pages

**Built for ranges, measured, and reverted.** The rooms and the rehearsals stay. Commit 6005163c has the experiment and its two tests.

**The problem.** An answer's size is unknown until it has been read. So a read is tried in rooms of five sizes, and a write that may return much is
[rehearsed](bug-rehearsal.md). Two bugs remain: a large range [waits behind slow readers](bug-one-client-stalls.md), and a write can be
[applied without its answer](bug-answer-of-a-write.md). A review proposed one rule for all of that: fix the revision, measure the answer in one pass, and
send it in pages under HTTP/2's flow control. It expected to save 400 lines.

## What pages cannot replace

These follow from reading the code, and were not measured.

| part | why it must stay |
| --- | --- |
| Rehearsals | A write whose answer exceeds a limit changes nothing (`TestAWriteWhoseAnswerIsTooLargeChangesNothing`). Pages come after the write. Without the limit, a delete with `prev_kv` could be applied and have an answer beyond gRPC's 2 GiB. |
| Rooms | A range that is sorted by anything but its keys must be held whole, and so must the gateway's answers, which become JSON. |
| Rereading | Sending a write's answer in pages is reading it again. It needs the same history, for longer. |

So pages can only be one more path, for ranges in key order.

## The experiment

A range that got its memory at once was answered as before. One that would have waited was read twice at one revision, in pages of 1 MiB. The first pass
found the length that gRPC puts before a message. That added 130 lines, and deleted none.

One node ran with a 64 MiB cache, on four cores that it shared with its clients and with other work. A hundred clients each read a range of 40 MB at 1.6 MB/s.
The table has the longest wait of a client that keeps connecting and reading a range, in three alternating runs. The tests allow 1 s.

| its range | whole answers | pages |
| --- | --- | --- |
| 40 MB, values of 1 MiB: the open bug | 3.95, 3.95, 3.77 s | 0.95, 0.63, 1.01 s |
| 10 MB, values of 1 MiB | 0.40, 0.41, 0.39 s | 0.72, 0.53, 0.74 s |
| 10 MB, values of 200 bytes in both ranges | 3.1, 2.1, 1.9 s | 2.3, 1.7, 3.7 s |

The first row's 4 s is the length of the test; that wait ends only when a slow reader does.

Then twenty such clients read 20 MB each, and another called `Compact` 2 s later. In one run with pages, 18 of them failed half-way with `unexpected EOF`. With whole answers
the compaction ended none, though one connection was reset.

## Why it lost

- **Nothing pins a revision.** An answer in memory survives a compaction, and one in pages does not. Clusters under Kubernetes are compacted every five minutes. A pin would have to reach every replica that serves a
  page, and to survive its failure. Only a [hold](../docs/holds.md) does that, and each costs a write to the system group.
- **It turns a wait for memory into work.** Reservations let only a few large reads run at once. With pages all hundred measure at once, which is the likely reason for the second row.
- **It helps only with large values,** as the third row shows. That row is also a wider form of the open bug: with small values a new connection's range of 10 MB waits 2 to 3 s.

We had guessed that the first pass would be too slow even for the first row. It nearly met the limit.

**What might work.** A query that returns only the size of an answer, from the lengths in the rows, would make the first pass cheap and replace the five rooms by one exact reservation. It needs a new
field on the wire, and was not tried. Meanwhile `RangeStream` and `limit` read in pages, and their clients can resume after a compaction.
