# With cgo, the cache of blocks took far more memory than its size

**Who found it.** A model looking for why [a node with 750 replicas](real-size.md) went 20% past its limit.

**How it showed.** One node with `--memory-mib=2560 --cache-mib=1536`, on four threads and two cores, was loaded and then read at random. It allows 768 MiB for all that is outside Go's heap.

| data, GB | arenas | outside the heap, MiB |
| --- | --- | --- |
| 1.7 | glibc's default | 807 after 75 s, and rising |
| 0.7 | glibc's default | 416 after the load, 637 after 65 s more, and rising |
| 0.7 | one | 406 after the load, and 412 after 65 s more |

**The cause.** With cgo, Pebble's blocks come from `malloc`. glibc gives threads arenas of their own, and a block that is freed in one cannot serve another.
The manual's build has no cgo, but a plain `go build` has.

**The fix.** The program sets `MALLOC_ARENA_MAX=1` as it starts itself again, unless the operator has set it.

**Cost.** Threads share one lock for `malloc`. The last two runs made 148,000 and 151,000 reads. It was not measured on many cores.

**What is left.** None of these runs passed the limit itself: the highest was 2,518 MiB. The run on 100 nodes cannot be repeated here, so it is not proven that this was its cause.

**Test.** `operating.TestANodeHasOneArena` checks only that the setting reaches the process. The growth takes a minute and gigabytes to show.
