# What the day costs

## The baseline

`baseline` is e0a18e8, the first commit at which `harbourline.yaml` ran to its end with right answers. It could
not hold half the rate: in three shortened runs (`--time-scale 0.14`) its mean was 1893, 3410 and 2265 ms, and at least
363,115 operations failed in each. [cpu.md](cpu.md) has the steps from there. It was not run at full length.

## Harbourline's day

At 805156d, `--rate-scale 0.5`, full durations, default policy, fsync on. Fifteen nodes, the delaying network and the
generator shared 32 cores that ran nothing else. Seeds 1 to 3, alternately with `--protocols rowaa`. Each run was 14.6
million operations, with none failed and none wrong. Waits are in milliseconds, one for each seed.

| | mean, switching | mean, `rowaa` | reference | p99, switching | p99, `rowaa` |
| --- | --- | --- | --- | --- | --- |
| day | 7.25, 7.35, 7.11 | 7.55, 7.15, 7.11 | 5.4 | 157, 155, 155 | 157, 157, 157 |
| port closure | 9.32, 9.52, 9.21 | 9.77, 9.28, 9.36 | 8.8 | 198, 198, 198 | 198, 198, 198 |
| night | 82.5, 83.1, 82.5 | 121, 119, 118 | 83.6 | 281, **301**, 277 | 285, 264, 257 |
| morning | 15.7, 15.8, 15.8 | 16.8, 16.2, 16.3 | 5.4 | 175, 175, 177 | 208, 204, 206 |
| **whole run** | **24.4, 24.7, 24.4** | **32.7, 31.8, 31.6** | 21.2 | 200, 202, 200 | 232, 228, 224 |

The reference is what the delays alone allow with four-hop writes, instant switches and no ramps between phases.
The means are 1.15 to 1.16 times it, and 22 to 25% below `rowaa`'s. `rowaa` is taken for the best fixed protocol
because the reference puts it at 33.7, `owner` at 49.0 and `quorum` at 110.9. Those two were not run.

- **All the gain is at night.** By day the controller picks `rowaa` for what is read, and ties with it.
- **The night's p99 is no better than `rowaa`'s**, and with seed 2 was 14% worse, where the aim is at most 10%.
  It has not been traced.
- **The morning is three times its reference**, for `rowaa` too. Its first 10 s are a ramp that still has the night's
  writes in it. It settles at 6.8 ms.
- In the closure's second half, reads of the hot range averaged 2.2 to 2.3 ms, and at most 3.0 ms from the worst site.
- Local reads by day had a p50 of 1.03 to 1.14 ms and a p99 of 4.6 to 6.1 ms. About 0.3 ms is the generator's lateness.
- A run had 124 to 137 switches, at most 8 of one key. The slowest operation took 1.2, 1.9 and 1.2 s.
- The model was within 3% for the median group at the end of each phase. What it predicted for a switch was off by 18 to
  25% at the median, and most in the morning. The mix is still changing between the two measurements, which may be why.
- A node used 368 µs of CPU an operation and at most 1.6 GB. About 1,350 bytes crossed between sites an operation.

## A collapse, not yet explained

Those six runs are not the whole story. One more was made at 202e95e, with seed 4, on another 32-core virtual machine.
The day settled at 6.8 ms, and then crept up to 16 ms with no switch and no change of load. The closure ran at 11 to
82 ms. At about 145 s, at 75,000 operations a second, it stalled, and **it did not recover when the load fell**: some
4 million operations failed, while the controllers made 250 more switches. The generator fell minutes behind, and the run was
stopped before its final check, so it says nothing about right answers.

Two suspects, neither tested:

- *The machine.* Its speed is known to vary, the creep by day looks like that, and half rate needs 24 of its 32 cores.
- *The commits since 805156d.* 54db979 shortened leases and suspicion, to fail over sooner. Starved nodes would then be
  suspected sooner too, and the elections and switches would feed the overload.

Whichever started it, staying down is the store's own fault. The first step is to time 805156d and the newest commit
alternately on a quiet machine. The second is to starve a running cluster of CPU for 10 s, and see what keeps it down.

## Other workloads

At 202e95e, `--rate-scale 0.5`, full durations, one run each, with none failed and none wrong.

| workload | mean | reference | seconds to come within 20% of the settled mean, after each change |
| --- | --- | --- | --- |
| `follow-the-sun.yaml` | 32.7 | 27.9 | 2, 2, 1 |
| `three-ways.yaml` | 43.1 | 42.9 | no changes |

`three-ways.yaml` ends with two of the three protocols and one subset. With [three hops](three-hops.md),
`quorum` is never the cheapest there.

Real etcd, five members behind the same delays, had a mean of 251 ms at `--rate-scale 0.02` on a busy machine.
That is another rate, so it is no more than a guide.
