# A leader's pin to a site behind a deep buffer did not finish while writes filled the link

**Fixed in part.** A model testing slow links found it, on 74f1ac49 too.

**How it showed.** One site of three is behind 250 KB/s, with a buffer of 0.3 or 1 s, and is offered twice that in puts of 20 KB. `pin --leader` failed after 60 s in four runs of four. With a shallow buffer it took 5.6 s.

| cause | fix |
| --- | --- |
| The leader forwarded the writes that it held along with its offer. The last entries and the votes queued behind them. | Over a full link, no write is forwarded to a replica until it is elected (`serve/forward.go`). |
| The window of requests counted no bytes in a deep buffer, and 400 KB left at once. Heartbeats stopped, so the target seemed down. That also lifted its throttle, and it fell 10 s behind. | Requests of over 512 bytes are bounded in bytes there, as entries are, and spaced at 1.25 times the link's rate (`outbox/flight.go`). |
| The first flood left the voter 8 to 26 s behind, before the link's limit was known. A fifth of the link paid that off. | While a pin waits, writes that exceed the link get a quarter of it (`flow/throttle.go`). |

In the simulation, on six seeds at 150 and 250 KB/s, none of 12 pins was in force after a minute. Now all are, and stay so: seven within 3.1 s, and the others after 13 to 53 s. It was not run again on real processes.

**Tried.** With the bound alone, bursts of four puts still deposed the new leader. With spacing alone, more writes timed out. Aiming the bound at a queue of 50 or 100 ms made the thin site's own writes
wait 6.9 or 4.3 s, since their markers come back through the full link. It aims at 150.

**Cost.** More writes are refused while such a pin waits. Writes over a full link wait a round trip longer for a new leader.

**What is left.** With puts of 60 KB the pin is still not in force after a minute. That was not traced, but [such values](bug-deep-queue.md#what-is-left) delay heartbeats by themselves.
If two sites flood the link with puts of 20 KB, the pinned leader can be deposed again. The link's limit has taken 11 s to learn, while the voter kept seeming down, and nothing slowed the writes meanwhile.

**Tests.** `sim.TestALeaderIsPinnedBehindADeepBufferThatWritesFill`, and `TestALeaderIsPinnedBehindADeepBufferThatLargeValuesFill`, which is marked.

The marked test passed with [a bound in the transport](bounding-deep-buffers.md), which was undone since it throttled healthy links.
