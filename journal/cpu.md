# Where the CPU goes

Fifteen nodes, the delaying network and the load generator share 32 virtual cores. At half rate they use
about 24 of them, so CPU is not only a cost: it is several milliseconds of every wait.

## One loop for a node

All of a node's protocol runs on one goroutine, which is what lets the same code run in simulation, and
lets splits and merges be plain function calls. The price is a ceiling for each node. With five hosts on one
thread, a night's operation cost the leader's loop 86 µs and each other copy's 45 µs, on a machine whose
memory was slow (a pointer chase through 64 MB took 200 to 350 ns a step). No one function was much of that.

## What was changed

| change | why |
| --- | --- |
| versions go into Pebble off the loop | finding a row's place in the memtable was 15% of the loops' time |
| the key cache is larger, and survives snapshots | a miss was a third of the leader's loop, and each install emptied it |
| standbys get entries once a tick, or with one of their own site's | most of their packets and syncs bought nothing |
| a busy far link writes at most 80 times a round trip | a write costs both ends and the network more than the work in it |
| huge pages for the heap | not measured by itself |

## Measured on an idle machine

`harbourline.yaml` at `--rate-scale 0.5 --time-scale 0.14`, three runs each. Shortened like this, the
time to adapt is a large part of the mean.

| build | mean wait, ms | failed | node CPU, µs an operation |
| --- | --- | --- | --- |
| `baseline` | 1893, 3410, 2265 | 363,115 to 675,283 | 487 to 563 |
| with [bounded overload](overload.md) and [three hops](three-hops.md) | 509, 839, 33.9 | 0 to 48,289 | 408 to 428 |
| with the changes above, 4 threads a node | 777, 378, 31.9 | 0 to 19,528 | 406 to 427 |
| **the same, 2 threads a node** | **32.0, 32.1, 31.2** | **0** | **358 to 369** |

The first two rows were timed alternately, and so were the last two.

The changes in the first table did not show in the total, and none was timed alone. What did show was the
one that was expected to hurt. With spare threads, Go wakes one for nearly every hand-over between
goroutines, and in a virtual machine each wake-up is dear: by day, system calls and the scheduler were half
of a node's profile. The lab now gives each node its share of the cores and no more.

## What is left

The bare prototype needed about 75 µs for a read and 255 µs for a write. This is about three times that,
and the full rate does not fit on this machine. Two thirds of reads cross to another node of the site, which
costs two packets and four hand-overs, and each node syncs its log up to a thousand times a second. Those
are the next two places to look.
