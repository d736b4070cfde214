# Cache misses

**Summary.** With a third of the allocations, the night's loop was only a tenth faster. Its profile was flat, and its hottest lines
were each the first to read some object. On the benchmark's virtual machine such a read takes 560 ns, but 65 ns if it overlaps others.
We could lay a replica out in one block, or ask for its pieces all at once. We chose the second, with the processor's prefetch instruction.
It saves 14% of the hosts' time with 1,000 groups, and doing the same for entries saves 5% with 20.

## The cost of a miss

A small C program reads 24 random lines of 512 MB. One run, in ns for each line:

| | each waits for the last | all are known beforehand |
| --- | --- | --- |
| in 24 pages | 560 | 66, or 44 with the prefetch instruction |
| in one page | 157 | 40 |

So most of it is the walk of two levels of page tables. Huge pages in the guest [did not help](cheap-write.md#what-did-not-work).
One block for a replica would be the second row. But its pieces belong to a dozen packages, and the first row's right-hand cell is quicker.

## What is loaded

- **A replica** keeps a list of its twenty or so pieces, renewed at each tick, and loads them before an input, a flush or a tick (`shard/warm.go`).
  The list holds addresses and not pointers, so a stale one is harmless.
- **Entries** wait a round trip before they are applied. Eight at a time are loaded, and then their keys, their values, and the places
  that their keys had in the store's cache when they were logged.

Five hosts on one thread played the night's writes. The four settings took turns every 500 requests, 40 times, in one run. In µs of CPU for each request:

| | 20 groups | 1,000 groups |
| --- | --- | --- |
| neither | 196 | 597 |
| replicas | 195 | 505 |
| entries | 186 | 590 |
| both | 184 | 512 |

Real processes showed less. With settings that took turns three times a second, the loops' samples with 1,000 groups were 13.5 s for neither,
12.5 for replicas and 12.2 for both. With 11 groups they were 10.7, 10.8 and 10.6, which is no gain.

Loading the two ends of each entry of an append, and the end of its sender's list of writes, saved 2% more: 220 µs to 215, with both builds sharing one core.

## What is left

Loading is itself 15% of the loop with 1,000 groups, since it fetches some 80 lines whether or not they are used. The next step would be to put
each piece's hot fields together. The library's own objects, a resolve's prepare record, a group's ties and the search for a key's group are not loaded.
Only amd64 has the instruction here. On other processors the package does nothing.
