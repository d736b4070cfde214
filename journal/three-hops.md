# Three hops for a write, not four

**Summary.** In plain Raft, a write from another site takes four WAN hops: to the leader, to the followers, back, and
home. We could keep that, or have the followers also acknowledge to the replica in the writer's site, which then counts
for itself. We chose the second. In simulation it cut the mean latency of a write from 98.5 to 83.5 ms, from 228.5 to
181.5, and from 175.5 to 120, under the three protocols. The price is that the leader's reads must wait for such writes
in flight. Acknowledging to every replica that serves reads gained at most 0.13 ms, and was removed.

## The problem

The night is about 70% of all the waiting in Harbourline's day, and nearly all of it is writes from
other sites. Plain Raft takes each of those to the leader, on to the other copies, back, and home.

## The option

Stability follows from acknowledgements alone, so the writer's own copy can count them. The leader marks
such an entry *direct*, and the voters and readers send their acknowledgements to that copy as well.

Milliseconds for one write, on virtual time with 0.5 ms syncs, from each site in turn:

| plan | path | rotterdam | genoa | newark | longbeach | singapore | mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `owner` at rotterdam | four hops | 20.5 | 40.5 | 100.5 | 160.5 | 170.5 | 98.5 |
| | direct | 20.5 | 20.5 | 80.5 | 143 | 153 | 83.5 |
| `rowaa` at rotterdam | four hops | 150.5 | 170.5 | 230.5 | 290.5 | 300.5 | 228.5 |
| | direct | 150.5 | 155.5 | 190.5 | 205.5 | 205.5 | 181.5 |
| `quorum` at genoa | four hops | 115.5 | 95.5 | 190.5 | 245.5 | 230.5 | 175.5 |
| | direct | 98 | 95.5 | 98 | 155.5 | 153 | 120 |

Genoa and newark get two hops under `owner`, since they are voters and their own acknowledgement
completes the count. The four-hop code is the commit tagged `baseline`.

## Its cost, and how that is confined

The leader is no longer the first to know, so its reads must wait for writes in flight. By day that
would hurt: each region reads its own hot keys at the leader, through a 150 ms window. So only an entry
from another site is direct, and the leader waits only up to the last such entry. By day there are none.

A copy counts only in the plain case: an entry of the current term, no change of plan in between, no
reader excused. Otherwise the leader's notice comes a little later. `spec/readers.pml` and
`spec/voters.pml` check those conditions, and the simulation runs with the path on.

## Built and taken back: telling the readers too

A reader holds reads of a key from when it has the entry until it hears that the entry is stable. Echoing to
every reader shortens that ("Echo acknowledgements to every reader"). Measured on virtual time under `rowaa`, with 1,800
writes and 6,200 reads a second from all five sites on 20,000 keys, which is a port closure's rate of writes to a key:

| leader | a read's mean wait, ms | with echoes | messages an operation | with echoes |
| --- | --- | --- | --- | --- |
| singapore | 0.78 | 0.71 | 3.2 | 4.6 |
| newark | 0.99 | 0.86 | 3.0 | 4.6 |
| rotterdam | 0.97 | 0.96 | 3.1 | 4.6 |

That is at most 0.13 ms, for half as many messages again and 27% more packets, at the very hour when the nodes are
busiest. It lost.

## Echoes that bring no news

Under `owner` at Rotterdam, Singapore hears from Rotterdam and Genoa 37 ms before it hears from Newark. Four of the six pairs of
sites that exchanged nothing but echoes were like that, and each kept its links writing 500 times a second. A voter that does
not read now stays silent towards a copy that a majority of well voters reach at least 5 ms sooner. By count that is a fifth of the
night's busy links; the saving in CPU was within the noise of our runs. If a quicker voter fails, the leader's notice stands in.

## A consequence that was not expected

It helps the fixed protocols too, and `rowaa` most. On `ring.yaml` it takes away the one case in which
`quorum` was the cheapest of the three: see [model.md](model.md).
