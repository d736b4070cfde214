# Syncs and packets that nobody waits for

Appends and notices have since been given more slack: see [held-appends](held-appends.md).

**Summary.** By day a node's CPU goes on being woken, and not on work. A write to five readers made five syncs and twelve packets between
sites, but it waits only for the slowest replica that it needs. We could make each sync cheaper, put everything on a timer, or let only what
has time to spare share a later sync or packet. We chose the last. With the day's writes it saves 42% of the syncs and 12% of the nodes' CPU, and
a put takes no longer. A read or a watch of a key that has just been written, in another site, may wait a few milliseconds more.

## How we knew

Five nodes under `rowaa` were given 900 writes a second and no reads. Each used 0.57 of a core, which is as much as with 25,000 gets a second
besides. Each ran 2,300 iterations a second, about one for each packet. Go's scheduler was a quarter of the profile, sockets 13% and syncs 10 to 13%.
Profiles of a saturated machine hide this, since there everything is batched by waiting for a processor.

## Options

**Cheaper syncs: not built.** In µs of CPU, for two runs of 400 writes over a file that exists:

| | 1.5 KB | 70 KB |
| --- | --- | --- |
| write and `fdatasync`, as now | 149, 139 | 153, 157 |
| `O_DIRECT` and `fdatasync` | 138, 127 | 142, 142 |
| `O_DIRECT` and `O_DSYNC` | 134, 121 | 133, 135 |

The cost hardly depends on the size or the method, so only the number of syncs matters.

**A grid: tried before, and dropped.** All traffic between nodes left every 2 ms, written by the loop. On five quiet nodes that saved 29% by day. On fifteen
at the full rate the night collapsed, and a get within a site took 4.4 ms where it had taken 1.5. With prototypes of the front end and of permits, the whole job's mean was 513 and 555 ms,
against 63 to 92 with none of the three, although an operation took 167 µs and not 220. The likely cause is that the grid gave more work to loops that were already full.
A grid of 4 ms saved 41% by day on the five nodes, and added 8 ms to the night.

**Only learners and spare voters have time: not enough.** That was our first rule, and it saved 13% of the syncs. We had assumed that the day's groups
have one reader. The busy ones are `rowaa`, where every replica is needed.

**Slack: chosen.** Each replica compares the way of its own acknowledgement with that of the slowest one needed, to the leader and to each site that
gets direct acks (`directAcks.standing`). If it is 21 ms quicker, or is not needed, it has time.

- Its sync begins 8 ms after the last did, or with any urgent one.
- Its acknowledgement rides on the next packet to that node, on any lane. So does a leader's notice that entries are stable.
  Either leaves by itself once that link has been quiet for 8 ms.

So an idle node waits for nothing. No timer is set: the wait ends at an iteration, which at the latest is the next tick, 25 ms on.
Nothing rides within a site or on a thin link. Every sync is urgent under `quorum`, whose reads wait for any replica, and during an election or a switch.

## Measured

Five nodes under `rowaa`, with 400 writes a second, which gives each pair of nodes its rate in the main job by day. Runs of 10 s, in turn, on a busy machine.

| | cores, all five | syncs a second | calls of `write` a second | a put's mean, ms |
| --- | --- | --- | --- | --- |
| before | 2.13, 2.17 | 1,811, 1,764 | 13,617, 13,330 | 156.7, 157.8 |
| syncs wait | 2.05 | 1,035 | 11,273 | 156.8 |
| and messages ride | 1.84, 1.94 | 1,035, 1,034 | 9,653, 9,592 | 156.4, 156.5 |

It has not been timed by itself on fifteen nodes at the full rate. With the day's reads too, on five cores that were full, syncs fell from 2,772 to 1,268 a second and the CPU did not move.

**The night gains nothing** in the same test at 2,200 operations a second: 1,622 syncs against 1,574. Its writes come from every site, so nearly every sync has one waiting.
We also let a leader's reply to a forwarded write ride, since direct acks usually come first. With that the night made 13,882 calls of `write` against 13,818, so it was left out.

## What it costs

- A reader hears up to 8 ms later that a write is stable, or 25 ms if its leader's node has just fallen idle. Only reads of that key, and watches, wait for that.
  They have waited a round trip already. We did not measure it.
- If the nearest voter stalls, a write waits for the next, and up to 16 ms longer than before, until the stall is noticed.
- Safety does not depend on any of this. Nothing is acknowledged before it is synced.
