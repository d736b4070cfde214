# A flood of unread `RangeStream` calls takes a node past its memory limit

**Fixed in part.** A model saw it once in [the eighth audit](eighth-audit.md), and another reproduced it. A third fixed a likely cause, but could not repeat their peaks, with or without the fix.

**How it showed.** One node has a limit of 1,600 MiB. For 15 s a client opens streams on a range and reads none. The two share two cores.

| the node's peak, MiB | first seen | later, without the fix | with it |
| --- | --- | --- | --- |
| four values of 1 MiB; 5 connections, each with up to 240 requests of 1.9 MB | 1,622 | 1,192 | 1,216 |
| the same values; 20, each with up to 8,000 small ones | 1,824 and 1,392 | 1,206 and 1,220 | 1,197 |
| the same values; 60, each with up to 3,000 small ones | 1,852 | 1,206 and 1,247 | 1,216 |
| a value of 1,400 KiB, then one of 10 bytes; 20, each with 120 small ones | not run | 2,434, stopped after 2 s | 1,242 |

The node did not crash. The first two floods took at most 876 MiB with health's `Watch`, and 767 with `Watch`.

**Cause.** An answer's allocation went only with its last message, and then shrank to that message's size. An earlier message that waited for the client was counted as 128 KiB, whatever its size.
So eight unread streams held 8 MiB, while the budget for answers counted 256 bytes. In the first flood, a heap profile had 135 MiB of encoded messages beside the 280 MiB of records that were counted.

From the code, a stream that was shed also released its allocation and kept its message. That may explain the first peaks, but it was not measured.

The fragments of a watch had the same mistake.

**Fix.** Each message or fragment takes its part of the allocation, and holds it until it has left. Its records are dropped once it is encoded.
The first flood then had 120 MiB of messages and 132 of records.

**Cost.** A `RangeStream` copies its list of records once, and a fragmented response its list of events. Values are not copied. The time was not measured.

**Tests.** `TestEveryUnreadMessageOfARangeStreamIsCounted` and `TestEveryUnreadFragmentOfAWatchIsCounted`.
