# Thresholds and corner cases that the manual leaves out

**Summary.** The page of differences from etcd had grown to 4,100 words, and the architecture to 4,000, because each fix added its constants and exceptions.
A model that read them as a new user could not find the few that an application meets. The pages now give each difference with its reason, and each mechanism
without its tuning. Deleting the rest would have lost limits that still hold, so they are kept here, as they were at cluster version 11.

## Revisions

- **One further ahead takes 400 ms to be refused**, in a cluster. The node first waits to hear of it, and then asks every group, which adds a round trip.
  If some group is down, the revision may be one of that group's, so the error is "no leader" instead.
- **Each node has a share of the revisions,** its *slot*, which is how no two give out the same one. There are 1,360, so that is the most
  members that a cluster can have. A joiner normally gets the lowest that is free, and a removed member's is free after ten minutes, unless `recover` gave it up. A node takes one
  revision for each write or prepare in the groups that it leads. Beyond its rate, those writes wait for up to half a second, and the excess is refused with `too many requests`.

  Its rate is a fixed share, and an equal part of a pool that is divided among the slots that have ever been given. A slot above 8 gets its part 30 s after it is first given.

  | slots | fixed, a second | from the pool, while the highest is among these |
  | --- | --- | --- |
  | 1 to 16 | 61,035 | 488,281 up to 8, and then 244,140 |
  | 17 to 80 | 15,258 | 122,070 up to 32, 61,035 up to 64, and then 30,517 |
  | 81 to 336 | 3,814 | 30,517 up to 128, 15,258 up to 256, and then 7,629 |
  | 337 to 1,360 | 953 | 7,629 up to 512, 3,814 up to 1,024, and then 1,907 |

[cluster-time](cluster-time.md) says why.

## Compaction, reads and writes

- Retained revisions are as durable as the data: every voter has them all. A learner behind a thin link, or one that writes have outrun,
  may be sent the data alone. Its site's older reads then go to the voters, and it votes only once it has been sent the rest, or that has expired.
- `Compact` waits about two seconds for replicas that lag, and not at all for those that are away. Until such a replica has
  caught up, it may still answer a read below that revision, with what was there then.
- With no revision, each page asks every group that is left for its count. A group counts afresh only if over a thousand
  writes have gone to that range since the page before.
- Pages that are sorted otherwise, filtered by revision, or inside a `Txn` still go through the whole rest of the range.

One oddity is kept on purpose: with a limit and a sort target but no sort order, only the first
limit + 1 keys are sorted. Always give the order.

A `Txn` that both puts and deletes a key gets `duplicate key`, with etcd's two exceptions: a delete
that runs to the end of the keys, and a nested put followed by a delete in a later nested `Txn`. The
operations then run in order. etcd 3.7 can crash after the first kind; here it is safe, and a put with
`ignore_value` keeps the value that the key had before the transaction.

## Watch

- **An event waits until all the watch's groups have resolved its revision:** they can have no more changes at or below it. Within one group that is when the
  site learns of the write. A transaction across groups takes one more round, and holds back the later events of the watches that have its keys.
  So in five regions a watch of the whole store runs about 80 ms behind, and at times 400.
  While one of its groups is down, a watch gets nothing. While its site's replica is cut off or lags, it waits about 2 s, and is then served from another site.
- **A watch with no start revision is created once its groups have closed its start.** That is at once for keys in one group that are not being written, if the site's replica has heard of
  a closing since the node last answered a write, and otherwise takes up to about 0.1 s. If a group is down, it waits, and so do later creations on its stream. With `WithRequireLeader` it gets `no leader` after 8 s.
  Like a watch on an etcd follower, it may begin with a write that another node has just acknowledged, and its creation's header may be below that. Neither holds of a write that its own node has acknowledged or shown.
- **History expires after `--retention`.** A watch that is further behind may be cancelled with `compact_revision`, which is the first revision that the group that refused it could
  start from. So give a quiet watch `progress_notify`: its client then resumes from a recent revision. Notices come every 5 s, and not every ten minutes.
- **A watch from exactly the revision of a `Compact`** works until that is collected, and is then cancelled with the next. One from below it may
  still be served, in full, if the node has its events in memory for another watch.
- **A request for progress is answered once every watch of the stream has reached the time of the request.** etcd ignores it if any is behind. Both ignore it while one starts in the future, here by over a second.
  If some watch has meanwhile had later events than another has reached, each gets its own notice, in place of one with the ID -1.
- **The header of a response with events has the last one's revision,** and not the present. A cancellation's has the revision that the watch had reached.
- **After [`recover`](../docs/recovery.md),** a watch that would pass over lost or undone writes is cancelled with `compact_revision`: read its keys afresh.
  One that covers a key in doubt is cancelled with that reason, which etcd's Go client shows only at creation.
- **A revision with over 38 MiB of events for one watch** cancels it likewise, with or without `fragment`. That is a fortieth of `--memory-mib` less the cache, at 64 bytes more for each record.
- **A node takes about 100,000 watches** with the default memory, and one stream half of what the others leave. More get `too many requests`. No watch may have the ID -1.

## Leases

- **A renewal is a write,** so it takes as long as a put, and fails while [a disk of its group is full](../docs/failures.md#a-disk-is-nearly-full). A revocation is two writes.
  Renewals on one stream are answered in order, unless one has taken over a second.
- **A new leader does not start the TTL again.** So choose one that outlasts a failure, which may hold renewals up for 2 s. If every site restarts, a lease goes on with about
  what it had left. `TimeToLive` counts the outage too, so it may then say 0 for a while.
- **While the group of one of its keys is down, all its keys stay.** The lease takes no renewal or put meanwhile, and has 0 s left. While a group of lease records is down,
  or has some in doubt, the leases in that group do not expire.
- **A key that its prefix's policy confines to some sites is found by a scan of its group,** so that its name stays there. That slows `Revoke`, expiry and `TimeToLive` with keys. Under Auth it also slows the
  renewals and puts of a user who may not write that whole group.

Leases' records follow the clients' keys, in groups that split and move like any other. `shapeshift groups` spells their bounds `\leases/...`. The default policy places them, or
one for the prefix `\xff`. A store's first grant needs the system group.

A backup has every lease, and each starts its whole TTL when the restore ends. If a lease's records are lost, by `recover` or from a partial backup, it is made again
from its keys, with a TTL of 60 s. For that, a node reads through all keys after each `recover`. A lease can end early only if `recover` loses its records, or its last renewal.

## Limits

| | etcd | Shapeshift |
| --- | --- | --- |
| Size of a write | 1.5 MiB, less some 17 bytes | 1.5 MiB |
| Operations in each list of a `Txn`, shared with nested ones | 128, or `--max-txn-ops` | the same, up to 4,096; nested 128 deep at most |
| Length of a key | that of a write | 8 KiB. The ends of a range may be longer |
| Comparisons of a `Txn` that writes | no limit | in each group, about 100,000 keys or 32 MiB of values; 25,000 keys if 128 comparisons cover each |
| Size of an answer, at 64 bytes more for each record | 2 GiB | 48 MiB from each group, and 128 MiB in all with `--memory-mib 2048`; none for `RangeStream` |
| Memory for a node's open requests, at 10 KiB more for each | no limit | 320 MiB with the default memory, and 240 for one connection; then the connections that hold most get `too many requests` |
| Groups that one write may span, as a `DeleteRange` of a prefix does | | 5,000, or fewer for a `Txn` with hundreds of ranges, or of puts with `ignore_value` or `ignore_lease`; more get `InvalidArgument`, and change nothing |
| Cost of the requests that one node runs at once: 1 for each group, each read at a revision, each 8 keys and each 8 KiB | | up to 2,048 more than it finishes in 0.25 s and a round trip; the rest [wait their turn](../docs/failures.md#too-much-load) |
| Values that puts with `ignore_value` copy, if over 4 KiB in a request | | 64 MiB a second at each leader's node, and less as a disk fills or with over 64 nodes; the rest wait up to 3 s, then get `too many requests` |

A request that passes one of these limits changes nothing. For comparisons and answers it gets `ResourceExhausted`, with a
text that says which. A put with `ignore_value` counts as a comparison of that value. The answer in all may be a twelfth of
`--memory-mib` less the cache, up to 256 MiB.

- **A write that may return more than 30 records,** such as a `DeleteRange` with `prev_kv`, is first tried on a snapshot, to see
  whether its answer fits. That costs two rounds of reads. Only if other writes then make the answer grow by 8 MiB more, the write
  is applied and gets `request timed out`. If they send it down another branch that writes and may return over 30 records, it is tried afresh, and after eight
  such tries it gets `too many requests`. It needs only one more try if all that its writing branches read comes to 2 MiB or less, without their limits and filters.
- **A branch that is not taken does not count,** but for its reads at a given revision if the transaction can write. A read whose branches together are too large takes two more rounds, or three if it reads the past.
- **Answers over 2 MiB wait for memory,** for up to 30 s, and one connection gets about half of it. Three eighths are kept from
  slow readers: for connections that hold little, and those that took their last large answer within a second.
- **A connection that does not read its answers is closed,** after a second, if others need the memory. While a connection
  has some 250 MiB unread, a write that returns over 4 KiB gets `Unavailable`, and **may have been applied**.
- **When open requests fill their memory,** the connections that hold most may also have a `RangeStream` or a health `Watch` ended with
  `too many requests`, or be closed if they read nothing.
- **A group runs one write at a time whose comparisons cover more than some 4,000 keys** or 1 MiB. The rest wait up to 1 s, and
  then get `too many requests`.
- **A connection's requests of over 32 KiB are let in 16 MiB at a time,** each operation counting for 512 bytes. A request over 64 KiB
  takes one more round trip to its node.
- A JSON body may have 4 MiB, and 30 s to arrive. Bodies share 64 MiB with the default memory, and more get `too many requests`. A request in a stream may have 64 KiB, or that stream takes no more.
- A request's metadata may take 16 KiB.

[limits](limits.md) says why.

## Auth

- Until a token ends, each login gives the same one. Calls that are not served answer `Unimplemented` to anybody.
- A write that also reads, and loses its right meanwhile, gets `request timed out`. No read or watch shows what was written after a revocation returned.
- A refused watch's stream ends with `Unavailable`. Clients resume, and then get `permission denied` or `invalid auth token`.
- In a second a node logs at most 5 refusals of one user, and the next line counts those left out.

The calls by which an outage is seen and mended go by the last rules that the node had, however old. They show no values. They are
`Status`, `Alarm`, `MemberList`, the admin API's listings and profiles, `init` and `recover`.

The check of a get takes 0.25 µs with 3 permissions and 0.4 µs with 50,000; with Auth off, 0.15 µs
(`go test -bench . ./internal/server/auth`, on an AMD EPYC). A node hashes a user's right password once, for about 70 ms, and later
logins take 0.2 ms. Hashing gets at most a quarter of the node's cores, and users, hosts and connections take turns.
[The journal](auth.md#measured) has the figures beside etcd's.

## Replication

A write waits only for the slowest replica that it needs. So on a busy node the others' syncs and acknowledgements, and the leader's notice
that the entry is stable, wait about 8 ms to share a sync or a packet with others (`replica/directack.go`, `outbox/ride.go`).

An entry's outcome holds no values. A write that returns some, such as a Put with `prev_kv`, reads them afterwards from just below its
revision (`wire.Replay`).

A longer reach makes writes quicker, and that reader's reads slower. A majority of voters must still sync each entry. Every reader must still acknowledge a change of plan
or span, and a new leader's first entry. Watches and reads at a given revision go by closings alone, and pass no gate.

Over up to 12 groups, each record lists all the transaction's keys, so that anybody can find the others. Over more, only the record of one key does, the
**home**, so the cost stays in proportion to the keys (`group/home.go`). Whoever meets another of its locks asks the home, and only the home's leader
resolves it early. If a policy confines some of the keys to certain sites, those are
**padded** out to the bounds of their groups, which hides them and locks nothing more (`txn/padding.go`).

Whatever the goal, no step leaves fewer voters or voting sites than the operator's policy needs, and no replica is dropped before its
replacement holds the data. The group waits instead, and says for whom (`base/plan/rule.go`). A group that is founded or
recovered begins with one voter, and takes no client's write until it has enough (`replica/provisional.go`).

A group that shares transactions with others is charged for differing from their plans, since a transaction waits for its slowest group.

## Thin links

A site whose link has been full takes its rate then as its capacity, in that direction, and tells the others. The other direction is presumed
to be as thin, unless it has lately carried more. The model counts the bytes
that each plan would put on the link, and no group takes it past 85%. What a plan adds to a thin uplink must fit four times over. While it is nearly full anyway its bytes have a rising price, and
groups leave in order of what they lose by that. A group may move its leader away, or **spare** the site: its replica there gives up its
roles and is fed with the bandwidth that is left, and the site's clients are served remotely until it has caught up and there is room.

That may be no bandwidth at all, so nothing relies on it. A replica gets the foreground once a merge or a switch has waited 3 s for it. So does a
voter that one more failure would make needed, when it is half a second behind. If that is not enough, writes get four fifths of what it acknowledges
(`replica/flow/throttle.go`). Of four voters, one that is spared gives up its vote instead, since three survive as many failures.

A leader that leaves a full link keeps up its offer for as long as the queue is moving, up to 3 s (`replica/transfer.go`), and does not come back for 10 s. A move
sends nothing across a thin link that it can avoid: a new replica is fed from its own site, and waits up to 6 s to lead, until those behind such links have the entries that its log lacks.

Nothing queues without bound. A leader makes each append from its log when the connection has room, and holds new writes back while a
majority is more than 300 ms behind. A late request is sent again only if it is not known to be in a queue. A replica that is far behind
takes no requests, and catches up from the log or by snapshot, whichever is fewer bytes.

A voter's snapshot has all retained history. A learner's may be **lean**, with the data alone, which leaves a **gap** in its history. So a voter that is far behind a thin link
first gives up its vote, if the policy allows. No entry makes a voter of a replica with a gap (`replica/gap.go`). The gap expires, or a full snapshot closes it if the vote is needed.

## The dashboard

A node records only while a page is open on it, and for ten minutes after, so there is no history from before the first
visit; keep that in Prometheus. It asks every node once a second, over the peer address, and keeps 600 samples in memory.
The interval grows by a second for every 50 nodes or 1,000 groups, whichever is more. Beyond 160 groups, neighbours
share a band, which has the colour of most of its traffic.

The page reads `GET /api/overview?after=MILLISECONDS` and `GET /api/explain?key=KEY`, and changes nothing. While a
replica is waiting it also reads `GET /api/groups?system=true` every 3 s. It loads
nothing from anywhere else.
