# A flood of large writes ended its client's leases

**Fixed.** A node no longer sheds or refuses a connection's stream of renewals, or its login, for what its other calls hold.

**Who found it.** A model testing overload, and another checking a record of requests against the promises.

**How it showed.** Four clients each kept a lease of 5 s alive, and had 4,000 puts of 30 KiB open. Every stream of renewals was ended with "too many requests", and 10 of 12 leased keys were deleted.

**The cause.** Renewals skip the queue for admission, but the accounts of memory knew nothing of them. A connection that held too much lost its calls, newest first, and could open no more.

**The fix.** Each connection may have two small calls of `rpc.Config.Vital`. They are still counted, so its other calls get less.

**Test.** `etcdapi.TestAConnectionThatHasNoRoomStillRenewsItsLeases`, which failed before.

## Renewals still waited behind the flood

With 7,500 transactions open on one connection to a node of one core, keys were still lost. The connection's reader gave way after every 32 KiB, so the flood stayed in its client, in front of the renewals.
Connections that have renewals now share 128 reads between pauses, and a renewal's answer passes those that wait. The tests are in `rpc/vital_test.go`.

| three runs of each, on three cores with the clients | before | after |
| --- | --- | --- |
| that flood: the slowest renewal | 1.4, 3.9 and 2.1 s | 0.8, 1.0 and 1.3 s |
| that flood: keys lost, of ten | 0, 2 and 0 | none |
| the puts of 30 KiB, on three nodes: keys lost, of five | 0, 0 and 5 | 4, 0 and 0 |

We first shrank the windows of a crowded connection's streams. Fresh streams of renewals still took 6 s. Go's client takes new settings in turn with its own requests, so they would come too late.

## Leaders refused renewals

In the last row even a client that only renewed lost its key. Renewals skipped admission at their coordinator, but not at their group's leader, which refused them like any write when its log was long.
So did one nearly full disk of three, as a model testing disks found, where etcd goes on renewing. A leader now admits any write of timers alone: `sim.TestANearlyFullDiskRefusesGrantsButNoRenewal`.
Their old versions take some of a full disk's reserve until the retention has passed.

## The reader decoded the whole flood first

A client sends in order, so a renewal still waited while the node decoded and submitted all that its client had queued. Its own transactions then joined the loop's queue, behind those.

Now, once a connection with renewals floods, its reader only takes requests off the wire. Another goroutine decodes them in order (`rpc/postpone.go`). Renewals' transactions go round the loop's queue.

| 7,500 transactions of 128 puts at once; a core each for node and client; one run each | slowest renewal, Auth off | Auth on |
| --- | --- | --- |
| before | 8.3 s | 9.1 s |
| only going round the queue | 7.4 s | 8.6 s |
| with both changes | 0.4 s | 0.6 s |
| etcd 3.7 | 3.8 s | not run |

**Cost.** Such a flood waits in the node's memory, where it is counted and may be refused, and no longer in its client.

We considered lowering the limit on such a connection's open calls. A login or a new stream of renewals would then wait for a place.

No server can read a renewal before its client has sent it. A client whose own cores are saturated can still be late with one.

**Test.** `rpc.TestAVitalMessagePassesTheCallsThatWereQueuedBeforeIt`.
