# A cut that healed made requests late everywhere

**Fixed in part.** A heal now opens a third as many connections, and no longer revives peers that are still silent. Requests that the cut held up still arrive together, and queue on contended keys.

**How it showed.** In [an hour of chaos](hour-of-chaos.md), most late requests were sent just after a cut had ended. After one of two sites, hundreds were late, by up to 3.7 s and on unshared keys too.
Nodes found a peer Down 281 times in the next five seconds. None of those pairs shared a site, and many had not been cut apart. The disk was quiet, and 11 to 18% of the CPU idle.

**The causes.**

- A lane that cannot connect starts an attempt every 200 ms, and each lasted 1.5 s. The lab's proxy completes all that are waiting when a cut heals. So about 330 lanes opened 2,000 connections, and threw most away.
  That saturated the lab's relay, which carries every link. Handshakes slowed, and the lanes started yet more attempts: 3,800 after one heal.
  A real network drops what a cut holds back, so it would show only that last effect. But a paused node's kernel does accept them all.
- The proxy also delivers what was sent before a connection was given up. Those heartbeats answered ones that were seconds old, and counted as new. So a node found its peers Healthy, and took clients' requests.
  375 ms later it found them Down again, as the new connections were not yet open. Deposed leaders then evicted healthy readers, and peers were taken to be flapping, which triples their quarantine.

**The fix.** A brief attempt ends once its answer is 200 ms later than the peer's least round trip. None starts for a second after one has been answered, unless that fails (`transport/dial.go`).
An answer whose round trip took 2 s does not revive a peer that has failed (`liveness/peers.go`).
At first that held of every such answer, and a second model found that on a route with a round trip of 2.2 s, peers stayed down and every write was refused.
So a slow answer does count if its heartbeat was sent after another slow one came. Such a route pays one more round trip (`TestAClusterServesAgainOnceItsRoundTripsHaveGrownToSeconds`).

These are runs of `chaos --faults cut-minority --rate 100 --seed 7`, in turns, with three cuts each. Fifteen nodes had four cores, which other work shared at a low priority, and their data was in memory.

| build | connections opened | a peer found Down | longest delay around a cut | and elsewhere |
| --- | --- | --- | --- | --- |
| before | 6,007 and 5,584 | 832 and 825 | 2.03 and 1.41 s | 0.59 and 0.70 s |
| fewer attempts | 2,104, 2,141 and 2,098 | 729, 754 and 535 | 1.36, 1.03 and 1.06 s | 0.58, 0.92 and 0.51 s |
| and stale answers ignored | 2,119 and 2,146 | 450 and 454 | 0.99 and 0.76 s | 1.74 and 0.46 s |
| fewer attempts, and four relays in the lab | not counted | 486 and 499 | 1.76 and 0.76 s | 0.83 and 0.48 s |

The cuts themselves account for 324 of those Downs. The delay of 1.74 s was not traced.

**The cost.** If looking up a peer's name or a queue on the way adds over 200 ms, only the patient attempt can succeed, and it waits for TCP's own retries.

**The tests.** `transport.TestAHealedCutCostsALaneFewConnections` (8 before), `transport.TestAPausedPeerIsSeldomDialledAgain` (9 before) and `liveness/testdata/stale` each failed before.

Nodes that were short of CPU could still fall into [a storm of dials](bug-redial-storm.md), which was fixed later.
