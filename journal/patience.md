# A request has one patience

**Summary.** A request may wait for room for 4 s in all, and a write enters a congested log only in the first 3 s of those. The time that it has used
travels with it. This replaces the clocks of eight rules, and [an excess write](bug-excess-waits.md) is refused after 3 s where it took up to 8.

## The problem

Each place that holds a request back counted only its own time: 4 s in each of its origin's two queues, 4 s for a lane, 4 s in the window of each thin link,
and at each leader 3 s for the link, 3 s for an import, 3 s for copies and 1 s for a costly comparison. One write could meet most of them, and then time out with its outcome unknown.

## The design

`admission/patience.go` has the two limits. A request's wait begins in the loop's queue at its origin, and `wire.Request.Waited` takes it to the next hop.

- **It is a duration, so it needs no common clock.** Time on the wire is not counted. It goes in steps of 50 ms, so an ordinary request has no more bytes than before.
- **A leader serves the writes that it holds in order of their whole wait.** In order of arrival, one that had waited on the way would never last until its turn.
- **A write that will queue at its leader crosses a thin link only in its first 2.6 s.** Without that the link carries writes that are refused on arrival: 4% of that site's were served, and 99% of the others'. With it, 31% and 66% are.
- **An attempt that waited for a failed node, or for a group that was down, is not counted.** So the burst after an outage has its whole patience.
- **A refusal is definite.** A write that had been sent twice used to be sent again until its timeout, since the refusal of one sending says nothing of the other.
  Once its patience is gone, its coordinator now has a refusal logged, as it already did for a full disk, and answers "too many requests".

A request that finds room is never refused for its age. Batch work and a user's rate have their own limits, since those waits are chosen.
Each round of a transaction begins with only what it used at its origin. Waits for locks have [their own rules](contention.md).

## What was tried

- **3 s for every wait of a write,** at its origin and in windows too. The marked tests passed. But a leader's escape from a full link can keep writes in a window for longer:
  in the far leader's workload, one of eight seeds failed two writes that were refused three times each. A window now gives less than 4 s only if its receiver is refusing.
- **A new patience after a failure.** Giving back only the attempt is as simple, and cannot be repeated into a long wait.
- **Looking only at the first request in a window.** Those behind it had waited 2.9 s at their origin, and took 5.8 s. A window is now searched every 50 ms.

## What it costs

A write that would have been served after 3 s at one leader and 4 s in a window is now refused, and its client must send it again.

Refused batches come back sooner, so more of them meet [their turn](bug-fleet-load.md). On ten seeds, an import beside a thin site took 29 to 39 s, where it took 34 to 53, and left that site further behind.

**Tests.** Those of [bug-excess-waits](bug-excess-waits.md), and `serve/testdata/overload` for an outage.
