# Where CI's time went

**Summary.** `.ci/run` had grown to 30 minutes on 32 cores, and is allowed 20. The cost of a seed was not the cause. The
simulation waited for every other package and then made them wait, its longest tests ended last, and it kept every finished
script's cluster in its heap. No seed's packets, and no test's limits, were changed.

## The problem

`go test ./...` took 1,236 s. The packages with real clusters took the first 330, and left many cores idle. `lab/sim` then had the
machine for 810 s, and over 21,000 CPU-seconds. The tests of `test/limits` that run alone took 70 s after it, and the race detector over six minutes after them.

The figures below are samples on two cores of a crowded machine, where one run differs from the next by up to a fifth.

| part of a seed, of 2.75 CPU-seconds (seeds 1 to 24) | share |
| --- | --- |
| the hosts' `Flush`, `Receive` and `Advance`, with what they call | 58% |
| coding packets, both ways | 9% |
| the three scans of every replica after each iteration | 10%; up to 70% with hundreds of groups |
| the witness | 3% |
| the agenda | 3% |
| syncs, each of which copies a whole file | 1.4% |
| marking and sweeping in the background | 3% |

The parts overlap. No function has 3% by itself.

## What was done

| change | gain by itself |
| --- | --- |
| A script lets go of its cluster. Package `testing` keeps a parallel test's cleanups until its parent ends, which for most is when the process does. | Near the end of 33 cases of a sweep of pauses the live heap was 215 MB and rising, and is now under 10 MB. Each sweep has 390 cases, and there are about 490 tests. We suppose that a whole run reached its limit of 24 GB and then collected without pause, but did not measure that. |
| The simulation takes no turn. It has a third of the cores while real clusters run, one while a test runs alone, and otherwise all. CI starts it first. | Up to ten cores during the 700 s of clusters, which is by arithmetic 7,000 CPU-seconds. |
| A seed starts only on a core that is idle. Before, 32 seeds ran beside the scripts. | The longest scripts have one thread, and now run at full speed. In one earlier run, the longest ended at 802 s of 910. Not measured by itself. |
| [Two marked repeats](test-changes.md#with-a-shorter-ci) need `-repeats`. | Up to 17 runs of a workload, each of over a minute. Sixteen ran two at a time, so that one test could outlast all the seeds. |
| Beliefs and events are held by value, and the scans share one list. | Polling the closings fell from 7.3% of a seed to 4.2%. It had made 13% of the bytes allocated. |

A third of the cores is a guess. Seeds on all of them halve the speed of real clusters even at the lowest priority.

## What did not help

| tried | result |
| --- | --- |
| Huge pages for the heap | 28.6 CPU-seconds against 28.1. User time fell by 7%, and first touches cost as much. |
| `GOGC` of 200, or a ballast of 200 MB, in place of 800 | 21.4 and 20.8 to 23.2 against 24.1, which is within the noise. A seed allocates only 70 MB a second. |
| A profile-guided build | 9.3 and 7.2 against 9.1 and 8.1, and the build takes 400 CPU-seconds. |

We first looked for a few very long seeds, and for a costly checker. Of about 130 seeds in twelve families, the longest took 14 s.
Profiles of single tests could not show the leak, since it needs many tests in one process.

## Left as it is

While a node's logs are over their budget, each tick sorts and drains every replica, even those that are down to the four entries
which they must keep. Scripts have a budget of 1 KB, so that is 22 to 69% of six tests with hundreds of groups or more. A real node gets there only if those last entries
fill 192 MB. Leaving such replicas out of `LogKeeper.Shed` takes four lines, but changed the packets of four seeds in ten, since a drain has other effects.
