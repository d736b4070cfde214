# A flood of unread `RangeStream` calls takes a node past its memory limit

**Open.** A model saw it once in [the eighth audit](eighth-audit.md). Another has reproduced it. No fix has been tried.

**How it shows.** One node has a limit of 1,600 MiB, and four values of 1 MiB. For 15 s a client opens streams on those keys and reads none. The two share two cores.

| the node's peak, MiB | `RangeStream` | health's `Watch` | `Watch` |
| --- | --- | --- | --- |
| 5 connections, each with up to 240 requests of 1.9 MB | 1,622 | 876 | 484 |
| 20, each with up to 8,000 small ones | 1,824 and 1,392 | 485 | 767 |
| 60, each with up to 3,000 small ones | 1,852 | not run | not run |

The node did not crash, and a bystander waited 1.8 s at most.

**Cause.** Not traced. Nine seconds into the last run it had 19,900 goroutines, 203 MiB of stacks and 859 MiB of heap in use.

**Test.** None, since one run in four stayed within the limit. `TestOpenStreamsStayWithinMemory` floods from only one connection.
