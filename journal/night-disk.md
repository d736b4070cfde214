# What the night writes, and why it sometimes tips

**Summary.** Harbourline's night writes about 600 MB/s, which is a third more than the least for a value that is written twice in five sites. Fifteen nodes on one virtual machine share one disk,
and some way into the night that disk often takes no more. Syncs then go from 1.3 ms to between 7 and 140, and the mean follows. We cut the one avoidable item, moves between busy nodes.
Letting flushes wait for the log was built and withdrawn, since it can stall the store. **A calm night is no quicker than it was,** and twelve settings of the loop made no difference to it.

All runs are of 15 nodes at the full rate on 32 cores that ran nothing else. Most had 12 to 15 s each of day and closure, and 40 to 60 s of night, whose means include its ramp of 10 s.
So compare them only within a table's rows. Every node's metrics were read each second. No answer was wrong, and failures are given where there were any. "Withheld" is the seconds that the machine's processors waited for its host.

## Every byte

| in a steady night | MB/s | how we know |
| --- | --- | --- |
| values, in the log | 230 | 46,000 of 1 KB a second, in five sites |
| the rest of the log: keys, IDs, prepares and resolves | 44 | the log's counter has 274 |
| values, flushed to blob files | 230 | as above |
| keys flushed, and compactions | 45 to 85 | the store's counter has 275 to 315 |
| the block that each sync writes again | about 23 | estimated from 5,500 syncs a second |
| padding | 0 | from the code: segments are reused |
| collecting old versions | 0 | from the code: none is five minutes old |
| **the disk** | **600 to 630** | its own counter |
| with replicas being moved, for 5 to 15 s | 800 to 1,240 | likewise |

The floor is 460 with today's format, and 230 if [a value were written once](value-once.md).
A move writes its snapshot, with all its history. The first compaction then [copies those values and their neighbours'](versions.md#its-values-stayed-in-the-tree), and the donor rewrites blob files.

## The swings

Twelve of thirteen runs had at least 5 s in which syncs averaged 7 ms or more, beginning 15 to 50 s into the night. That leaves out those in which [flushes always waited](#letting-flushes-wait-withdrawn). This is the clearest, with pledges:

| seconds of night | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean, ms | 90 | 93 | **193** | 131 | 103 | 91 | 88 | **204** | **188** |
| a sync, ms | 2.2 | 2.1 | **75** | 7.6 | 3.1 | 1.9 | 2.0 | **52** | **79** |
| the disk, MB/s | 954 | 838 | 644 | 1,274 | 959 | 720 | 611 | 595 | 546 |

The disk takes 1,270 MB/s at one moment, and 435 to 740 in those stretches. We infer that the host absorbs writes until it must write them out, but could not see the host.
Fifteen machines with their own disks wrote as much, synced in 0.6 ms, and had a level night.

After a long stretch the flushes catch up, the loops saturate, and leaders leave Rotterdam. Those seconds took 280 to 690 ms.
A night that starts straight after the load was not run again. It has the load's bytes, over 100 moves and a fresh heap at once, so these are its likely causes too.

## Fewer moves: kept

At dusk the leaders arrive in a few seconds, and nodes gave replicas away for gaps that were about to change. The busiest loop was 92 to 97% busy with or without that.
Between two busy nodes a move for work must now be an eighth of the size, or wait for the gap to last (`place/bulk.go`). A node with under a third of the donor's work is filled as before, and leadership still passes at once.

| | moves after the ramp | the disk's MB/s in the next 10 s | night, ms | failed | withheld |
| --- | --- | --- | --- | --- | --- |
| before, with 4,300 MiB a node; a prototype with no large move for work from a busy node | 19; 11 | 854; 733 | 88.9; 77.2 | 0; 0 | 39; 15 |
| without the rule; with it. Pledges on | 49; 4 | 786; 612 | 435; 87.8 | 23,888; 0 | 140; 155 |
| without the rule; with it | 15; **24** | 605; 617 | 122; **138** | 0; 0 | 18; 49 |

So it made fewer moves in two pairs of three. The latencies mostly show when the disk or the host was slow, and **are no evidence of a gain.** Bursts of 8 to 15 moves remain, and we did not find which rule makes them.
The cost is that a lasting gap between busy nodes may take up to two minutes longer to close.

## Letting flushes wait: withdrawn

Nobody waits for a flush, and flushes are half of the bytes. So after a sync of over 12 ms, blob files were written at a trickle for four times as long, until 192 MB was unflushed. The branch is `flushes-yield`.

| | without | with |
| --- | --- | --- |
| switched at random each second, in one run: seconds a quarter over the median | 17 | 5 |
| two runs on a calm host, with no control: the worst stretch, ms | | 101, 102 |
| a congested host: night, ms (withheld) | 174, and 7,282 failed (140) | 96 (22) |
| the same with pledges | 90 (70) | **131** (58) |

In that last run a third of Rotterdam's leaders left while syncs took only 12 ms, which suggested a stall. `BenchmarkCongestedDisk`, on the branch, gives one store a modelled disk with nine tenths of what it needs. One run each, on a busy machine:

| | congested for 8 s: a put's wait, ms | for 25 s | Pebble stalled, s |
| --- | --- | --- | --- |
| no waiting | 15.1 | 59 | 0 |
| up to 128 MB | 10.2 | 83 | **1.3** |
| up to 192 MB, with seven memtables and not five | 8.3 | 69 | 0 |

As built it stalled for 2.3 s, in a round that was too short of CPU for its waits to count. The log's bytes must be written either way, so waiting can only leave the disk idle and deepen the debt.
That pays if the congestion is short, which a node cannot know, and a stall stops its heartbeats.

## Settings of the loop: none gains

A calm, steady night takes 91 to 96 ms. The network allows 75.5, and five nodes at 0.03 of the rate, with no disk, take 80. The branch `settings-at-night` switches settings at random each second, and fits their effects to 113 calm seconds.
The second run retried the best of the first.

| effect on the mean, ms | first, ± 1.0 | second, ± 0.6 |
| --- | --- | --- |
| leaders gather for 0, 2 or 8 ms, not 4 (these are ± 1.5 in the first) | +0.3, −1.5, −0.2 | +0.2, for 2 |
| no lingering on far links | −1.0 | −0.5 |
| flushes and compactions yield the core every 128 keys | −2.2 | −0.1 |
| no early sending of a few entries | −1.2 | +0.2 |
| syncs spaced by 0 or 3 ms, not 1 | −0.3, +0.6 | |
| helpers from 85% busy, not 70% | +0.2 | |
| helpers from 40% | | 0.0 |
| a third as many threads for a step | −0.4 | |
| three times as many | | −0.8 |
| eight of Go's threads, not four | +1.5 | |
| time slices of 0.3 ms for the nodes | +3.4 | |
| and for the lab and the generator | +0.6 | |

The first run's gains were chance. The machine is 80% busy, and a write passes through about eight iterations, which at a leader take 2 ms each. Only [less work](night-steps.md) will shorten those.

## Pledges do gain at night

The whole night's mean hid it, since one slow stretch of the disk outweighs it. Calm stretches at the full rate took 88 to 93 ms with pledges, and 94 to 104 in two runs without on the same machine.
Five nodes at 0.03 of the rate, with no disk, took 71 against 80. This is their second half, without and with:

| ms | Rotterdam | Genoa | Newark | Long Beach | Singapore |
| --- | --- | --- | --- | --- | --- |
| put | 25, 29 | 25, **38** | 86, 89 | 149, 153 | 159, 163 |
| get | 1, 2 | 24, 2 | 84, 31 | 145, 61 | 155, 67 |

Genoa's loss fits [the model's choice](reaches.md#the-rule): it could know of its writes 10 ms after their stamping, but the leader stamps about 17 ahead, to spare more reads as much. The other 4 ms were not traced.
We had guessed that moves stall pledged writes. In [the run above](#the-swings) 26 moves fell in the stretches that took 90 and 93 ms, so they are not the main cause. Their share of the p99 was not measured.

## What is left

- **The morning is not slow.** Its ramp has 272,000 of the night's operations, among 3.8 million. At about 110 ms each they explain 14.4 of its 15.5 ms.
- **A whole-run mean of 22.5 needs a steady night of about 78 ms,** which is the simulation's figure with free CPU.
- **Writing a value once** was judged by its CPU. It would also take 230 MB/s off this disk, which is the only large cut left. It changes the format.
