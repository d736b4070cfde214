# Two threads flushed one queue

**Summary.** Fixed before any release. While rows were loading on a busy machine, two labs lost a node to the broken invariant "`<nil>` is not in its union".

The outbox listed a queue for its flush whenever a message found it empty. But a large packet leaves at once, so the next message listed the queue again.
That did no harm until the flush was shared among threads. Two then sent the same messages, or one cleared them while the other was encoding them.
The simulation's seeds and the runs with the race detector had never filled a packet.

A queue is now listed once. `TestALaneThatHasSentAPacketEarlyIsFlushedByOneThread` failed before that.
