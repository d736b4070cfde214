# The journal

Each file is one decision: the problem, the options with their numbers, what was chosen, and what went wrong on the
way. It opens with a summary, and records what was true when it was measured; [docs/](../docs/architecture.md) says what
is true now. Below the summaries the older entries use some older words, which [old-words](old-words.md) translates.
"We" are the language models that built the store. A "second model" is one that tested or read code which it had not written.
If you read three, read [single-log](single-log.md), [switching-rule](switching-rule.md) and [results](results.md).

## Staying right

| file | what it decided |
| --- | --- |
| [single-log](single-log.md) | A group keeps one Raft log under every protocol, so a switch is a few entries and moves no data. |
| [leases](leases.md) | A lease belongs to a node's session and not to a group, so idle groups cost nothing. |
| [three-hops](three-hops.md) | Followers also acknowledge to the writer's replica, which saves a write one WAN hop. |
| [transaction-steps](transaction-steps.md) | Each group evaluates its share of every comparison, which is enough for etcd's exact semantics. |
| [commit-across-groups](commit-across-groups.md) | A transaction has committed once all its prepare records are stable: one round, and no logged decision. |
| [one-key-list](one-key-list.md) | Over many groups, one prepare record lists the keys and each part has only its own operations, so a transaction's cost is linear. |
| [aborts](aborts.md) | Only a logged refusal aborts a transaction, and "not applied" rests on that or on one counter. |
| [preflight](preflight.md) | No transaction takes locks if one of its groups is down, or if it has too many. |
| [revisions](revisions.md) | A revision is a timestamp that each group keeps rising, and there is no sequencer. |
| [cluster-time](cluster-time.md) | A node follows its own wall clock unless a majority of the sites outvotes it, and stamps from its own share of the revisions. |
| [snapshot-reads](snapshot-reads.md) | Every read is a snapshot at a timestamp, in two rounds at most, and takes no lock. |
| [closings](closings.md) | Leaders close revisions outside the log, up to a ceiling that their successors stamp above. |
| [watch](watch.md) | Watches share feeds of changes, which follow keys at the nearest replicas and release what every one has resolved. |
| [membership](membership.md) | A node's ID is never used with other files than those that hold its votes and entries. |
| [pool-of-revisions](pool-of-revisions.md) | Half of the revisions are divided among the members that a cluster has, and not those that it might have. |
| [warm-restarts](warm-restarts.md) | A process that restarts on a machine that stayed up needs only a majority, and no copy of its disk can pass for it. |
| [vouching](vouching.md) | The system group vouches for such a restart in all of a node's groups at once. |
| [old-disks](old-disks.md) | A restarted voter may have been restored from an old disk, so it recovers from the other voters, or waits for them. |
| [membership-lease](membership-lease.md) | A majority of the system group grants each node a lease, so given-up nodes stop, and no outage waits for every member. |
| [founding](founding.md) | Only `init` founds a cluster, once every node that it can find says it has none; an operator must add each new site. |
| [outages](outages.md) | Replicas say what they wait for, and listings and backups go on without the groups that are down. |
| [checksums](checksums.md) | Replicas compare checksums through their log, and one that has diverged has its state replaced but keeps its log. |
| [row-checksums](row-checksums.md) | A sum goes with each row from its coordinator to each read; what a replica does on a mismatch, and why damage must not be copied. |
| [changing-voters](changing-voters.md) | One rule bounds every change of voters and replicas, so a wrong goal or an unmounted disk costs only a wait. |
| [withheld-writes](withheld-writes.md) | A recovery neither drops nor applies the writes that no survivor knows to be committed. It holds them for the operator. |
| [keys-in-doubt](keys-in-doubt.md) | After a recovery, the keys that may lack their part of a transaction are held until an operator accepts them. No commit waits for that. |
| [new-store](new-store.md) | Survivors without the system group's majority found a new store, on new client ports. The old one serves again if its majority wakes. |
| [recovery](recovery.md) | When a majority is gone for good, the survivors fence it, and the best replica restarts its group as the only voter. |
| [erasing](erasing.md) | A quiet node frees what it has collected, and a barred site rewrites every file that could share the barred bytes. |
| [erasing-everywhere](erasing-everywhere.md) | A barred site says that it has erased keys only when no file has them, and destroys no only copy to get there. |
| [operators-faults](operators-faults.md) | Restarts, logs, settings, certificates, restores and new addresses: what went wrong for an operator, and what was chosen. |
| [auth](auth.md) | Each node judges from a leased copy of the users and roles, and a revocation waits until every copy has it or has lapsed. |
| [revocations](revocations.md) | A revocation waits until every node has passed the last write by the old rules, whatever the clocks say, and counts from a silent node's last poll. |
| [etcd-leases](etcd-leases.md) | A lease is a few rows, and one node in each site watches for its expiry. |
| [lease-keepers](lease-keepers.md) | A renewal is a read at the node that the lease's timer names, and outages do not count against a lease. |
| [ending-leases](ending-leases.md) | A large lease goes in pieces and a crowd in its own batches, by one reaper at a time. The stall was a quadratic check of locks. |
| [orphans-in-history](orphans-in-history.md) | After a recovery, nodes look in the history for a key that had outlived its lease, and refuse those revisions. |
| [cost-of-watches](cost-of-watches.md) | 100,000 watches and 100,000 leases take up to about a core, and on six cores raised the mean by 3% to 74%, against a goal of 5%. |
| [gateway](gateway.md) | etcd's generated JSON handlers call the services in the process, as the HTTP client. |
| [backup](backup.md) | A backup is an ordinary client that reads at one revision, which it pins against garbage collection. |
| [parallel-backups](parallel-backups.md) | Nodes write and ingest pieces of a backup, as repeatable tasks made of ordinary reads, feeds and transactions. |
| [cordons](cordons.md) | A restore loads into keys that a log entry has cordoned, as tables, and opens or wipes them by a vote. |
| [restore-into-a-cordon](restore-into-a-cordon.md) | A restore ranks both revisions on disk, loads leased keys last, and has the users of its moment. |
| [restore-protocol](restore-protocol.md) | Superseded. A restore stakes a claim first, only creates keys, and leaves a receipt for each batch. |
| [bug-barred-learner-after-recovery](bug-barred-learner-after-recovery.md) | A recovered group drops a learner that it may never fill. |
| [bug-unheard-incoming-voter](bug-unheard-incoming-voter.md) | A rollback check hears or deposes the new voters of a plan that may be committed. |
| [bug-carried-add-counts-twice](bug-carried-add-counts-twice.md) | A recovery finds a stored add by a carried resolve too. |
| [bug-lost-part-reopened](bug-lost-part-reopened.md) | `doubt accept --apply` serves only the keys that it can mend, and takes adds from only one log. |
| [bug-refused-grant](bug-refused-grant.md) | A recovery drops a grant that may have been refused, and still applies a revocation. |
| [bug-late-unlock](bug-late-unlock.md) | An `Unlock` deletes only the write that it read while its caller was waiting. |

## Choosing plans

| file | what it decided |
| --- | --- |
| [model](model.md) | How a plan's latency is predicted, and how near the predictions come. |
| [link-capacity](link-capacity.md) | A site learns its link's capacity from its own queue; plans are priced in bytes, and a group may stop waiting for a site whose link is full. |
| [shared-transactions](shared-transactions.md) | Groups that share requests are charged for choosing different plans; how far each workload is from its ideal latency, and why. |
| [switching-rule](switching-rule.md) | A plan earns credit for the latency that it would have saved, so lasting changes are followed and oscillations are not. |
| [controller-lag](controller-lag.md) | A plan need not last if the operations that it affects are plainly new. |
| [runs](runs.md) | Neighbouring groups with like traffic are priced as one; what else thousands of groups cost. |
| [many-groups](many-groups.md) | Thousands of groups on busy nodes: fallbacks for a run that is refused room, spills, and restarts. |
| [ranges](ranges.md) | Groups grow to 4 GiB and are copied in pieces; busy neighbours merge; no cut parts a counter from its rows. |
| [splitting](splitting.md) | Groups are split where samples show that the mix of traffic changes. |
| [bulk-loads](bulk-loads.md) | Ranges ahead of a load are split off and dealt round each site; new keys are paced by the slowest replica. |
| [copies](copies.md) | A group in three sites of five keeps to its home and that site's neighbours on a ring; large groups are evened out to a tenth. |
| [reservations](reservations.md) | A leader reserves capacity at a site before it moves there, and a leader transfer survives saturated nodes. |
| [placement](placement.md) | A node with too much load moves replicas to its neighbours, and there is no master. |

## Staying quick under load and faults

| file | what it decided |
| --- | --- |
| [contention](contention.md) | Reads across groups take no locks, and writers queue by age (wound-wait). |
| [shared-locks](shared-locks.md) | Bounded adds, and contended overwrites, share a hot key's lock. |
| [failover](failover.md) | How a failover was cut to under 0.7 s, without suspecting anybody sooner. |
| [bounds](bounds.md) | How the tail latency on contended keys was cut, in three passes, and what is left. |
| [one-admission](one-admission.md) | Each request is admitted once, at its origin, by its cost, into a window that follows goodput. |
| [overload](overload.md) | Admission control: a busy node finishes work before it starts more, and refuses the requests that have queued too long. |
| [limits](limits.md) | An entry's work and an answer's memory each have one budget, so no client stalls the rest. |
| [paging](paging.md) | Nodes and replicas remember how much of a range is left, so paging is linear and its counts stay exact. |
| [link-scheduler](link-scheduler.md) | One delay-based window for thin links was tried and not kept; writes are throttled by what a voter acknowledges, and snapshots have their own lane. |
| [feeding-followers](feeding-followers.md) | Flow control: a leader makes each append when there is room to send it, admits only what its link carries, and can move off a full one. |
| [retries](retries.md) | A request that is only queued is not sent again; over a slow link it waits at its origin; a lagging site goes straight to the leader. |
| [catching-up](catching-up.md) | Over a slow link, snapshots go one at a time, resume after losses, and leave out history that others keep. |
| [snapshot-rate](snapshot-rate.md) | Snapshots are paced only on a node that is short of CPU or disk. |
| [moving-bytes](moving-bytes.md) | What held back loads, restores and rebuilds: their windows, cells that were dealt again, and TCP taken for a full link. |
| [cut-links](cut-links.md) | Packets go round a cut link through a third node, so the protocol need not know of one. |
| [ailing](ailing.md) | A node judges its own disk; nodes that are slow, flapping or partly cut off count as degraded, and are routed around. |

## Inside a node

| file | what it decided |
| --- | --- |
| [redesign](redesign.md) | Protocol packages return what happened, and are tested where they live. |
| [formats](formats.md) | The codec numbers its fields as protobuf does, so formats change without a flag day. |
| [cluster-version](cluster-version.md) | Two releases run side by side until the operator finalizes, which marks every disk before anything new is used. |
| [oldest-version](oldest-version.md) | Only version 14 upgrades live. An older store counts as version 14 once all its nodes have been stopped. |
| [away-notes](away-notes.md) | Why a rebooted voter need not wait for one that was already down, and the waiver for when it must. |
| [front-end](front-end.md) | Our own gRPC server gives a small call no goroutine, and never waits for a client; one node beside etcd. |
| [event-loop](event-loop.md) | One goroutine runs a node's protocol; who waits when a queue is full; how syncs are spaced. |
| [node-and-shard](node-and-shard.md) | The replicas are in a package apart from the node; what still ties them to its thread. |
| [forked-steps](forked-steps.md) | A busy node runs its replicas on several threads, by fork and join, and not in loops of their own. |
| [permits](permits.md) | A get of one key passes through no loop, here or at a neighbour; the striped cache beneath it. |
| [pledges](pledges.md) | With `--clock-error`, a reader's promise to wait stands in for its acknowledgement. Either true clocks or even routes keep that safe. |
| [kernel-clock-error](kernel-clock-error.md) | `--clock-error=auto` takes its bound from the kernel, and makes no pledge when that cannot be trusted. |
| [reaches](reaches.md) | The model divides one trip between a pledged group's writes and far reads, by lags that the nodes measure. |
| [turn-order](turn-order.md) | An iteration of the event loop syncs and sends before it applies; ten other changes were measured, and lost. |
| [log-storage](log-storage.md) | All of a node's logs share one flat file, and not Pebble. |
| [versions](versions.md) | How multi-version data is laid out in Pebble, cached and garbage-collected. |
| [range-deletes](range-deletes.md) | Each range deletion is stored once, and scans remember and jump runs of deleted keys. |
| [whole-voters](whole-voters.md) | Every voter has all retained history, and only a learner is sent a snapshot without it. Backfill is gone. |
| [holds](holds.md) | A hold on history is a record in the system group, and a node collects only as of its last read of those. |
| [catching-up-a-watch](catching-up-a-watch.md) | A watch that is behind reads its history in order of key, and sorts the events in a file. |
| [retention](retention.md) | Snapshots carry history unless the writes outrun them, and a replica that lacks it asks the others. |
| [full-disks](full-disks.md) | A node keeps a reserve of space; its groups' leaders refuse puts, and its replicas move to other nodes. |
| [cold-reads](cold-reads.md) | A read that misses the cache leaves the event loop, so it holds up no other. |
| [beyond-memory](beyond-memory.md) | What data far larger than memory costs; entries that miss the cache get a job; the size of indexes. |
| [large-values](large-values.md) | Flushes are paced, so large values do not delay small writes; where the bytes go. |
| [value-once](value-once.md) | A heap that writes a large value once halves the disk's bytes, but was not finished and is left out. |
| [ocean-relay](ocean-relay.md) | Followers relay entries only for a leader with little outgoing bandwidth: elsewhere that saves no latency, and longer batches add some. |
| [transport](transport.md) | Our own framing over TCP, with a connection for each class of traffic, and bulk traffic yielding. |
| [flusher](flusher.md) | One goroutine makes the small writes to all peers; what the packets are. |
| [wake-ups](wake-ups.md) | Whoever brings an input runs a short iteration; the day's fixed costs, and what did not cut them. |
| [day-ledger](day-ledger.md) | The measured day against the simulated one, by phase and stream; why a get was left as it is. |
| [memory-size](memory-size.md) | A node takes half of its machine, and its cache grows as it fills. |
| [five-large-nodes](five-large-nodes.md) | Why five nodes collapsed at 1.5 times the rate: the unforked part of the loop, and then the generator. |
| [packet-loss](packet-loss.md) | A lossy path that is not congested gets UDP with parity, since any retransmission is too late. |
| [cpu](cpu.md) | Where the CPU goes, and which savings were real. |
| [cheap-write](cheap-write.md) | The Raft library stays, and is told only what it must decide on; an entry is one allocation. |
| [night-disk](night-disk.md) | The night's swings are a shared disk's; busy nodes move fewer replicas, and flushes do not wait for the log. |
| [night-steps](night-steps.md) | A write's excess time is waiting for cores, not for the protocol; followers do without the Raft library, and resolves go straight to leaders. |
| [carried-resolves](carried-resolves.md) | A commit's resolve rides in the leader's next entry, which halves a batch's entries and barely moves the CPU; no scan grows with a group. |
| [reads-past-the-site](reads-past-the-site.md) | A get goes straight to the reader that the site's replica has just used. |
| [store-tuning](store-tuning.md) | Fewer sweeps and compactions take a third off a put; checkpoints count rows, and history expires across restarts. |
| [garbage](garbage.md) | A store tolerates 3% of garbage, and what it has lately overwritten. |
| [night-with-few-logs](night-with-few-logs.md) | The whole benchmark against 1b7a7205: no quicker, and its night can collapse. What to try next. |
| [cost-of-moves](cost-of-moves.md) | The night's collapse was snapshots that cost four times their bytes. An import now writes its values once. |
| [values-in-the-log](values-in-the-log.md) | Under heavy writes the store borrows the log's segments, and a value is written once. |
| [sorted-backlog](sorted-backlog.md) | Pebble gets rows in large, sorted batches. |
| [cache-misses](cache-misses.md) | A replica and its entries are prefetched, since a miss that waits for another costs eight that overlap. |
| [slack](slack.md) | Syncs and packets that no write is waiting for share later ones. |
| [held-appends](held-appends.md) | Appends that no write waits for share packets, and Go's monitor thread sleeps longer; a beat saved next to nothing. |
| [pollers](pollers.md) | Two threads read a node's connections as coroutines, so a packet wakes one thread and not two; a ledger of one operation. |
| [huge-program](huge-program.md) | The program's code has huge pages too. |
| [queueing-delay](queueing-delay.md) | Admission and the controller go by how long work waits for the loop and the disk; a shorter line failed more operations. |
| [classes](classes.md) | Batch work starts at a pace that follows the nodes' queues; it protects the mean, and not wholly the 99th percentile. |
| [dashboard](dashboard.md) | Any node gathers the cluster's picture, and only while somebody watches. |
| [kubernetes](kubernetes.md) | The binary is its own probe, and a member's note has its own volume; what was and was not tried. |
| [thresholds](thresholds.md) | The constants and corner cases that the manual leaves out. |

## How we know

| file | what it holds |
| --- | --- |
| [exact-oracle](exact-oracle.md) | The benchmark remembers every write, since forgetting one made it report stale reads that had not happened. |
| [model-check](model-check.md) | The holes that the Spin models found in the design. |
| [simulation](simulation.md) | How the production code runs on virtual time, and what that cannot see; links with capacity, and the collapse reproduced. |
| [test-time](test-time.md) | Why CI took 30 minutes: waiting, long tests that ended last, and a leak. Huge pages and profile-guided builds did not help. |
| [planted-bugs](planted-bugs.md) | All 186, in one build, with the seed or test that catches each. One no longer compiled, and four got new tests. |
| [knobs](knobs.md) | Each simulated run draws its own small limits and timeouts; four checks that had been weakened, and what they showed. |
| [audit](audit.md) | Each promise checked from outside, under faults, with the results. |
| [chaos-operators](chaos-operators.md) | `shapeshift chaos` judges changes and the keys that keep a majority, fails what it did not test, and has operators act during faults. |
| [chaos-restores](chaos-restores.md) | `shapeshift chaos` restores a prefix amid its faults, and checks that `doubt accept --apply` loses no withheld write. |
| [review-of-restarts](review-of-restarts.md) | Two lost writes and three endless waits, found by reading the rollback check, the policies and `init`. |
| [review-of-limits](review-of-limits.md) | Small requests that a node multiplied past its budgets, found by reading them. |
| [test-changes](test-changes.md) | Every change to a test since 15a2309, and whether it made the test weaker. |
| [second-audit](second-audit.md) | The same with operators, recovery and hostile clients: what held, and what is open. |
| [third-audit](third-audit.md) | Snapshot reads gave no wrong answer in five million operations, but the 2 s bound was broken on contended keys. |
| [fourth-audit](fourth-audit.md) | Each of the listed promises against a million answers under faults: which were kept, and which broken. |
| [fifth-audit](fifth-audit.md) | The same twice more, on later fixes, with long outages, slow disks, floods and outrun replicas. |
| [sixth-audit](sixth-audit.md) | All 66 promises, now with power cuts, wrong clocks, clean stops and real etcd. Nine are broken. |
| [seventh-audit](seventh-audit.md) | All 66 again, on later fixes. Twelve are broken, three of them only on a starved machine. |
| [eighth-audit](eighth-audit.md) | 63 of them on the last fixes, with disks in memory. Ten are broken; an old disk after a long cut now needs an operator. |
| [ninth-audit](ninth-audit.md) | 88 of 94, with Watch, Auth, upgrades and new stores. Nine are broken; long outages now end unaided, and restarts beside a dead node do not. |
| [tenth-audit](tenth-audit.md) | 78 of 103, with warm restarts, leases, the gateway, batches and threads. Four are broken; a crash beside a dead node now ends unaided, and a reboot does not. |
| [eleventh-audit](eleventh-audit.md) | 69 of 110, with pledges, overload, bulk loads, backups to a directory and a rolling upgrade. Five were broken, and three of those got fixes. |
| [twelfth-audit](twelfth-audit.md) | 119 of 122, with slewed clocks, the guides and a new user's first steps. Seven were broken, and no answer was wrong. |
| [thirteenth-audit](thirteenth-audit.md) | 140 of a longer list of 191, before most of the fixes since 74f1ac49. Thirty-three were broken. |
| [fourteenth-audit](fourteenth-audit.md) | 168 of those, after the first fixes. Eleven were broken. |
| [fifteenth-audit](fifteenth-audit.md) | 189 of those, after more fixes. Ten were broken. |
| [sixteenth-audit](sixteenth-audit.md) | 165 of those, after more. Fourteen were broken. |
| [seventeenth-audit](seventeenth-audit.md) | 61 of those, with withheld writes and the new revocations. Two were broken, and both got fixes. |
| [backup-leads](backup-leads.md) | What became of each suspected bug in backups and restores. |
| [lease-leads](lease-leads.md) | The same for leases, locks and clients. |
| [contradictions](contradictions.md) | Seventeen places where the documents of 74f1ac49 disagreed, and what became of each. |
| [suite-failures](suite-failures.md) | Each test that has failed unexpectedly since then, and why. |
| [long-runs](long-runs.md) | Every long run of `shapeshift chaos`, and how it ended. |
| [hour-of-chaos](hour-of-chaos.md) | A later hour: one lost write, and late requests and slow pins during refills. |
| [repair](repair.md) | How tests inject disk faults from outside the server, and how long repairs take. |
| [first-use](first-use.md) | What following the guides as a new user found. |
| [outside-review](outside-review.md) | The 17 defects that an outside review found, where each is described, and what fixing them cost. |
| [bugs](bugs.md) | Every bug: how it showed, its cause, and the test that now catches it. |
| [bug-*](bugs.md#one-file-each) | One file for each later bug, fixed or open. That page lists them all. |
| [cost-of-fixes](cost-of-fixes.md) | What those fixes cost the benchmark. |
| [cost-of-v0.2.1](cost-of-v0.2.1.md) | What the fixes since 74f1ac49 cost it. |
| [delaying-network](delaying-network.md) | WAN delays on one machine come from a proxy for each site, which needs no privileges. |
| [benchmark](benchmark.md) | How the load is paced, and every answer checked in 8 bytes a row. |
| [cost-of-redesigns](cost-of-redesigns.md) | What whole voters, the membership lease and the other changes since 376ec710 cost the benchmark, together. |
| [full-rate](full-rate.md) | The main workload at its full rate on one machine, beside 376ec710: every run. |
| [results](results.md) | Each workload's latency, beside the fixed protocols and etcd. |
| [thin-links](thin-links.md) | Every run behind capped links, with packet loss, and at twice the night's rate. |
| [scale](scale.md) | What many nodes, many groups and large data cost, and what broke. |
| [night-after-cheaper-moves](night-after-cheaper-moves.md) | The whole day against 1b7a7205, once moves no longer fill the disk: every run. |
| [where-the-time-goes](where-the-time-goes.md) | The main job beside its limit, phase by phase, and what holds the nodes back. |
| [rehearsals](rehearsals.md) | 640 GB on 40 machines, what broke, and the recipe for 2 TB. |
| [real-size](real-size.md) | The full rate on 100 machines with 15,000 groups, and three times the rate on 15. |
