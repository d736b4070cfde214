# A refill started hundreds of moves at once, and a pin waited behind them

**Fixed in part.** A pin of hundreds of small groups no longer waits for a refill, and moves are paced; a pin still waits for its own data, and that no request is late meanwhile has yet to be shown on real processes.

**How it showed.** After a wipe, a drain or a recovery, pins took 10.0 to 11.0 s on real processes with idle cores, so `chaos` failed. In the simulation, with 300 empty
groups to refill, a pin took 32 s. On a small machine requests were up to 4.4 s late ([long-runs.md](long-runs.md)), always among hundreds of snapshots of small groups.

**The causes.**

- Snapshots were limited by count, to 6 for a node and 3 for a pair, and each takes two round trips however small it is. A pinned group queued with all the others.
- A drain began every move at once, and a node that evened out its site up to 128. Within a site a snapshot takes milliseconds, so the count limited nothing.
- Each install queued a memtable of its own. A few dozen at once reach Pebble's limit, which stalls every write to the store.

**The fix.**

- Pinned groups have places of their own, at the sender and the receiver, and each of their snapshots takes only as much of one as it does of the 8 MiB window, down to a sixteenth (`snapshot/send.go`).
  A replica that has not been measured since a restart does not share: it seems empty, so 96 of the largest could have been sent at once, with 8 MB in memory for each.
  The halves of a group that was known to be small do share, since a node measures only some 40 replicas a second.
- While 16 of a leader's groups are getting new replicas on one node, it begins no move there for a drain or for evenness (`rebalance/placer.go`). Repairs count but never wait,
  and nor does the relief of a saturated node. A group stops counting after 10 s, so moves that are stuck block no others.
  A leader of over 800 groups may have a fiftieth of them filling. It evaluates 3,000 only once in 3 s, so with 16 it moved five a second (`sketch.TestADrainIsNoSlowerForALeaderOfThousandsOfGroups`).
  Moves onto a node that begins to drain count against its neighbours too, until they are turned back. Without that a leader had up to 32 under way, in 9 seeds of 12; with it at most 16 in all 12, and the drain takes 7 s where it took 6 or 7.
- A node sends another of its site 20 snapshots a second at most, unless the group lacks a voter. A delegate that is queueing those confirms them, so that the
  leader does not send them over the WAN after 5 s (`reconfig/supply.go`).
- Callers that arrive during a flush share the next (`mvcc/store.go`).

**The tests.** `sim.TestAPinIsInForceInTimeDuringARefill`, `sim.TestPinsAndARefillDoNotHoldEachOtherUp`, `sim.TestADrainsSnapshotsArePaced`,
`sim.TestAWidePinIsInForceInTimeDuringARefill`, `sim.TestReplicasMoveAFewAtATime`, `mvcc.TestManyInstallsAtOnceStallNoWrite`, `refill` and `refill-shares` in `snapshot/testdata`, and `supply-pinned` and `delegate-queued` in `reconfig/testdata`. Pins of 10, 100 and all 300 groups take 1.7, 2.0 and 3.5 s.
One of 150 groups of 300 KB takes 3.2 s where it took 17.9, and one of 600 empty groups 5.0 s where it took 11.5.

**On real processes,** a site was wiped and a node drained under load, with over 300 groups, once. The longest of 141 changes took 5.95 s. Three of 50,233 requests were late, and took
up to 2.45 s, about 4 s after the wipe. The machine was shared and starved: 1% idle, with a load average of 150 on 32 cores. So that run neither blames nor clears the refill.

**The cost.** In the simulation a drain of 136 replicas takes 7 s where it took 5, and evening out afterwards 23 s where it took 7. A repair takes as long as before: 34 s for 300 groups.
In `lab/sketch`, where a snapshot takes no time, a node that leads 3,000 groups gives its neighbour about seven a second, where it gave 30. Its leaders scatter some 15 s later.
A node may send and receive twice as many large snapshots at once, if half are of pinned groups. It may install 320 small ones a second from one sender.
An offer has a new field, which an older node ignores.

**What failed.** A leader began no move for a drain or for evenness while 16 of its groups were filling, on whichever nodes. Large clusters then evened out too slowly, a small disk was overfilled, and six tests of
`lab/sketch` failed. It is for one receiver that snapshots queue, so the limit is now for each.

Priority for pinned groups is not enough, since a pin may cover all of them. Nor can sharing be kept to links that are not thin: the link to a site that is being
refilled is taken for full within a second, though it has no cap.

**What is left.** Pinned groups queue among themselves, whether it is this pin that covers them or an older one, and a node cannot lead a group before it has the data. So a pin can take over 10 s.
These were simulated with round trips of 150 ms, on one seed, before the last two fixes below:

| pinned groups | the pin took |
| --- | --- |
| 100, 200 and 350 of 1 MiB | 7.9, 25 and 58 s |
| 50 and 100 of 1.4 MiB | 10.9 s, and under 10 |
| 1,000, 1,500 and 2,500 that are empty | 5.7, 7.4 and 12.3 s |
| 400 and 600 that are empty, whose senders restarted 4 s before | 8.0 and 14.2 s |

No test has the 2,500 groups, which take too long to simulate. By reading, a node that was
lost and has returned is given no replica for up to two minutes, for which one drain waited 88 s.
The simulation does not show that: in sites of two to six nodes, a drain onto a node that was back from 30 to 100 s away took a second.

## Two later causes

`sim.TestAWiderPinIsInForceInTimeDuringARefill` has both, with round trips of 40 ms. Its pins now take 7.6 to 8.1 s and 3.9 to 5.2 s, on three seeds.

- **250 groups of 1 MiB took over 30 s.** After 3 s the link to the new node was thought to be full, with no known capacity. The receiver then took one snapshot at a time, and a refused sender waits 200 ms, so 48 a second fell to five.
  A pinned group's snapshot may now begin while as much is yet to come as has arrived in the last half second. That doubles until the link is the limit, and changes nothing below 2 MB/s. Why the link is thought full was not traced, and other snapshots still go one by one then.
- **600 empty groups took 13 s after their senders had restarted.** An unmeasured replica shares no place, and a node measured one in a tick. Those of pinned groups that wait to be sent are now measured one straight after another, which takes a core meanwhile.
