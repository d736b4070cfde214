# Feeding followers behind a full link

**Summary.** A leader behind a saturated link made its own queue longer: it queued 8 MB on each connection, resent
entries when in doubt, accepted writes without limit, and could not transfer its leadership. We could go on correcting
the appends that the Raft library pushes, or discard them and make each from the log when there is room. We chose the
second. A connection queues about 100 ms of entries, and new writes wait while a majority is 300 ms behind. In
simulation, offered three times what its link carries, a leader commits 0.94 of what fits, where it committed 0.27.

## How it was measured

Unless it says otherwise, a number is from `lab/sim/feed_test.go`, in virtual time, so it is one exact run. One node
leads four groups from a site that can send 1 MB/s. Three nodes vote, round trips are 40 ms, and values are 4 KB.
"Before" is the same script on the commit before "replica: feed followers only as fast as their lanes drain".

| | before | after |
| --- | --- | --- |
| a learner changes lanes every 2 s: bytes sent twice, of 16.7 MB | 8.6 MB | 0 |
| the same behind one shared queue of 100 ms | 3.9 MB | 0.34 MB |
| three times what fits: goodput, as a share of that | 0.27 | 0.94 |
| the same: the most that waited in the log | 36 s | 0.56 s |
| a fifth more than fits: handing over to a voter | 5.8 s | 0.5 s |
| the same, to a learner that is far behind | not in 20 s | 0.6 s, and there in 1.0 |
| the longest write during those two | not reached | 0.9 and 1.1 s |

"After" also has the changes that stop *requests* from being sent twice. Without those the goodput was 0.54, since
a write that its leader held back was taken for lost and sent to other sites.

## Who makes the appends

The library sends whatever its window allows, and treats a heartbeat's answer, an unreachable peer or a rejection as a
reason to start again from the last acknowledgement. We had grown a queue of held appends, a way to merge them, a
way to drop them, and forged rejections and heartbeat answers to steer it. Reading that code gave five ways to send
an entry twice on a healthy path:

| way | now |
| --- | --- |
| A change of lane let an append overtake others, and the whole window was rejected. | The old lane empties first. |
| A nudge repeated the probe, of up to 256 KB. | It is an empty append, behind the entries on the same lane. |
| Trimming the log dropped held appends, and so rewound past those in flight. | Nothing is held but an index. |
| A new leader repeated its tail with each batch. | It sends on from where it was, and does not reach back over a thin link. |
| The transport dropped entries that had queued for 3 s. | They queue for 100 ms, and are never dropped for age. |

So the leader now keeps its own record of each follower (`flow.go`), and the library only counts acknowledgements.
That is safe because Raft asks nothing of an append but that it be a true piece of the leader's log, with its term and
no more than its commit index. We did not build the other option: every item above would have been one more special case.

Entries are still sent twice in two cases. When a peer has been suspected or rerouted, one append is sent on a guess. And
a follower that leaves the background does not wait for ever for Bulk to empty: a round trip and 150 ms if the group
needs it, and otherwise a second. That is the 0.34 MB above.

## Which lane

The controller knows the links, so it names the replicas in the background. The leader overrides it only for one that
the group is waiting for: a voter without which there is no majority, a reader that has not yet been released, or
the next leader. Three timing heuristics went. Until the controller has spoken, a learner behind a thin link is in
the background unless it keeps up.

## How much waits on a lane

`outbox/limit.go` follows Linux's byte queue limits. If some of what was queued 100 ms ago is still there, the limit
falls to what drained meanwhile, by half at most. If the lane runs dry while a group waits, it doubles. Waiting groups
take turns, and the size of an append is the limit divided among them, so a round takes about 50 ms however many are
catching up, until appends reach their least size.

- **A fat link is no slower.** A real lab of three sites on four shared cores, with four bursts of 25 MB/s in 500 KB
  values: a mean of 77.8 and 75.8 ms before, and 78.9 and 78.5 after. That is within what the other work on the machine
  could explain, but two runs cannot rule out 2%. In the simulation `documents.yaml` has a mean of 18.3 ms either way.
- **Harbourline**, simulated at a fiftieth, five seeds: 23.4 to 24.3 ms before, and 23.7 to 25.1 after. The day was worse
  in three. In the one that we traced, it was the first 4 s, in which the controller undid a plan chosen during the load.
- **The first limit** is 1 MB on a link that is not known to be thin, so one burst can still queue that much. We guessed that 256 KB
  would help behind a bloated router. On `thin-hub-filing` the first quiet phase took 26.7 and 23.9 ms with it, and 24.0 and 21.5 without.
- The kernel holds another 64 KB that the limit cannot see. On a very thin share, that is the longer queue.

## Admission

Our first idea was to hold writes while the oldest entry is late. On paper that oscillates: the gate stays shut until the
log is nearly empty, and then lets in all that has waited. So it counts bytes. A write waits while the unsent entries for a
majority exceed three times the group's share of the lane's limit. Readers do not count, or a slow one would throttle
the group and never be released. Writes wait in order, and are refused after 3 s. That is long, so that the controller can
relieve the link before anything fails. The price is that under a load which no plan fits, those that succeed take over 3 s.

## Handing over

1. The leader logs its goal, and does not wait for that entry to commit. Waiting made it 1.2 s.
2. It holds new writes and feeds only the heir, for at most 0.8 s, until the heir is no more than 200 ms late. Without this
   step the goals were not reached in 5 s.
3. It invites the heir as usual. The others get the rest from the new leader.

If the goal's leader is behind or has no vote, a leader with a thin uplink hands over to any voter without one. We had meant to
catch the goal's leader up first, but that is unbounded, and over the very link that is full. The voter that commits the group's
entries is never far behind, and can catch the other up in a moment.

Followers trim their logs no further than their leader has, so a new leader has what the stragglers need. But it gave that up
at once if the log was long, because it had not yet heard from them. It now gives them 2 s.

## Acknowledgements

We had thought only of the leader's outgoing link. In `exchange-bursts.yaml` its incoming one filled with forwarded writes,
acknowledgements shared their lane, and each step of the switch took about 8 s. They now take Control while Client has a
queue, and loading at a fifth of the rate took 20 s and not 49. They stay on Client otherwise, where they share packets.

## Built and removed

"serve: keep forwarded writes at the desk while the way to the leader is full" put small writes under the same limit. When the lead
moved, 0.55 of a burst had crossed the thin link, against 0.90 without. Its message credits it with shorter waits around a handover,
but taking it out again showed that to be mostly other work, and four capped workloads showed no clear difference. The outbox's
window for all requests does the same job, with 0.54, so that one stayed.
