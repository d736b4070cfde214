# Pricing pledges: how far ahead to stamp, and each reader's reach

**Summary.** Under [pledges](pledges.md) a write and a far read share one trip between them, and a plan's timing divides it. The model finds the
best division for each group from lags that the nodes measure. On 15 real nodes at the full rate and a quarter of the length, `--clock-error=5ms`
took Harbourline's mean from 28.9 and 27.8 ms to 23.6 and 24.0, for the same CPU. In the simulation, at full length, it went from 20.6 to 16.2.

## The problem

A prototype took its margins and reaches from the topology, and had two fixed timings. It gained 4.1 ms in the simulation, but only 1.0 on 15 busy
nodes. There a local get's median rose by 0.3 to 0.7 ms, the closed port's gets by 2 to 4, and the night's puts by 15 to 18.

## The rule

A write waits until its stamp has passed. A read waits for the way from the leader, the time since the last closing and its reach, less how far ahead
the leader stamps. So each millisecond ahead costs every write one, and saves one for every read that still waits. The best timing makes those two rates equal.
By day that is just past the farthest readers, and at night it is what replication hides. Each reader then gets the least reach that holds up no write.

| choice | why |
| --- | --- |
| Measure the age of each heartbeat, and of what its sender's pledge covers. | That includes skew, a lopsided route and a busy loop. The model needs neither the clock error nor the rule for flight. |
| Price lateness as an exponential with the measured mean. | The margin then grows with both the jitter and the ratio of reads to writes. |
| Add only two choices for each leader: every site that pledges reads, with three voters or with all. | A reader with enough reach costs no write anything. Pricing all choices takes about 1.8 times as long as without pledges. |
| Change a timing without a switch, once the saving has paid for its entry. | A plan needs real acknowledgements, which holds writes for a round trip. |
| Close every 5 ms only to readers with under 35 ms of slack, and add those closings to packets that are leaving anyway. | One message serves all the groups of two nodes. CPU went from 196 and 197 µs an operation to 198 and 201. |
| Keep a closing that has overtaken another. | Closings now take any lane. With many groups no message repeats the last, so one out of order would have stalled reads for up to 400 ms. |

A group drops its pledges when one of its readers' sites falls back, and may then earn a pledged plan among the other sites.

**The cost in availability.** A group that would have been under `rowaa` is now often under `subset`, with three voters. It survives the loss of any
one site, which is the default policy, but not of every pair. `--survive two-sites` keeps five.

## On real nodes

Fifteen nodes on 32 cores, at the full rate and a quarter of the length, alternately, in ms. Adapting weighs four times as much as at full length.
These runs and those of the simulation had an earlier form of [the rule for new traffic](controller-lag.md).

| | without | with 5 ms |
| --- | --- | --- |
| seconds that the host withheld the CPUs | 221, 18, 8 | 121, 12, 4 |
| mean | 320, 28.9, 27.8 | 25.8, 23.6, 24.0 |
| failed | 87,243, 0, 0 | 0, 0, 0 |
| p99, in the two calm pairs, like all below | 224, 216 | 206, 212 |
| put at home, by day | 151, 160 | 93, 96 |
| local get by day, median | 1.06, 0.98 | 1.00, 0.98 |
| get of the closed port, second half | 3.4, 4.2 | 3.1, 3.0 |
| put to the closed port | 203, 211 | 147, 149 |
| get at night | 92, 88 | 39, 42 |
| put at night | 120, 114 | **120, 124** |
| batch at night | 136, 127 | **143, 145** |
| transfer at night | 220, 212 | 151, 156 |

So reads no longer wait for late closings. The night's puts are still 0 to 10 ms slower, and its batches 7 to 18. In the simulation puts are 2 ms
slower, with syncs of up to 5 ms or of up to 30. The rest has not been traced. Part is chosen, since the model trades writes for reads. Another suspect is that
each step of a replica's move needs real acknowledgements: one move raised the simulated night from 67 ms to 71 for four seconds.

Five nodes on four crowded cores, at 3% of the rate, gave 25.1 and 27.6 ms without the flag, and 25.0 and 21.3 with it. A night of 20 s there, on a shared disk,
was **slower** with it: 98 ms against 86.

## In the simulation

One node in each site, free CPU, 2 to 10% of the rate, and one seed. The limit is that of reads by synchronised clocks, from distance alone.

| clock error, ms | no flag | 0.1 | 1 | 5 | 10 | 20 | 50 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Harbourline's mean | 20.6 | 16.3 | 16.2 | 16.2 | 16.5 | 17.1 | 19.4 |

Nothing is gained below 5 ms, because commit wait takes that long anyway.

| | without | with 5 ms | limit | over the limit |
| --- | --- | --- | --- | --- |
| `hover` | 58.7 | 41.7 | 39.8 | 1.05 |
| `three-ways` | 41.8 | 34.3 | 31.5 | 1.09 |
| `saturate`, at half its length; the limit ignores its thin link | 35.1 | 24.0 | 19.6 | 1.22 |
| an auction on `six-markets`, written afterwards | 44.9 | 32.1 | 29.4 | 1.09 |
| transfers on `three-coasts`, likewise | 36.1 | 25.7 | 24.2 | 1.06 |
| Harbourline under `rowaa` alone | 27.9 | 18.9 | | |
| Harbourline under `subset` alone | 23.3 | 16.6 | | |

With pledges, most of what switching protocols gained comes from the timing alone.

## What failed

- **Making a timing last as a plan must.** At dusk groups stamped 38 to 81 ms ahead for five seconds after 17 had become best. A timing moves nothing, so it need only pay for its entry.
- **Blaming batching for the night's puts.** A leader batches for a quarter of the round trip to its farthest reader, and pledged plans have far readers. But that delay is capped at 4 ms either way.

A log for each site, the only known way to 12.4 ms, was not tried.
