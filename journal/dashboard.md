# The dashboard: one node's picture of the whole cluster

**Summary.** No node knows the whole cluster's latencies, groups or switches, yet the dashboard must show them from any
node, even while others are down. The browser could ask every node, or nodes could poll each group, gossip summaries all
the time, or call each other on demand. We chose by reasoning: the node that serves the page calls each peer, and only
while somebody is watching. So the first visit shows no history. On an idle cluster of 15 nodes the cost was less than
the noise, and summarising 10,000 groups took 18 ms.

Nothing in the store is central, so no node knows the cluster's waits, all its groups, or its switches. The dashboard
has to show all three from any node, and is most wanted when some are down. All figures here are from a machine that was
busy with other work (load 30 to 110 on 32 cores).

## Gathering

Only the last was built. The others fell on reasoning.

| option | why not |
| --- | --- |
| the browser asks every admin address | they need not be reachable from it, and the API refuses other origins on purpose |
| the node asks every admin address | a node's certificate may not administer, also on purpose |
| poll `/api/groups` | a request for each group, and it fails if one has no leader, which is just when to look |
| gossip summaries with the heartbeats | every cluster would pay always, and a node has heartbeats with only some others |
| a call to each node's peer address, outside the host | a connection for each call; chosen |

Each node answers for its own clients and the groups that it leads, so the cost is one call a node, and silence leaves a
blank where it belongs. No message type was added to the protocol. On an idle lab of 15 nodes, the one recording went
from 104 to 114 ms of CPU a second, and the others from 102 to 95: less than the noise.

A call takes three round trips, or four under TLS, so a round cannot be awaited within its second. Each node's last two
readings give a rate by its own clock, and a frame adds up the newest rates. Percentiles cannot be added, so nodes send
histograms. Prometheus's buckets double, which would make a p99 of 130 ms look like one of 250, so there is a second
histogram with eight buckets to the doubling.

## Bounds

Folding 10,000 groups and 1,000 switches into a frame took 18 ms, off the loop, and the page's poll was 32 KB
(`BenchmarkFrameOf10000Groups`). A made-up worst case, with all 160 bands different in each of 600 frames, was 7 MB on
first opening and 1.1 s to draw. The page had been drawing every second; it now waits for a new frame, which at that
size is every 11 s. No real cluster of that size was watched.

The price of recording only while watched is that the first visit has no past.

## The key axis

Keys have no natural scale. By count of keys, Harbourline's documents would be half a percent of the height, though they
have plans of their own. By rank of boundary, the picture says nothing of size. Each gets half the room.

## The demo

The first narration waited until each switch had been measured, to print real numbers. It ran ten seconds late, so
"a port closes" was followed by the previous minute's switches, as if it had caused them. Worse, at nightfall it said
"waits went from 32 to 71 ms" of a good switch, since the traffic had changed under it. It now tells of a switch within
five seconds, with what the model expects, and prints the measured waits on a line of their own. It also printed the
groups' bounds, which are the shortest keys that separate, such as "s" and "t". It now names the tables.

We guessed that 1% of the traffic would leave two cores mostly idle. It took 1.0 cores by day and 1.7 at night, and
1.2 GB, with no failure. With cores to spare, 5% took 5 by day and up to 8 at night. The likely reason is that at these
rates little is batched. Two cores now get 0.75%, to leave room for the browser, and no machine gets over 3%.

A cut-off node sees only itself, so the demo keeps nodes in two sites recording, and serves one that is not cut off.

## The demo's baseline

The demo showed switches, but not what they were worth.

| option | verdict |
| --- | --- |
| Run a second cluster under one protocol | It would be a measurement, but of one protocol only, and needs twice the cores. Not built. |
| Add each protocol's prediction to the nodes' reports | Every dashboard would have it. But it changes what nodes send, and prices every plan of thousands of groups each interval. Not built. |
| Have the demo call `explain` for each busy group, every second | Chosen. That already gives the model's best plan under each protocol, and the demo has under twenty groups. |

The predictions and the measured means are weighted by the same rates, and summed over the day. The baseline is the one protocol with the least sum, and not the best at each
moment, which would itself be switching. `subset` is left out for the same reason.

These runs were at 0.75% of the traffic, one after another, on two cores of a machine whose other cores and disk were busy. Latencies are means in ms.

| run | a request, measured | predicted for `rowaa` | saving printed | the clients' operations |
| --- | --- | --- | --- | --- |
| demo, as in the manual's picture | 25.3 | 31.2 | 19% | 30.7 |
| `bench --protocols rowaa`, same seed | | | | 35.1 |
| demo | 25.2 | 31.4 | 20% | 29.3 |
| demo | 29.3 | 33.5 | 12% | 36.8 |

Against that one real `rowaa` run, the clients saved 13% and 17%, and lost 5%. We had expected ideal leaders to make the printed saving an underestimate, and these runs do not bear that out.
The printed figure leaves out time in the client and counts requests, not operations. The third run was slow from the port closure until well into the night, probably
because of the machine; the cause was not traced. So the output calls the baseline a prediction, and [results](results.md) has the measured comparison.
