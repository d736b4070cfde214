# Reads that are cancelled leak the memory for answers

**Fixed.** An answer's room is released as soon as it has been handed to gRPC, if its stream has been reset by then.

**How it showed.** After some seconds of reads that hit their deadlines, up to 54 MiB stayed charged to their connections, with no request open.
A read of 60 MB that worked before then waited 30 s, and got "too many requests".

**The cause.** An answer's room was released when gRPC freed its buffer. gRPC's `preprocessData` drops the frame of a stream that has just been reset, and does not free it.

**The fix.** gRPC ends a stream's context before it queues the reset. So if the context is still live after the answer has been queued, the answer
is ahead of the reset and will be freed. Otherwise `passage.SendMsg` releases it. To see that moment, the gate registers unary methods as streams of one message.

**The test.** `limits.TestCancelledReadsGiveBackTheirMemory`. It is a race, which the test runs often.

**What it cost.** Nothing that we know of. It rests on that order within gRPC, which the test would notice changing.

**What we did not choose.** `runtime.AddCleanup` on the buffer. An idle node could hold the memory for two minutes, until its next garbage collection.
