# etcd's leases: rows, and ordinary transactions

**Superseded in part:** what it says of renewals is from before [renewals became reads](lease-keepers.md).

A user could not take a lock or let a quote expire, and Kubernetes could not run. etcd keeps leases in its one leader's memory. Here there is no such node, leaders move by design, and a lease's keys
are in any groups. etcd's own faults set the tests: a deposed leader that revokes a renewed lease (etcd-io/etcd#15247), a TTL that each new leader starts again (#9888), a revocation that is not retried (#9935),
and a lock given to a waiter whose lease has ended (#11456). Package `ttl` has the rules, and `spec/ttl.pml` the model. Unless a figure is given, an option was ruled out by reasoning.

## Where the rows are

| option | verdict |
| --- | --- |
| The system group | It never splits, so one leader would have every lease. |
| A reserved prefix of the clients' keys, such as 65 bytes of `0xff` | The first guess. But the audit stores a key of 8,192 such bytes, which would vanish from an upgraded store. |
| A hole in the clients' keys | Every scan, delete, lock and feed would have to skip it. |
| A new first-class group | Recovery, the census and the boot check would each have to know whether it exists yet. |
| **The last group runs on into a third namespace** | Nothing else changes. An old store's end of the keys is mapped as its spans are decoded. |

That had one trap: `doubt accept --prefix ""` no longer reached the end of the last group.
IDs that are drawn in one site have neighbouring rows. With 100,000 leases the controller split them by site unasked, and each site led its own. It also left a dozen slivers of a few KiB at the bounds.

## Renewals

| option | cost | verdict |
| --- | --- | --- |
| In the memory of each group's leader | none on disk | A new leader must start the TTL again, or learn it from checkpoints. It adds messages and state to the replicated core. |
| In the memory of the client's node, under one heartbeat row | about none, and 1 ms | Other nodes cannot tell the time to live, and a node's crash adds a TTL to all its leases. This is the one to build if renewals ever cost too much. |
| **A write, shared by all that wait at a node for one group** | a version for each renewal | A confirmed renewal is durable, and an expiry is a compare-and-swap against it. |

A put compares the *gate* and a renewal writes the *timer*, so that a busy lease's puts do not hold up a batch of renewals.

## Expiry

Each lease is watched, through the feed, by one node in each site. They take turns a second apart, so no failure detector is needed. A reaper counts from when it saw the timer, on its monotonic clock.
Counting from the revision would be simpler, but a step of the wall clocks would then end leases early. A reaper that restarts takes ages from one shared row of marks, of logarithmic size.
Until a store's first grant sets a flag in the membership, no reaper runs and nothing is sent.

A lease is sealed first, and its keys deleted afterwards. One transaction would save a write, but puts could starve it, and a group that went down would leave the timer locked in the way of other leases' batches.
Both steps only delete, so they work on a full disk.

## What the tests found

- Seed 46 of `TestTenants` shrinks the limit on a write's groups to three, and saw a lease's keys go at two revisions. That deletion is now exempt from the limit (`kv.Txn.AnyWidth`).
- A comparison with an unknown target was run as one of the lease, which had always been zero. The comparison with etcd found it.
- etcd 3.7 leaves the lease out of a `keys_only` read, and under Auth leaves the key of a cancelled `Lock`. Neither is copied.

A second model then found these, and each has a test that failed:

- **Two holders of one lock.** etcd's recipes wait for the keys that were ahead at the start. A waiter whose key was deleted and put again, as by a client's retries, was answered together with the one behind it.
  `Lock` and `Campaign` now end by reading the oldest key.
- **One group of rows that was down stopped all expiry,** since a node had one feed. It now has a reaper for each group. Halving a group's span around keys in doubt was not built: ties mostly cover the whole table.
- Eight full streams of renewals had every other stream refused, since windows shrank only at twice the lessor's bound.
- JSON passed no throttle. A silent connection was never closed, and one that only asked for `/health` was reset after 24 KiB.

It found no way from a client's request to the rows, in a store that 376ec710 was killed in amid open-ended deletes. After a recovery that put the rows in doubt, `doubt accept --prefix ""` freed them,
and a key was attached again in 2 s. Those two ran once, and take too long to keep.

The five planted bugs are caught by seeds 2, 2, 3, 6 and 10. One run of `chaos --each-fault`, on ten nodes at 20 tasks a second, had 41 faults, 406 leases and 330 holders, and kept every promise.
By hand: the name of a confined key with a lease was on no barred site's disk, and after `recover --allow-empty` lost every lease row, the lease was made again within 11 s of `doubt accept`, and then expired.

## Figures

Five regions of one node, on three cores of a busy machine; `lab/leasebench`, median of 7, in ms. The store was new, so its plans had not adapted: every group was `rowaa`, led from Genoa, at the end.

| | Rotterdam | Newark | Singapore | etcd: Rotterdam (its leader) | Newark | Singapore |
| --- | --- | --- | --- | --- | --- | --- |
| put | 160 | 195 | 207 | 85 | 169 | 235 |
| get by JSON | 1 | 1 | 1 | 83 | 168 | 240 |
| grant | 159 | 195 | 206 | 85 | 168 | 235 |
| put with a lease | 159 | 194 | 207 | 84 | 165 | 235 |
| keep-alive | 159 | 194 | 207 | 1 | 83 | 158 |
| time to live, with keys | 1 | 1 | 2 | 1 | 83 | 153 |
| list | 22 | 57 | 1 | 1 | 1 | 1 |
| lock | 161 | 198 | 208 | 84 | 168 | 235 |
| unlock | 160 | 196 | 207 | 83 | 166 | 234 |
| campaign | 160 | 195 | 208 | 165 | 327 | 470 |
| revoke | 319 | 389 | 415 | 85 | 173 | 237 |
| from a grant of 2 s to the deletion's event | 2,905 | 2,965 | 3,067 | 3,247 | 3,336 | 3,586 |

- **100,000 leases of 60 s,** each with a key, were granted in 79 s with the cores saturated. Their 5,000 renewals a second then took 1.8 cores over the five nodes, against 0.35 idle: about 0.3 ms each, spread over
  lookups, Pebble, the feed and wake-ups. The median renewal took 184 ms, and p99 1.4 s. Each then began with a read, about 7% of the profile, which a remembered TTL has since replaced.
  When all were abandoned within 20 s, the last key went 116 s late, again saturated. Other leases wait in that queue, as they do in etcd's of 1,000 a second.
  What they add to the main job's mean at its full rate was not measured. They take about 4.5% of 32 cores, in proportion to 1/TTL, so the goal of 5% is in doubt.
- **Beside Harbourline** at 0.3 of its rate and a quarter of its length, on 15 nodes and 32 cores, 100,000 leases were granted in 30 s. The mean was 24.6 ms with them and without, the p99 212 against 210,
  and nothing failed. The nodes' CPU rose from 512 to 585 µs an operation. That is one run of each, and the one without had the busier host.
- **A lease of 20,000 keys** was revoked at one revision in 1.4 s, in one group and in 300. Another client's slowest put meanwhile took 206 and 459 ms.
- kube-apiserver 1.34.3, with its keys under three more leaders, made 300 objects, paged them by 17, watched all 304 changes, and expired 100 events. `make-mirror` ran both ways with etcd.
  Python's `etcd3` and `etcd3gw` and npm's `etcd3` ran their leases, watches and locks.
