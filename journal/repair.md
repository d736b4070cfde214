# Repairs and bad disks, on real processes

**Summary.** Failed syncs, lost sites and the time that a repair takes had never been tested on real processes. To break
a disk with no privileges and no hooks in the server, we considered FUSE, `strace`, a limit on file sizes and seccomp
notifications. We chose seccomp by reasoning, since it can delay or fail each sync and touches nothing else. A
non-voting replica took over a dead voter's vote within 1.4 s, and a dead node's replicas were rebuilt after 21.5 s, of
which 20 are a deliberate wait. A rolling restart delayed no request at other nodes by more than 0.88 s.

## The problem

The simulation has no sockets, no files and no operator. A failed sync, a site lost for good, `two-sites`, and the time that a
repair takes had never been seen on real processes under load. `test/faults` now tells each as a story on the five regions,
under the clients of `shapeshift chaos`, and the history must keep every promise.

## Breaking a disk from outside

The server holds no fault injection, and a lab needs no privileges.

| option | |
| --- | --- |
| FUSE, or the device mapper | needs privileges |
| `strace` with injected errors | must be installed, and stops the node at every system call once attached |
| a limit on the size of files | used already for a full disk, but cannot fail or delay a sync |
| **seccomp's notifications** | the lab is asked about each sync and nothing else, and answers "go on", "wait" or with an error |

Only the last was built. It cannot imitate what the kernel does with the pages of a failed sync, and thinking about that found a
bug which it would have missed ([bugs.md](bugs.md#found-while-finishing-the-handling-of-faults)).

## Measured

On an 8-core virtual machine, with four or five stories at a time, each at 60 tasks a second.

| | |
| --- | --- |
| a standby votes in place of a voter that was killed, or whose disk is bad | within 1.4 s |
| a dead node's copies are whole again on its site's other node | after 21.5 s, of which 20 are the wait for a restart |
| the longest delay at other nodes in a rolling restart of ten | 0.41 to 0.88 s, in 30 runs; no request failed |
| the same before the lanes opened with the heartbeats | over 1 s in 5 runs of 23, and up to 1.63 s |

The rolling restart was the one story that found a bug, and the simulation of the same story could not: 96 seeds never passed 0.7 s.

**Rebuilding spares live traffic**, at least at a light load. Harbourline's rows, about 0.8 GB a site, at 4% of its rate, on
that machine with two nodes a site. Rotterdam's first node was killed, and left down:

| in Rotterdam | mean | p99 | the slowest, in any site |
| --- | --- | --- | --- |
| the 20 s after the kill | 13.0 ms | 155 ms | 871 ms, besides four requests in flight at the dead node |
| the next 20 s, in which its copies are rebuilt | 7.5 ms | 208 ms | 450 ms |

Later in that run both of Genoa's disks were emptied as the night began. No request in another site failed or took over 0.92 s,
and no answer was wrong.

## A test that was wrong

The story of the dead node first chose its victim before the load began. The controller is still spreading new groups then, so
it could kill a node whose copy had since moved next door, and wait in vain for that site to lose its vote. It failed so twice
in four runs. It now chooses at the moment of the kill, from a group with no copy on the move, and its limit is the same. That
this was the cause is inferred: the failing runs did not log the victim.
