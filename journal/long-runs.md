# The hour of chaos

    shapeshift chaos --duration 1h --seed 1

**No run has yet lasted the hour.** The first attempt was ended after 31 minutes by a bug that it found. The second was
interrupted after 23, for lack of time, and checked as far as it had got. Here is every run of more than a few minutes.

Each had an 8-core virtual machine to itself: five regions, three nodes a site, the default rate and forced changes. All but
the first two had all twenty kinds of fault. The recorder never stalled for 50 ms.

| commit | seed | lasted | faults | operations | held to 2 s | late or failed | worst | worst on unshared keys | how it ended |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0b41b47 | 101 | 6.5 min of 20 | 58 | 184,344 | 147,533 | 71 | 3.76 s | 1.65 s | the lab lost a port |
| da1c889 | 104 | 4 min, of five kinds | 25 | 119,768 | 106,923 | 19 | 3.29 s | 1.06 s | as planned |
| after 03a6876 | 102 | 14 min | 99 | 418,637 | 361,350 | 105 | 3.20 s | 1.44 s | as planned |
| 31d9d7e | 103 | 9.5 min of 12 | 63 | 278,965 | 240,563 | 22 | 2.50 s | 1.27 s | a rejoin was taken for a removal |
| **81165d1** | 1 | **31 min of 60** | 223 | 909,990 | 777,584 | 4 | 2.07 s | 1.50 s | Pebble panicked at a failed sync |
| **aaf7fce** | 1 | **23 min of 60** | 160 | 670,903 | 573,054 | 2 | 2.08 s | 1.30 s | interrupted |
| aaf7fce | 2 | 22 min | 161 | 658,760 | 564,902 | 9 | 2.57 s | 1.49 s | as planned |

**No run gave a wrong answer or lost a write, and every minority refused in time. Every run broke the 2 s bound**, and so exited
with status 1. In the last three that was 15 requests in 1.9 million, all around a fault and on keys that others were writing.
[bounds.md](bounds.md) is about those. The three early ends were bugs, and are in [bugs.md](bugs.md).

A clean run proves less than it seems to. 31d9d7e and 81165d1 each had a way to a wrong answer that these runs never met, and that the
simulation later found. The changes to the server after aaf7fce have had no long run.

Checking is cheap: the history of 14 minutes took 6.4 s and 0.9 GB, so an hour's should take about half a minute and 4 GB.
At 81165d1 each node held about 1 GB, though there was hardly any data.
