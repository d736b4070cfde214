# Tuning the store, and bounding a restart

**Summary.** Sweeping a large group once in a retention, and compacting half as eagerly, took a put from 27 to 19 µs in a steady night. Larger memtables and segments gained nothing more, so memory is as it was.
A checkpoint now comes every 200,000 rows too, which took a restart from 71 s to 1. History now expires across restarts.

## Pebble and the sweeps

A night of 100 s collects nothing, and so hid half of what a put costs. These are one node's share of `long-night.yaml`, played into a log and a store in memory: its second half, one run each. Differences under 15% are noise.

| | µs a put | bytes | space, in multiples of the live rows |
| --- | --- | --- | --- |
| the log alone, from an earlier study | 3 | 1,190 | |
| before | 27.3 | 2,639 | 9.3 |
| a sweep once in a retention, not four times | 23.3 | 2,534 | 10.8 |
| **and compaction at four sublevels, not two, with blob references 1,000 deep** | **18.9** | 2,474 | 10.5 |
| that, with no compactions for tombstones or reads | 19.3 | 2,454 | 10.6 |
| with memtables of 160 MiB | 18.5 | 2,396 | 11.9 |
| with tables and levels four times as large | 20.0 | 2,453 | 9.9 |
| with those, and memtables and segments four times as large | 18.6 | 2,307 | 17.5 |
| with 60% garbage in blob files | 17.4 | 2,435 | 12.8 |
| with no compression | 16.3 | 2,604 | 10.5 |

We had expected to need the large memtables, and to scale them with memory. They would have cost a gigabyte, and four times the replay. The last two rows trade the disk for CPU, and the disk is the scarcer.

A group that is being overwritten now has up to two retentions of history, where it had one and a quarter. A small group, one whose writes have ended, and one on a disk that is short of room keep the quick sweep.

The backlog also dropped one of its two batches whenever no write overlapped a drain. Growing the next from nothing was 15% of the bytes that a night allocated.

## The cost of row checksums

Part of [their cost](row-checksums.md#the-cost) was not the sums. With its sum a version no longer fitted in registers, and each copy of one just after its fields were written stalled the processor. They are now read in place.

Medians of nine alternating runs, with the range, on a machine that other work shared. The last column is from that entry.

| | before | after | with no sums |
| --- | --- | --- | --- |
| a fast get, ns | 330 (312 to 518) | 294 (287 to 469) | 204 |
| a cached get of 100 bytes, ns | 154 (148 to 159) | 114 (107 to 178) | 95 |
| a range of 100 keys, µs | 43 (37 to 71) | 41 (35 to 62) | 31 |
| a put, µs | 1.05 (0.78 to 1.36) | 1.18 (0.87 to 1.30) | 0.87 |

So a get has won back a third, and the range and the put nothing that can be told from noise.

What remains is the CRC of the value, at the speed of the processor's instruction, and two short hashes. Checking the cache's copy while it is being copied, and not the reader's, gained nothing certain and checks less, so it was not kept.

## A restart's work

A segment of 128 MiB can hold three million small puts. Those that the store had flushed were replayed under their own later versions, which the cache cannot answer, so each searched Pebble for 20 µs.
With a checkpoint every 200,000 rows, the same 25,000 batches of 128 puts are followed by a restart of 1 s. The benchmark's segments have about 125,000 rows, so they are not affected. A load of small rows flushes about three times as often, which was not timed.
Entries that read much and write little are still bounded only by their bytes.

## History across restarts

The collector measures a revision's age on the monotonic clock, and so knew nothing at a boot. A node that restarted more often than its retention never collected. It now saves some sixteen samples with each checkpoint and at a stop.
The time until the next boot counts for nothing, so the node is like one that was cut off for an instant, and no pin or promise needs a new argument. A node that always crashes before its next checkpoint still gains nothing.

## A test that hung

`TestNoLossOfPowerIsTakenForDamage` hung in one run of 42. Pebble's file system in memory takes a read lock twice in `Link`, and the test's crash clone could come in between. The test now keeps them apart.
