# Reads that are cancelled leak the memory for answers

**Open.** After some seconds of reads that hit their deadlines, up to 54 MiB stay charged to their connections, with no request open.

A read of 60 MB that worked before then waits 30 s, and gets "too many requests". By reading, that lasts until the connection closes, further leaks shut out smaller
answers too, and the connection counts as stuck.

**The cause.** `memory/codec.go` releases an answer's room when gRPC frees its buffer. gRPC's `preprocessData` drops the frame of a stream that has just been reset, and does not free it.

**A fix.** Put `runtime.AddCleanup` on the buffer as a backstop; `Release` may be repeated. A trial of five lines passed the test. It depends on a garbage collection, so an
idle node could hold the memory for two minutes.

**The test.** `limits.TestCancelledReadsGiveBackTheirMemory`. It is a race, which the test runs often.
