# Behind a deep queue, requests fail although the traffic fits the link

**Open.** A fix cured most of it, but broke a test of a fair link, and was not kept. It is the commit "outbox: bound the entries and chunks in flight through a deep buffer".

**Who found it.** The work on [the link scheduler](link-scheduler.md). Every figure here is from the simulation.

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

## What to do next

1. Run the far leader on 36 seeds with and without the last form. If it is worse, tell a deep queue from a slow fair link by heartbeats that are over 200 ms late.
2. Let a replica that is only in the way have the foreground without setting the pace.
3. Take the capacity from the markers, so that the window needs no estimate by the site. Check that on crowded machines.

**Test.** `sim.TestScansBehindADeepQueueFailNoRequest`, which is marked.
