# Behind a deep queue, requests fail although the traffic fits the link

**Fixed for values of up to 200 KB.** Larger ones can [still fail](#what-is-left).

**Who found it.** The work on [the link scheduler](link-scheduler.md). Figures are from the simulation, unless they say otherwise.

**How it shows.** `clinic-scans` has no fault. Behind one deep queue, seeds 1 to 4 failed 0, 3,346, 1,230 and 0 of about 70,000 requests.

## The causes

The first three are shared with [the drain](bug-snapshot-ahead-of-entries.md) or [the import](bug-unknown-downlink.md) behind such a link.

1. **A sender cannot see the queue.** A replica that catches up in the foreground keeps it full. Heartbeats wait for over 375 ms, so nodes take each other for dead, 780 times in one run. The window of requests goes by delay, and closes.
2. **A suspected node's requests are sent again,** though they are only queued. Uploads that need 61% of the link then ask for over 100%, which keeps the queue full.
3. **The capacity is learned late, or laid to the wrong site.** In the drain it took 10 s. With one sender catching one replica up, both uncapped sites were given limits.
4. **Writes in the wide sites were refused for 30 s** on one seed, while a thin site's learner was fed in the foreground. From reading, a replica that any change awaits sets the pace of writes, even one that is only in another group's way.

## What was tried

For the first cause, markers follow a lane's entries and chunks. The lane has only as much in flight as they show to arrive in a round trip and 100 ms.

| form | seeds that failed requests | what else |
| --- | --- | --- |
| none | 2 of 4 | |
| a fixed window, by the link's capacity | 3 of 4 | |
| sized by delay, over the usual round trip | 2 of 4; with a shorter target, 1 of 4 | That round trip rises with the queue, so the queue crept up to a second. |
| sized by delay, over the least round trip | 0 of 8 | A drain on a fair link never ended. |
| that, with three markers a window, and only where heartbeats have queued | 0 of 8 | It hides the queue, so the capacity was forgotten, and requests took 4 s. |
| that, remembering the capacity, once the round trip has risen by 25 ms | 3 of 8 | |
| that, from 5 ms, and judged at every heartbeat | 1 of 8, by the fourth cause | `TestAFarLeaderLeavesBeforeAnythingFails` failed 2,175 requests. |

With the last form, the other seven seeds had means of 13 to 23 ms, against 26 to 1,071 before. In a script of catching up, the slowest write fell from 6.3 s to 0.19.
The far leader's link is fair, but so thin that it was taken for a deep one. We did not trace whether the window harmed it, or only moved [a seed that can fail anyway](bug-far-leader.md).

For the second cause, we let suspicion count as loss only while most sites are heard. That shortened the slowest requests on most seeds, and made no marked test pass.
Nor did bounding large requests in flight, for each lane. A bound for the whole node did not help the thin hub.

## The fixes

1. **The last form is back** (`outbox/flight.go`), but only where four heartbeats in a row have been 250 ms late. A fair link does not delay them so, and the far leader is untouched.
   It aims at a queue of 50 ms. With 100, several lanes together closed the window of requests, and 1 seed of 18 failed. A large value may always be followed by another, or writes at 75% of the link were refused.
2. **A request of over 32 KiB is not sent again while its receiver is still heard** (`outbox.IsLarge`). Each copy had held up the heartbeats, and so caused the next.
3. **No write is slowed to drop a spare learner** (`replica/surplus.go`). That was the fourth cause, and our reading had been wrong. A learner that was moving within the thin site could not be dropped until its replacement had caught up.
   Any held change gave that the foreground, and paced the writes for it. A drain, a policy, a failure or a full disk still does.

With all three, `clinic-scans` failed no request on 20 seeds, with means of 10 to 19 ms. Before, two of eight failed, with means of up to 540 ms.

**Cost.** A large request to another site is sent again after 1.2 s of silence, not 0.4, unless its node hears of a new leader first. A group with a spare learner counts as switching for longer, and does not merge meanwhile.
Nothing was run on real processes, since the lab's links have no deep queue.

**Tests.** `sim.TestScansBehindADeepQueueFailNoRequest`, `TestCatchingUpThroughADeepQueueHoldsUpNoRequest`, `TestALargeValueCrossesADeepQueueOnce` and `TestWritesAreNotSlowedToDropASpareLearner`.

## The first fix outlived its cause

A model testing links on real processes found this. A thin, deep link lost its cap, and its round trip rose from 60 to 140 ms. About 85% of puts of 20 KB were then refused, for good.
The lane kept the least round trip that it had ever seen, so every marker seemed to have queued. The flight never grew enough to disprove the old capacity.
A rule did raise that round trip while the flight was at its floor, but a flight of whole messages stops shrinking above the floor.

That rule is gone. When heartbeats have stayed 25 ms above the least round trip for 5 s, the lanes to that peer hold back for two round trips and 250 ms. What heartbeats then show is the new least, as in BBR.
Without holding back, a lane took its own queue for the route, and in a unit test that queue grew to 70 s. Also, only a punctual marker now disproves the capacity. A late one behind two large values had done so on a link that was still thin.

That left 266 of about 750 puts refused in the first 10 s. And a link that stayed thin on the longer route still refused puts at 64% of its capacity.
A put took 80 ms to cross, made its own marker late, and so stayed alone in flight. Now any message that takes over 25 ms to cross may be followed by another, as a large one could.

On real processes, neither case then refused a put after the change, in one run each. In the unit test, holding back costs values of 50 KB 2% of a full link.
The tests are `outbox.TestALinkThatComesBackWideOnALongerRouteIsNotHeldBack`, `TestAThinLinkOnALongerRouteIsKeptBusy` and `TestALanesOwnQueueIsNotTakenForALongerRoute`.

## What is left

A value that takes over 375 ms to cross silences the heartbeats behind it, whatever is in flight. On a link of 1.25 MB a second, values of 500 KB can fail requests at 75% of it, and those of 1.4 MB at 40%.
`sim.TestValuesThatTakeASecondToCrossADeepQueueFailNoRequest` is marked. The transport would have to pace such a value. The third cause remains too, for [the drain](bug-snapshot-ahead-of-entries.md).
[A bound in the transport](bounding-deep-buffers.md) nearly mended this, and was undone.

We also tried holding a node's large requests until the last had arrived. An import that exceeded the link then stalled, apparently since each batch left just before its deadline.
