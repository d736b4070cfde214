# Cut links

**Summary.** When only the link between two sites fails, both still reach a majority and must go on serving, but the
protocol assumed that they could reach each other. We could relay each kind of request separately, move all leaders to a
site that reaches both, or send packets through a third node. We chose the third node, since one mechanism then lies
under the whole protocol. In simulation, 205 of 300 runs failed with relayed requests, and 1 of 2,000 with these
detours. On real processes, 11 requests in 405,000 were still over 2 s late, all on contended keys.

## The problem

With only the link between two sites cut, nobody has failed and everybody reaches a majority, so nobody is excused from the 2 s
bound. But the protocol assumed that two such nodes can reach each other. The [audit](audit.md#with-a-second-recorder-and-checker)
found that out three times. There was a patch for each of the first two, and still reads of unshared keys took 2 to 4.1 s, and a pin waited for the link.

Neither the seeds nor the lab could cut one link and judge the delay. So that came first: `TestCutLinks` cuts a link between two sites,
two nodes, or a node and a site, one way or both, in the middle of a change. With five sites it may add a second cut or a failure. Switches,
splits and merges go on, and must finish during the cut. **205 of its first 300 seeds failed**: 177 with a change that did not finish, and 28 with a late request.

Reads of 2.0 s were among them. Two were traced. The copy at the far end got no entries, so its quorum read waited for one that could not come.
It should have passed the request to another voter, but the only one had lately flapped, and was not thought fit. After two tries of 0.9 s the router
went round the copy. Whether the audit's reads had the same cause is not known: its story, scripted in the simulation, did not make them late.

## Options

| | |
| --- | --- |
| Relay requests, and patch on | What there was. Each kind of call needs its own way round, and entries, votes, leases and snapshots have none. So the far copy is never fed, and no plan that names it can be reached |
| Move every lead to a site that reaches both | Not built. It moves all groups for one link, overrules pins, and does nothing for a reader or a coordinator |
| **Send packets through a third node** | One mechanism, under all the rest. Two majorities of sites share a site, so there is always a third. NIFTY does this in the network's switches |

Both that were built, on the same tests. The first column is cdc10ec:

| | relaying requests | detours |
| --- | --- | --- |
| `TestCutLinks`, seeds that fail | 205 of 300 | 1 of 2,000, with 6,377 cuts |
| `Contention/bridging-400`, 410,000 requests | 4 late, slowest 2.56 s (at 855efc2) | none late, slowest 2.06 s (at 0f9394b) |
| `Contention/severing-400`, 409,000 | not run | none late, slowest 2.22 s (at 0f9394b) |

"Late" there is 2 s over the median. `Desk.relay`, its twin in `forwardToLeader` and `Replica.CheckLeader` are gone, and their two tests pass without them.

## How it works

Package `detour` lies between the outbox and the network. A packet keeps its sender's header, so to leases and marks it is only a late packet.

- **Heartbeats always go directly too**, and say whether the other's do. A cut of one direction is treated as one of both, since TCP soon makes it so.
- **A search** sends a heartbeat through one node of each site. The first to arrive shows the quickest way back. Nothing is gossiped, and no other traffic moves on a guess.
- **A third passes on nothing** to or from a node that it has lost itself, or to a site that it has lost. A node searches for at most four peers in a beat, and for one long dead once a second.
- **A stranger is reached like the rest of its site.**
- **What went by the failed way is sent again at once** (`Peers.Lost`), and no group hands over for 1.6 s, as after a failure.

With no fault it adds a byte to each packet and two to each heartbeat, and sends nothing. Its processor time was not measured.

## What went wrong on the way

- **Hearing a peer does not show that it hears you.** With one direction cut, a node kept a dead detour for good, because the other's heartbeats still came. Now the far end confirms it.
- **A neighbour is the quickest third, and the worst.** It has lost the same link, and does not know yet. The two ends' own sites are now tried only after half a second.
- **A detour can be too quick.** Every resend was tied to suspicion, which no longer came, so a lost request waited out a timer of up to 1.2 s. With this and the last mended, failing seeds fell from 5 in 600 to 1 in 1,000.
- **Waiting for two missed heartbeats and the next beat was too slow** for contended keys. A search now starts 75 ms after one is due, plus the worst recent lateness.
  Seeds with a delay over 1 s fell from 79 to 49 in 500. In one run on real processes, 679 of 708 detours were taken within 0.4 s of the cut, and none without one.

## On real processes

`shapeshift chaos --faults cut-link,cut-way,cut-two-links`: fifteen nodes on six cores of a busy machine, forced changes, and delays judged in all five sites.

| code | seed, minutes | cuts | judged | worst delay, unshared keys | contended keys |
| --- | --- | --- | --- | --- | --- |
| 0f9394b, before the last change above | 11, 5 | 21 | 153,652 | 1.21 s | **4 late**, worst 2.42 s |
| ca4782c | 11, 4 | 19 | 142,616 | 0.80 s | none late, worst 1.64 s |
| ca4782c | 12, 4 | 20 | 138,658 | 1.16 s | **8 late**, worst 2.70 s |
| ca4782c | 13, 4 | 11 | 123,948 | 0.96 s | **3 late**, worst 2.31 s |

No request failed, and no answer was wrong.

## What is left

- **Contended keys are still sometimes late**: 11 in 405,000. Eight came with two links cut, two with one, and the worst was 2.5 s old when its cut began. Most
  came long after the detour was found. The likely cause is that locks are held for longer, when 20 ms has become 175; they were not traced. See [bounds.md](bounds.md).
- One or two seeds in 2,000 fail, a different one after each change, and each time by a read across groups. Seed 650 took 2.69 s, from a node with two links cut,
  through a split and a handover. At 8234305 it is seed 1007, with 2.26 s, which was not traced.
- A node that wakes from a long pause finds searches waiting, and takes detours for 0.1 to 0.2 s.
- The third's queues are bounded, but the sender does not see them. Detours were not tried at full load, over a thin link, or on separate machines.
- There is never more than one third. A node that is deaf to most sites now serves through the rest, where it used to refuse.
- One run of 130 s under the other faults (seed 14: cuts of sites, kills and pauses) had 88 contended requests late at ca4782c, the worst 4.67 s, across a pause and
  a cut. The code before detours had 20, the worst 4.43 s, and one more violation away from any fault. So that miss is older, but one run of each on a busy machine
  does not show whether detours add to it.
