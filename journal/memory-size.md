# How much memory a node takes

**The problem.** A node had 2 GiB and a cache of 512 MiB on any machine. On the main job 10 to 13% of gets missed that cache, and cold reads took 2.6 of 32 cores by day.

**The decision.** A node takes half of its machine or container, and its cache is half of whatever that has beyond 1 GiB. A lab's nodes share that half equally.
The cache is allocated as it fills.

## Options

| option | result |
| --- | --- |
| Keep the defaults, and document the flags | That is what we had. Our own benchmark did not set them. |
| Most of the machine | Not built. With 100 GB on a node, most reads come from the kernel's cache of the disk, which needs the rest. |
| A large cache, allocated at once | Not built. The collector counts it as live, so on 128 GB an empty store would gather 35 GB of garbage. Its few keys would also be scattered over an index of 2 GB. |
| The cache outside Go's heap | Not built. Garbage would not grow with it, but it would have to be unmapped while gets that pass through no loop may be reading it. |
| **On the heap, in pieces of 4 MiB, with an index that doubles** | Chosen. |

## Measured

Harbourline's day at its full rate, on 15 nodes and 32 cores that also ran other work. Each node had 4.2 GB. This is one profile of 3 s, taken 32 s into the day; the earlier
figures were taken sooner after the load, which flatters the change.

| | before | after |
| --- | --- | --- |
| cores on cold reads, scans and reading ahead | 2.6 | 0.55 |
| node CPU over a short run of the whole job, µs an operation | 201 | 196 |
| a node's peak memory, GB | 2.0 | 3.6 to 4.0 |

So two cores were freed, and [the loops spent them](wake-ups.md).

## What it costs

- Garbage grows in proportion to the cache that is in use, so a busy node still comes near its limit. Only 1 GB of that was live at night, and a collection ran every 15 s.
- Nodes that share a machine outside a lab, and outside containers, must each be given `--memory-mib`.
- A stripe's index is doubled under its lock. That is 35 MB at most on a machine of 128 GB. The pause was not measured.

## At full length

Three runs of 634469ea in turn on one fresh machine: fifteen nodes, the full rate, seed 314. None failed or was wrong. Means are in ms.

| memory, MiB | `--clock-error` | whole run | p99 | day | closure | night | morning | µs an operation | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| about 4,300 | none | 88.7 | 1,860 | 219 | 9.6 | 113 | 16.7 | 195 | 966 |
| 2,048 | none | 25.7 | 206 | 7.0 | 9.2 | 89.6 | 15.5 | 195 | 3 |
| about 4,300 | 5 ms | 22.9 | 222 | 5.0 | 6.5 | 86.5 | 11.4 | 197 | 4 |

The host spoilt the first run. With pledges, a put at home by day took 90 ms against 153, and a local get's median was 0.84 against 0.85.

Three more ran in turn on one fresh machine, with seed 315 and 2,048 MiB a node. None failed.

| build | `--clock-error` | whole run | p99 | night | µs an operation | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 5bc627cc4 | none | 30.3 | 251 | 109 | 204 | 24 |
| 74f1ac492 | none | 25.8 | 204 | 88 | 196 | 5 |
| 74f1ac492 | 5 ms | 23.4 | 226 | 89 | 194 | 69 |

## A wrong guess: that a larger cache slows the night

With 4,300 MiB and no flag, nights took 113 and [152](full-rate.md#the-night-seems-bound-by-the-disk) ms, against 87 to 90 with 2,048. But **each was the first run on its virtual machine,** and so was the 109 above.
Its host supplies each page when it is first touched. These runs had 15 s each of day and closure, and seed 401. None failed.

| machine | memory, MiB | night, s | its mean, ms | µs an operation | withheld, s |
| --- | --- | --- | --- | --- | --- |
| fresh | 4,300 | 60 | **192** | 258 | 100 |
| the same, second | 2,048 | 60 | 87.3 | 247 | 17 |
| the same, third | 4,300 | 60 | 87.3 | 248 | 8 |
| another, first, after 84 GiB had been touched and freed | 4,300 | 50 | 88.9 | 233 | 39 |

On fifteen machines of 32 GB, at full length, the default of 16 GB gave a night of 94.2 ms, and 2,048 MiB gave 91.3. The day differed by 1.7 ms too, and the hosts took 3.6 and 2.8% of the CPU. Neither night climbed. That is one run each.

So the default stays. The larger cache saves no CPU on these rows, which nearly fit in the smaller. A lab still gives each node at most 2,048 MiB, because fifteen heaps that grow at once
make a fresh virtual machine slow. The night's later swings are [the disk's](night-disk.md).
