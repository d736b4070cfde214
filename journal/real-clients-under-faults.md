# Kubernetes, etcd's recipes and the last changes of v0.3.0, under faults

**Summary.** A model that wrote none of the store tested it from outside. It found no lost write and no wrong answer. One delay of 13 s was not explained, and did not repeat.

Each node was an unchanged process. There were three or five sites of one node, 20 ms apart, on four shared cores, with their data in memory. The builds were d5c802dd to f1e43bf4.
Nodes were killed, stopped, paused for up to 6 s, cut off for up to 8 s, and wiped, and all were killed at once. The clients and checkers were written for this test, and are not in the repository.

## Real clients

Each had three runs, the last on f1e43bf4.

| client | faults | what was checked |
| --- | --- | --- |
| Two kube-apiservers 1.34.3, with and without the watch cache. Their keys were under all three protocols, through splits, merges and compactions. | 46 | None of 14,138 acknowledged versions was lost or read stale. Watches that moved between the servers got 60,167 events in order, and agreed with lists in all 3,483 comparisons. A Lease had one holder in each of 44 terms. Events expired. |
| The recipes of etcd's Go client 3.7.4, with their keys in several groups | 44 | 1,992 grants of `Mutex` and 2,391 of `Election` never overlapped, nor did `RWMutex` admit anybody beside a writer. 4,114 `STM` transfers kept their sum. Each of 2,283 items left a `Queue` or `PriorityQueue` once. No `Barrier` or `DoubleBarrier` opened early. Waiters that were idle for longer than the retention were woken. |

The checker for Kubernetes noticed events that were removed from its record. No kubelet or controller manager ran.
Each attempt at a lock had its own session, which avoids [the client's known bug](bug-client-recipes.md). A `DoubleBarrier` was abandoned after a member's error, since that recipe cannot go on.

## The last changes

| change | test |
| --- | --- |
| Counts that are kept | 2,584 counts were taken beside writes, splits and `Compact`, and compared with a listing at their revision, where that succeeded. Counts also stayed right while a prefix was deleted and restored. |
| Many gets of one past revision | 2,078 transactions agreed with such listings. |
| A small lease's end, and the list of its keys | 849 leases took 162,000 puts, which raced with their listing, revocation and expiry, with and without Auth. No key outlived its lease, and no detached key was deleted. |
| Passing over writers that only compare | 549,000 of those succeeded beside transactions that changed the compared keys. With no fault, the slowest of 32,604 took 2.0 s, and none failed. |
| The backlog's values, a view's cursor, and permits' marks | None of 140,000 gets beside heavy writes was stale or wrong. A build with Go's race detector reported nothing in one run. Two mixed histories with 620 MB of large values replayed exactly. It was not confirmed that steps ran on several threads. |
| A file's restore through several leaders | Six restores of 130 MB were whole, with their leases, after 12 kills of the command and faults of nodes. |
| The node's parts | Twelve scenarios of [the operators' kit](../test/audit/operators/README.md) passed: `init`, empty, old and mixed-up disks, `recover`, `listen`, and an upgrade from 1b7a7205 with `finalize`. |

Of 40 scripts for earlier bugs, 36 passed on f1e43bf4. The other four stop because they read keys that a restore now closes. Copies that wait for that refusal instead passed.

## What looked wrong

- **Gets below an acknowledged `Compact` were twice answered,** with the right values. The checker's rule against that was wrong, and was removed: [the manual](../docs/etcd.md#compaction) lets a lagging replica answer.
- **Some writes once took 13 s.** That was among 400 comparing clients and bursts of 1,500 puts under one lease, with faults, and with a second cluster on the same cores for part of the run. Their times and outcomes were not recorded.
  Four more runs did record them. In their 35 faults the slowest took 6.4 s, and those over 5 s met a pause or a restart, but for one burst of puts that raced with a revocation and took 5.3 s.
  A later model recorded each request's node, in two runs of 30 s with such clients on five regions, while one node was paused twice and killed once, for 6 s each time. At the other four nodes the slowest write took 2.9 and 3.0 s.
  At that node it took 10.8 and 16.0 s. The 16 s began while the node was down, so the Go client kept the request until it had reconnected, and it ended just after the next pause. The store's 8 s start only when a request arrives.
  That would explain the 13 s, though their own record is gone.
