# The node and the shard

**The problem.** At Harbourline's full rate, on 15 nodes and 32 cores, every node's one loop is 85 to 98% busy at night while a fifth of the
machine is idle. A node needs several loops. But a replica could reach any part of its node through `rep.host`, so nothing said what a second
loop would have to share.

**The decision.** Package `host` is now three, with one shard, on the one loop. This gains no speed by itself.

| package | holds |
| --- | --- |
| `node` | heartbeats, liveness, the membership and its lease, read leases, closings, the cluster time, the controller, and the `Env` |
| `shard` | replicas and their handlers, the dispatcher, the read pool, the source of feeds, snapshots, upkeep and consistency checks |
| `host` | the order of an iteration, the coordinator, the router with the directory, the subscriber of feeds, and `link`, which takes the shard's calls to them all |

`node` and `shard` are in one layer of `test/layers`, so neither can import the other.

## Options

| option | result |
| --- | --- |
| Stages: store, codec and I/O on other threads | Not built. They are 35 to 40% of a busy loop, so the gain was estimated at 1.5 to 1.7 times. |
| Shards of groups | Chosen. Liveness, leases, closings and control are 4% of the night's loop. Four lone nodes in one process, with a prototype front end, took 140,000 puts a second on 7 cores, where one took 49,000. That is an upper bound, as they shared no log or store. |
| Everything that a shard asks for goes in its `Output` | Not built. Promises and releases must take effect before the next message or read, and calls of the router would change the order of packets. Then no trace could show that the split had changed nothing. So 17 calls stay synchronous, in `shard.Host`. |
| Snapshots, upkeep and consistency checks in the node, as first designed | Not built. They read and change replicas in the middle of a call, so the node would need most of a replica's methods. They are in the shard, and only their budgets have to become the node's. |

## What was checked

- **Traces.** 67 seeds, six in each of eleven families and one with hundreds of groups, give the same fingerprints and the same 2 GB of traces
  before and after. The traces print a few pointers, which differ between two runs of one binary, so those were masked. No golden script changed.
- **One difference is intended:** a shard's events are logged and counted later in the same iteration.
- **CPU.** `BenchmarkRequest` in package `host` makes one request at a time, so it counts all the iterations of three hosts against that request.
  Runs one after another varied by 25% on a shared machine, and showed nothing. So the two binaries ran at once on the same core, 16 times, and these
  are the median and range of the ratio of their CPU times.

| | put | get |
| --- | --- | --- |
| before | 357 µs | 54 µs |
| as first split | 1.007 (0.994 to 1.024) | 1.024 (1.018 to 1.039) |
| with empty outputs skipped | 1.002 (0.981 to 1.016) | 1.007 (0.994 to 1.013) |

  Draining an empty output was expected to be free. It is done several times in each iteration, and was most of the difference.
- **Allocations.** A profile of every allocation shows none added on a request's path. The periodic audit of a replica's place makes about two more,
  because slices escape through the view's interfaces. That is 0.15 for each request of this benchmark, of 134 for a get and 521 for a put.
- **Size.** About 700 lines more, in imports, the boundary and its comments, and methods that pass a call on.

## What still ties the shard to the node's thread

[Forked steps](forked-steps.md) have since given a node several threads without cutting these ties.

**1. `shard.View` is read-only, but live.** Its interfaces point at the node's own objects: the clock, `liveness.Peers`, the lease table, the table
of closings, the controller's picture of the links, the disk's room and the directory. `Need` fills a cache when it is read. Each needs a copy that
is published. A shard needs its own clock, read after its inputs were collected, since leases are judged by it. `Lanes` and `Load` should be the
shard's own outbox and admission.

**2. The calls of `shard.Host`.**

| calls | what a second loop needs |
| --- | --- |
| `Promise` | Safety. A `closing.Publisher` for each shard, with its own stream, since a message's `Base` advances all its sender's groups. That changes the wire format. `DrainScheduled` must precede the closings, and the `Bound` that answers a `Depose` must cover every shard that the group has been on. |
| `Release` | Safety. It must reach the group's reader before the answer leaves, and is kept even for a group with no replica. Keep releases with the shard that would own the group. |
| `Fail` | Safety. A flag that every loop checks before it sends or persists. |
| `Evict`, `Watch`, `WatchBriefly`, `Locate`, `Removed` | They can be messages. `Evict`'s result decides only whether an event is logged. |
| `AddCopies` | A shared counter, or a share of the room for each shard. |
| `Learn` | The shard reads back what it has learned, in `redirect.Table` and `reconfig.Set`. |
| `Order`, `Await`, `Inquire`, `Recover`, `Go` | Messages both ways: their callbacks must run on the shard's loop. |
| `Opened`, `Consult` | The controller reads live replicas through `control.Replica`, and shares a `Counter` with each. It needs reports instead, and an `Inspect` then takes two steps. |

**3. What `shard.Config` shares.**

| field | tie |
| --- | --- |
| `Out` | The router, the heartbeats and the shard share one outbox: its call IDs, the lanes' room, and the queue of messages to the node itself. A reply finds its owner there. `Resume` takes every waiter for the shard's own. |
| `Logs` | `raftlog.Writer` has one owner. It holds the replicas' staged logs, and runs their `AfterSync` callbacks inside `Persisted`. Its sync count also detects old disks. `Reopen` opens every group in the store, and closes every log that it has no replica for. |
| `Store` | `Get`, `Scan`, `Put` and `Save`, and the key cache behind them, belong to one goroutine. |
| `Stamper` | One sequence for the node, which also sets its slot and floor. |
| `Admission`, `Rand` | One each for a shard. The node must add up the refusals and divide the budgets. |

**4. The host calls the shard and uses the answer at once.** Each step in `shard/loop.go` is such a call, and so are these:

- The membership lease asks for the system group's `Applied` and `Standing`, and scans the fences in the store. All must be of one instant. Keeping
  the system group on the node's loop would do.
- The rollback check uses `ReplicaSets`, `AccountForKeys` and `DiskTrusted`. `VotesAlone`, `Left`, `Uncounted`, the status, the reports and a
  recovery's steps each cover all the replicas.
- Whatever ends a right early on the node is seen by the shard at once, through the view: resigning, a new lease session, waking from a pause, a
  fence, and the end of the membership lease. `Host.Receive` checks the last three before it delivers. With a queue in between, the shard must check
  again, and must have heard of a resignation before the heartbeat that announces it leaves.
- `NoteLogQuery` must precede the answer to that query.
- Nothing chooses a shard for a message. Requests name keys, most messages a group, and chunks and receipts only a transfer.

**5. The shard assumes that it has all the node's replicas.**

- `reconfig.Set` keeps spans from overlapping, and says which keys are being installed or cleared. The node must arbitrate that.
- A merge changes two replicas in one call, and `mayFreeze` and `leftNeighbour` read the neighbours. Bring both to one shard first. A split's right
  half is born on its parent's shard.
- `rollback.Boot` accounts for every key. `election.Absent` votes, and `Seal` writes a header, for any group that the shard lacks. **On a shard that
  merely does not own the group, that would be a second vote.**
- A checkpoint saves this shard's states, and then retires the log of all groups. **It must wait for every shard.**
- `Output.Expired` is stored as the node's. The bounds on snapshots, log memory, hashing, the read pool and the pacer's turns are meant for a node.
- `feed.Source` takes keys that it has no replica of to be on another node.

## Two smaller seams

**`wire` imported the controller and the storage,** so the transport depended on Pebble. The controller's six messages are now in `control/advice`, which registers
them with `wire` under their old numbers. An opaque envelope would have needed no registration, but changes the size of every such packet, and so every seed behind a
thin link; it was not tried. `test/layers` keeps the imports out.

**Quorums were counted on 47 lines.** They now come from `plan.QuorumRule`. It is in package `plan`, and not in one of its own, because a plan must give its quorums
and a quorum is of nodes. The simulation's checks keep their own arithmetic, so that a bug in that type cannot hide itself.
