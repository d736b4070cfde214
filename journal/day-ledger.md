# What the day costs above its simulated floor

**Summary.** A calm run of Harbourline took 25.3 ms, and the simulation with free CPU gives 20.8. Four fifths of the operations are outside the night, but only 1.2 of the 4.4 ms that the phases account for are.
Much of that was the generator and the lab's network, which were [made cheaper](benchmark.md#no-goroutine-for-an-operation) and [more exact](delaying-network.md#a-relay-waited-for-a-processor).
**Nothing was changed in the store.** A get's cost is its system calls and wake-ups, and each way to remove some was worth about 0.1 ms or less. They are listed below.

## The ledger

At eb3c348d. The simulation is `TestPlay` at 3% of the rate and rows, at full length, with one node in each site and one seed. The measured means are those of a calm run of 1b7a7205. All are in ms.

| phase | share of operations | simulated | measured | gap, times the share | simulated with `--clock-error=5ms` |
| --- | --- | --- | --- | --- | --- |
| day | 0.27 | 6.0 | 7.0 | 0.27 | 4.2 |
| closure | 0.39 | 7.9 | 9.4 | 0.59 | 5.0 |
| night | 0.195 | 70.6 | 87 | 3.2 | 59.6 |
| morning | 0.13 | 13.4 | 16.1 | 0.35 | 9.0 |

The streams are from the second halves of short runs at the full rate, on 15 nodes and 32 cores, one run each. The host withheld 2 s of CPU from the day, 30 from the closure and 2 from the night.
The first two had their data on the disk, and the night in memory.

| stream | share of all operations | simulated | measured | gap, times the share |
| --- | --- | --- | --- | --- |
| day and morning: gets | 0.38 | about 0.15 | 1.4 to 1.5 | 0.5 |
| day and morning: puts and updates | 0.014 | 153 | 160 | 0.1 |
| closure: gets of the closed port | 0.22 | 1.7 | 5.6 | 0.9 |
| closure: other gets | 0.16 | 0.1 | 4.1 | 0.6 |
| closure: puts to the closed port | 0.01 | 182 | 195 | 0.1 |
| night: puts | 0.1 | 89 | 101 | 1.2 |
| night: gets of shipments | 0.04 | 78 | 88 | 0.4 |

The closure's rows are far above its calm mean: in that run the generator was 5.7 ms late on average. By day it was 0.44 ms late, of a get's median of 1.0.
With the new generator and the data in memory, the closure's second halves took 8.7 to 8.8 ms against a simulated 8.2, and the day's 6.5 to 6.7 against 5.5. The first plays after a load were slower.

## Where a get's time goes

By day the nodes took 9.8 cores in user space and 8.6 in the kernel. Their loops' iterations were only 3.4 of those. They switched threads 200,000 times a second, and waited 70 µs for a core each time, although five cores were idle.

Requests reach a node three or four at a time, and two thirds of the keys are on its two neighbours. By count, such a batch needs about five writes to sockets and four wake-ups.
In a profile of one site that served only gets, the writes were 35% of the CPU, Go's scheduler 23% and the reads 7%. The permit and the cache were 6%, and headers and encoding 7%.
So all the code that could be trimmed is about a fifth of a get. In a night's profile the client port's own code took 15 µs of an operation, and its sockets and wake-ups 25.

## Options

| option | result |
| --- | --- |
| The kernel's shortest time slice for the nodes' threads | Measured, in four plays of 6 s. A get's median by day and in the closure was 0.05 to 0.2 ms higher than in the play beside it. |
| One batch at a time to each neighbour | Not built. A connection is busy a third of the time, so by arithmetic it saves 15% of those writes, and adds 50 µs. |
| Hold a node's own answers for its neighbours' | Not built. It saves one write in five, and a third of the gets then wait for a hop that they did not need. |
| Unix sockets between neighbours | Not built. It would speed up only a lab, where a site's nodes share a machine. |
| Neighbours cache each other's hot keys | Not built. It alone removes the hop. But it needs a lease of its own, and by count the messages that end those take back much of what it saves. |
| A leader's permit ignores the entries that it knows to be unseen | Not built. Up to 2% of the gets would skip the loop, which is about 0.02 ms. It would change when permits must be published, on which safety rests. |
| Readers that no majority needs acknowledge before they sync | Not built. About 2.5 ms of each write by day is 0.08 ms of the mean, for twice the acknowledgements. |
| Near readers acknowledge as late as they can, and serve the old value meanwhile | Not built. By arithmetic the closed port's gets would wait 0.6 ms less, which is 0.13 of the mean. |
| Timers finer than Go's millisecond | Not built. A node iterates 3,000 times a second, and each iteration does whatever has come due. |

## Wrong guesses

- We expected echoes to every reader to shorten the waits behind hot keys' writes. [They had been tried](three-hops.md#built-and-taken-back-telling-the-readers-too). A simulated reader holds a key from when it has the entry until about 150 ms after the
  stamping, since the stamp is that far ahead. So the wait is longest near the leader: 2.1 ms for a get in the leader's site, and 0.4 in the farthest.
- We took the simulated morning's "40 s for Singapore to recover" for a slow controller. One group had settled on a plan that is as good overall, and slower for Singapore. The mean is within a tenth of the day's from 15 s on.

## Not traced

In two of three runs on the disk, the log's syncs took 11 to 20 ms for the first 10 to 20 s after the load, where they later took under 2. Up to 2% of the gets then found their loop over 50 ms late.
With the data in memory, too, the first play after a load was the slowest.
