# An overload delayed the requests that it accepted

**Fixed in part.** In a lasting overload of the simulation, 99% of the accepted requests are answered within a second. Its first seconds are still slow, and so are the slowest 1% on real nodes.

**How it showed.** The work on [queueing delay](queueing-delay.md#overload) missed its aim: up to a quarter of the accepted writes took over 1 s.

| cause | fix |
| --- | --- |
| A line was served in order of arrival, so each request that was let in had waited almost long enough to be refused. | A line that is being refused, or is in a flood, is served from its end. |
| The first 4 s of any overload counted as a burst. | A flood is a third more than the node has lately finished at best (`admission/flood.go`). A stall is none, since requests come no faster in it. After 2 s of one, the excess is refused in 125 ms. |
| The headroom halved from 2,048, however little of it was used, and came back at 512 a second. That is seconds of work for a slow node, so the window swung. | While nodes or disks are short, it halves from what is used, and comes back by what has been earned in 4 s. |
| The window aimed at a mean of 450 ms over five regions. | It aims at 350. In one site it still aims at 250. |

## In the simulation

Five nodes in five regions, with clients that send each request once. Each row is 5 or 6 s of one run, and times are of the accepted requests, in ms. The figures after are of a build that also closed the patient window quickly.

| limit, and peak a second | offered | before: served | median | 99% | after: served | median | 99% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| loops, 1,700 | 3,500, suddenly | 1,523 | 1,996 | 3,706 | 1,528 | 430 | 752 |
| | 3,500, 10 s later | 1,557 | 850 | 1,262 | 1,556 | 431 | 589 |
| | 2,000, after 1,700 | 1,691 | 742 | 1,714 | 1,682 | 500 | 1,804 |
| | 2,000, 5 s later | 1,725 | 931 | 2,571 | 1,657 | 572 | 1,170 |
| disks, 660 | 800, after 600 | 658 | 1,017 | 2,032 | 627 | 1,035 | 2,035 |
| | 2,500, lasting | 618 | 1,390 | 2,018 | 660 | 573 | 841 |
| loops with 1,000 groups, 1,070 | 2,000, after 1,200 | 897 | 1,421 | 2,903 | 894 | 410 | 2,030 |
| | 4,000 | 919 | 709 | 962 | 858 | 402 | 524 |

## On real nodes

Five nodes shared three cores of a busy machine, with 25 groups. One connection to each sent puts, batches of four and gets, each once. These are single runs, and the first build has no [patience](patience.md) either.

| offered a second | before: served | median | 90% | 99% | after: served | median | 90% | 99% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 4,800 | 145 | 234 | 299 | 4,911 | 116 | 199 | 238 |
| 14,000, its first 4 s | 7,425 | 1,107 | 2,397 | 3,139 | 8,829 | 351 | 1,476 | 2,142 |
| 14,000, the next 6 s | 7,280 | 651 | 1,244 | 1,720 | 9,322 | 331 | 625 | 2,385 |
| 28,000, for 6 s | 6,410 | 527 | 1,074 | 2,489 | 9,528 | 345 | 1,432 | 2,903 |

**So the aim is missed there:** the median has halved, but the slowest 1% are no quicker. Some refusals came after 3.4 s, so at times the lines were not shedding. We suspect that the nodes' strain comes and goes once the queues are short, and did not trace it.

Fifteen nodes on 32 cores played 42 s of the night at its full rate, with a node of Rotterdam killed after 30 s. The host withheld much of the processors, so these were overloads of varying weight.
The builds alternated, and neither the patience nor this fix was in the first. The second also closed the patient window quickly.

| build | processors waited for the host, s | refused for overload | failed, but for the kill | the night's mean, ms | slowest elsewhere after the kill, s |
| --- | --- | --- | --- | --- | --- |
| before | 951, 673, 476 | 114,609, 14,155, 0 | 1,723,000, 2,025, 0 | 7,853, 353, 153 | 10, 10, 4.5 |
| after | 718, 670, 554 | 311,147, 8,678, 0 | 268,000, 0, 0 | 1,473, 355, 183 | 10, 3.6, 2.5 |

## What failed

- **Serving from the end, alone,** made the slowest 1% slower: 3.4 to 3.9 s. The window swung, and each time that it opened it let in the whole line, with its oldest.
- **Refusing after 1 s of a flood** refused 98 requests at half of the capacity, just after a cold start on real nodes. A node that has finished nothing yet takes any load for a flood.
- **Closing the patient window for writes as quickly** refused for overload some workers that only waited for locks (`sim.TestALongQueueForLocksIsNoSignOfOverload`).

## What is left

- **The first seconds, and an excess of under a third.** Those lines are still served in order until one is refused, since a hard dusk looks the same and should fail nothing. Behind full disks the first 6 s are slow at any load.
- **Nine tenths of the peak is kept at twice the load, and not at four times,** where it is 80% and was 86%. The simulation charges a refusal as much at its origin as a request that is served.
- Of the four fixes, only the target was measured alone. It took the 99th percentile behind full disks from about 1,050 ms to 850, and cost the loops 2% of their goodput.

**Tests.** `sim.TestWhatAnOverloadAcceptsIsAnsweredWithinASecond`, and `admission.TestTheRequestsThatAFloodLetsInHardlyWait`. `TestNeitherAStallNorABurstIsTakenForAFlood` guards the other side.
