# A shorter failover

**Summary.** A failover took about 0.8 s, which pushed some requests on contended keys past the 2 s bound. Shorter
timeouts would cure that, but a node that stalled for 150 ms would then lose its groups. So a node is still suspected
only after 375 ms of silence. Instead the Raft pre-vote runs before that time is up, and leases are shorter while
heartbeats are punctual. In simulation the median recovery from a leader's crash fell from 792 to 678 ms, and from the
crash of a replica with a read lease from 788 to 586 ms.

## The problem

A request that is under way when a node fails takes the time that it has had, the failover, and what is left for it to do. On
contended keys that sum passed 2 s a few times an hour ([bounds.md](bounds.md)). Near the bound, each 250 ms makes a
request about four times rarer, and the failover is the one term that all of them share. It was about 0.8 s, in two chains that both had to
be cut: suspicion, pre-vote, vote and first entry; and the dead reader's lease.

Lowering the two constants does it (suspicion after 250 ms and a lease of 520 took requests 1.5 s late from 45 to 17), but a node
that stalled for 150 ms would then lose its groups. A busy machine does that. So suspicion stays at 375 ms, and the time came from elsewhere.

## What was done

- **The grantor chooses each lease's term** (`liveness/term.go`): the round trip, two heartbeats, 150 ms, and twice the worst lateness
  of any heartbeat lately, between 450 and 700 ms. A busy cluster has the leases that it always had. The model has both rules that this needs.
- **The pre-vote runs before the suspicion**, timed to end as that begins, and is dropped if the leader is heard again. Only groups
  that are in use do this, and only while heartbeats are punctual. The candidate also starts the eviction.
- **A node that stops hearing the others resigns its own sessions**, since it can still send. The others ignore it while they replace it.
- **A new leader loses no round trips.** It sends its whole short tail at once, and each batch again until it is answered.
- **No group hands over or freezes for 1.6 s after any peer falls.** That was a second stop for requests that had just sat out one.
- **A freeze that a failure holds up is declined meanwhile**, and a split whose heir is dead needs no pre-vote.

From the fault until a group is stable again, on virtual time with the five regions' distances. The median, and the 90th percentile, in ms:

| | its leader fails: before | after | a reader fails: before | after |
| --- | --- | --- | --- | --- |
| crash | 792, 860 | 678, 748 | 788, 814 | 586, 624 |
| pause | 802, 876 | 652, 725 | 782, 814 | 586, 613 |
| cut | 790, 858 | 656, 741 | 776, 831 | 562, 629 |
| cut in one direction | 869, 1,126 | 696, 817 | 1,039, 1,132 | 544, 636 |

A calm check, and a weak one: Harbourline at a fifth of its rate on one virtual machine of eight cores, twice before and twice after, had no
eviction in any run, and 132 and 114 terms before against 129 and 116 after. A cluster that stalls was not measured, beyond the tests of overload.

## What went wrong on the way

- The early pre-vote at first made one-way cuts *worse*, up to 1.56 s. A leader that could not hear went on sending entries, and each ended a campaign.
- Judging deafness by the last heartbeat alone saved 50 ms, and let a muted site answer for 2.4 s, because the others had stopped sending it any.
  `shapeshift chaos` caught that in its first run, before it was committed.
- Asking for votes only after a sync (see [bugs.md](bugs.md)) let a candidate with a slow disk start each campaign before the last had left,
  and keep the others waiting for 5 s. Seed 636 caught it.
- Ignoring a leader that is being replaced also ignored one whose disk was slow, and with it its invitation to take over. Its groups
  crawled for 2.7 s. Only a leader that is out of touch is ignored now.

## A false alarm that was not

A voter that has begun a pre-vote because its leader fell silent drops the answers if that leader is heard again. It went on doing so
after the term had moved on, when the old leader's return meant nothing, and so wasted a round in each of two elections. One seed in
4,000 then took 2.12 s for a write, around a handover to a node that was being paused again and again. The doubt now lasts for its own
term only, and that seed's longest delay is 1.76 s.
