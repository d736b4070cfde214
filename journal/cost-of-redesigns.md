# What the redesigns since 376ec710 cost

**Summary.** Behind a thin link, mean latency and CPU are as they were, but the thin site took 4 to 10 s longer to recover from a flood.
For the main workload the question is open: a busy host spoilt two pairs of runs out of three. In the calm pair the mean rose from 25.9 to 27.3 ms, and CPU did not rise.
No answer was wrong in any run. Operations failed in one run, of the old build, on a starved machine.

The runs compare **all the changes together**: [whole voters](whole-voters.md), [the membership lease](membership-lease.md), ties, [Auth](auth.md), [watches](watch.md) and the rest.
None was timed alone. No node was made to fail, no watch was open, and Auth was not enabled, so its check was timed only as a store without users runs it.

## Method

Fifteen nodes and the generator shared a virtual machine of 32 cores that ran nothing else, a fresh one for each workload. The two builds ran alternately, with seed 1 and no warm-up.
These are all the runs, in their order. Latencies are in ms. "CPU" is the whole machine's, with the loading of the rows. "Withheld" is the time that its CPUs waited for the host.

## A thin link

    shapeshift bench workloads/saturate.yaml --rate-scale 0.5

Each run is 9,802,285 operations.

| run | build | mean | p99 | failed | wrong | CPU, s | withheld, s | node CPU, µs an operation | a node's peak, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 376ec710 | 38.4 | 204 | 0 | 0 | 5,407 | 120 | 377 | 1,747 |
| 2 | ae714b283 | 37.3 | 196 | 0 | 0 | 5,393 | 99 | 378 | 1,918 |
| 3 | 376ec710 | 36.9 | 200 | 0 | 0 | 5,376 | 34 | 374 | 1,831 |
| 4 | ae714b283 | 36.6 | 198 | 0 | 0 | 5,386 | 17 | 375 | 1,958 |
| 5 | 376ec710 | 37.2 | 200 | 0 | 0 | 5,373 | 51 | 377 | 1,909 |
| 6 | ae714b283 | 36.1 | 198 | 0 | 0 | 5,456 | 6 | 377 | 1,923 |

Each phase's mean follows, with its p99 in brackets. Singapore is the thin site. Recovery counts from the flood's end, [as the report defines it](../docs/bench.md#reading-the-report).

| run | build | calm | flood | calm again | Singapore's mean then | recovery of all, s | of Singapore, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 376ec710 | 8.77 (198) | 60.0 (214) | 10.0 (194) | 35.8 | 32 | 37 |
| 2 | ae714b283 | 8.03 (196) | 57.8 (200) | 11.1 (175) | 44.7 | 41 | 47 |
| 3 | 376ec710 | 8.07 (196) | 57.9 (208) | 9.49 (194) | 31.1 | 29 | 33 |
| 4 | ae714b283 | 8.07 (196) | 56.9 (204) | 10.1 (194) | 37.3 | 34 | 37 |
| 5 | 376ec710 | 8.44 (196) | 57.9 (206) | 10.1 (194) | 36.7 | 32 | 35 |
| 6 | ae714b283 | 7.74 (196) | 56.1 (202) | 10.2 (194) | 38.2 | 36 | 39 |

- The median of the means went from 37.2 to 36.6 ms. We claim no gain: the ranges overlap, and the new build had the calmer host in every pair.
- **Singapore recovered later in every pair,** in a median of 39 s against 35. History in voters' snapshots would explain that, but it was not traced.
- A node's peak memory was higher in every pair, by 14 to 171 MiB.

## The main workload

    shapeshift bench workloads/harbourline.yaml --rate-scale 0.5 --time-scale 0.5

Each run is 7,298,710 operations. These runs are **half the length** of those in [results.md](results.md), to save time, so their means should not be set beside its 26.6 ms.
The new build is 19 commits later than the one above.

| run | build | mean | p99 | failed | wrong | CPU, s | withheld, s | node CPU, µs an operation | a node's peak, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 376ec710 | 1,266 | 10,000 | **443,502** | 0 | 2,604 | 2,834 | 251 | 1,807 |
| 2 | c1a7108a7 | 200 | 1,106 | 0 | 0 | 2,750 | 2,173 | 278 | 1,893 |
| 3 | 376ec710 | 30.8 | 220 | 0 | 0 | 3,461 | 1,136 | 339 | 1,787 |
| 4 | c1a7108a7 | 30.3 | 216 | 0 | 0 | 3,679 | 794 | 360 | 1,773 |
| 5 | 376ec710 | 25.9 | 202 | 0 | 0 | 4,243 | 18 | 417 | 1,786 |
| 6 | c1a7108a7 | 27.3 | 216 | 0 | 0 | 4,223 | 97 | 412 | 1,935 |

| run | build | day | port closure | night | morning | the generator's mean lateness |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 376ec710 | 246 (1,352) | 171 (741) | 5,348 (10,000) | 353 (10,000) | 528 |
| 2 | c1a7108a7 | 39.5 (257) | 358 (1,221) | 214 (741) | 38.2 (293) | 94.8 |
| 3 | 376ec710 | 11.8 (171) | 13.1 (208) | 97.1 (301) | 21.0 (194) | 1.03 |
| 4 | c1a7108a7 | 15.1 (179) | 16.8 (216) | 85.6 (232) | 16.6 (179) | 1.20 |
| 5 | 376ec710 | 8.67 (157) | 10.8 (202) | 84.1 (245) | 16.9 (177) | 0.48 |
| 6 | c1a7108a7 | 8.20 (157) | 11.2 (204) | 90.3 (289) | 17.6 (183) | 0.54 |

- **Runs 1 to 4 describe the host more than the store.** It grew calmer from run to run, which favoured the new build. So they do not show that it bears starvation better.
  Of run 1's failures, 416,793 were at night, and 380,287 of the total were refusals with `too many requests`.
- **In the one calm pair the new build was 1.4 ms slower,** or 5%, nearly all of it at night. It also had more CPU withheld, and its night in run 4 was 85.6 ms.
  [One earlier build](results.md#the-figures-at-the-end-of-the-first-round) ranged from 24.6 to 27.2 ms over three seeds. So a cost of this size is neither shown nor ruled out.
  Three pairs at full length on a calm host are still needed.
