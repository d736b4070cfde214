# The journal

Read the journal to learn why the store is as it is, or whether an idea has been tried. Each file is one decision: the problem, the options with their numbers, what was chosen, and what went wrong on the way.
If you read three, read [single-log](single-log.md), [switching-rule](switching-rule.md) and [results](results.md).

An entry records what was true when it was written, and [the manual](../README.md#the-manual) says what is true now. One about code that has since been deleted says **Superseded** in its first line, and has a † here.
Older entries use some [older words](old-words.md), and may cite tests that were later [renamed or replaced](test-changes.md).
"We" are the language models that built the store. A "second model" is one that tested or read code which it had not written.

[Replication and transactions](#replication-and-transactions) · [Revisions, reads and history](#revisions-reads-and-history) · [Choosing protocols, and placing groups](#choosing-protocols-and-placing-groups) · [Members, restarts and failover](#members-restarts-and-failover) · [Damage, recovery and backups](#damage-recovery-and-backups) · [etcd's API, leases and Auth](#etcds-api-leases-and-auth) · [Overload](#overload) · [The network, and slow links](#the-network-and-slow-links) · [Storage](#storage) · [The event loop, and CPU](#the-event-loop-and-cpu) · [The code, upgrades and operating](#the-code-upgrades-and-operating) · [Measurements](#measurements) · [Testing](#testing) · [Bugs and reviews](#bugs-and-reviews) · [Audits](#audits)

## Replication and transactions

| Entry | What it says |
| --- | --- |
| [single-log](single-log.md) | A group keeps one Raft log under every protocol, so a switch is a few entries and moves no data. |
| [leases](leases.md) | A lease belongs to a node's session and not to a group, so idle groups cost nothing. |
| [three-hops](three-hops.md) | Followers also acknowledge to the writer's replica, which saves a write one WAN hop. |
| [pledges](pledges.md) | With `--clock-error`, a reader's promise to wait stands in for its acknowledgement. Either true clocks or even routes keep that safe. |
| [reaches](reaches.md) | The model divides one trip between a pledged group's writes and far reads, by lags that the nodes measure. |
| [kernel-clock-error](kernel-clock-error.md) | `--clock-error=auto` takes its bound from the kernel, and makes no pledge when that cannot be trusted. |
| [transaction-steps](transaction-steps.md) | Each group evaluates its share of every comparison, which is enough for etcd's exact semantics. |
| [commit-across-groups](commit-across-groups.md) | A transaction has committed once all its prepare records are stable: one round, and no logged decision. |
| [one-key-list](one-key-list.md) | Over many groups, one prepare record lists the keys and each part has only its own operations, so a transaction's cost is linear. |
| [aborts](aborts.md) | Only a logged refusal aborts a transaction, and "not applied" rests on that or on one counter. |
| [preflight](preflight.md) | No transaction takes locks if one of its groups is down, or if it has too many. |
| [contention](contention.md) | Reads across groups take no locks, and writers queue by age (wound-wait). |
| [shared-locks](shared-locks.md) | Bounded adds, and contended overwrites, share a hot key's lock. |
| [carried-resolves](carried-resolves.md) | A commit's resolve rides in the leader's next entry, which halves a batch's entries and barely moves the CPU; no scan grows with a group. |
| [bounds](bounds.md) | How the tail latency on contended keys was cut, in three passes, and what is left. |

## Revisions, reads and history

| Entry | What it says |
| --- | --- |
| [revisions](revisions.md) | A revision is a timestamp that each group keeps rising, and there is no sequencer. |
| [cluster-time](cluster-time.md) | A node follows its own wall clock unless a majority of the sites outvotes it, and stamps from its own share of the revisions. |
| [pool-of-revisions](pool-of-revisions.md) | Half of the revisions are divided among the members that a cluster has, and not those that it might have. |
| [closings](closings.md) | Leaders close revisions outside the log, up to a ceiling that their successors stamp above. |
| [snapshot-reads](snapshot-reads.md) | Every read is a snapshot at a timestamp, in two rounds at most, and takes no lock. |
| [permits](permits.md) | A get of one key passes through no loop, here or at a neighbour; the striped cache beneath it. |
| [reads-past-the-site](reads-past-the-site.md) | A get goes straight to the reader that the site's replica has just used. |
| [paging](paging.md) | Nodes and replicas remember how much of a range is left, so paging is linear and its counts stay exact. |
| [watch](watch.md) | Watches share feeds of changes, which follow keys at the nearest replicas and release what every one has resolved. |
| [catching-up-a-watch](catching-up-a-watch.md) | A watch that is behind reads its history in order of key, and sorts the events in a file. |
| [holds](holds.md) | A hold on history is a record in the system group, and a node collects only as of its last read of those. |
| [retention](retention.md) † | Snapshots carry history unless the writes outrun them, and a replica that lacks it asks the others. |
| [whole-voters](whole-voters.md) | Every voter has all retained history, and only a learner is sent a snapshot without it. Backfill is gone. |

## Choosing protocols, and placing groups

| Entry | What it says |
| --- | --- |
| [model](model.md) | How a plan's latency is predicted, and how near the predictions come. |
| [switching-rule](switching-rule.md) | A plan earns credit for the latency that it would have saved, so lasting changes are followed and oscillations are not. |
| [controller-lag](controller-lag.md) | A plan need not last if the operations that it affects are plainly new. |
| [shared-transactions](shared-transactions.md) | Groups that share requests are charged for choosing different plans; how far each workload is from its ideal latency, and why. |
| [runs](runs.md) | Neighbouring groups with like traffic are priced as one; what else thousands of groups cost. |
| [many-groups](many-groups.md) | Thousands of groups on busy nodes: fallbacks for a run that is refused room, spills, and restarts. |
| [splitting](splitting.md) † | Groups are split where samples show that the mix of traffic changes. |
| [ranges](ranges.md) | Groups grow to 4 GiB and are copied in pieces; busy neighbours merge; no cut parts a counter from its rows. |
| [placement](placement.md) | A node with too much load moves replicas to its neighbours, and there is no master. |
| [dealing-writes](dealing-writes.md) | Written groups are cut by day into a part for each node of a site, so the night's writes fall evenly. |
| [reservations](reservations.md) | A leader reserves capacity at a site before it moves there, and a leader transfer survives saturated nodes. |
| [copies](copies.md) | A group in three sites of five keeps to its home and that site's neighbours on a ring; large groups are evened out to a tenth. |
| [bulk-loads](bulk-loads.md) | Ranges ahead of a load are split off and dealt round each site; new keys are paced by the slowest replica. |

## Members, restarts and failover

| Entry | What it says |
| --- | --- |
| [founding](founding.md) | Only `init` founds a cluster, once every node that it can find says it has none; an operator must add each new site. |
| [membership](membership.md) | A node's ID is never used with other files than those that hold its votes and entries. |
| [membership-lease](membership-lease.md) | A majority of the system group grants each node a lease, so given-up nodes stop, and no outage waits for every member. |
| [missing-copies](missing-copies.md) | One function says which of a group's copies are missing and why, for the commands, the metrics and the dashboard. |
| [changing-voters](changing-voters.md) | One rule bounds every change of voters and replicas, so a wrong goal or an unmounted disk costs only a wait. |
| [failover](failover.md) | How a failover was cut to under 0.7 s, without suspecting anybody sooner. |
| [losing-the-hub](losing-the-hub.md) | Why losing the central site at night can hold requests for over 2 s: a successor that is short of processor time. |
| [ailing](ailing.md) | A node judges its own disk; nodes that are slow, flapping or partly cut off count as degraded, and are routed around. |
| [old-disks](old-disks.md) | A restarted voter may have been restored from an old disk, so it recovers from the other voters, or waits for them. |
| [warm-restarts](warm-restarts.md) | A process that restarts on a machine that stayed up needs only a majority, and no copy of its disk can pass for it. |
| [vouching](vouching.md) | The system group vouches for such a restart in all of a node's groups at once. |
| [away-notes](away-notes.md) | Why a rebooted voter need not wait for one that was already down, and the waiver for when it must. |
| [outages](outages.md) | Replicas say what they wait for, and listings and backups go on without the groups that are down. |

## Damage, recovery and backups

| Entry | What it says |
| --- | --- |
| [checksums](checksums.md) | Replicas compare checksums through their log, and one that has diverged has its state replaced but keeps its log. |
| [remnants](remnants.md) | A node drops a key only for a newer copy, or on the word of its group's majority. |
| [row-checksums](row-checksums.md) | A sum goes with each row from its coordinator to each read; what a replica does on a mismatch, and why damage must not be copied. |
| [recovery](recovery.md) | When a majority is gone for good, the survivors fence it, and the best replica restarts its group as the only voter. |
| [withheld-writes](withheld-writes.md) | A recovery neither drops nor applies the writes that no survivor knows to be committed. It holds them for the operator. |
| [keys-in-doubt](keys-in-doubt.md) † | After a recovery, the keys that may lack their part of a transaction are held until an operator accepts them. No commit waits for that. |
| [new-store](new-store.md) | Survivors without the system group's majority found a new store, on new client ports. The old one serves again if its majority wakes. |
| [orphans-in-history](orphans-in-history.md) | After a recovery, nodes look in the history for a key that had outlived its lease, and refuse those revisions. |
| [compacted-after-a-recovery](compacted-after-a-recovery.md) | Why recent revisions of an idle group read as compacted after `recover`. |
| [backup](backup.md) † | A backup is an ordinary client that reads at one revision, which it pins against garbage collection. |
| [parallel-backups](parallel-backups.md) † | Nodes write and ingest pieces of a backup, as repeatable tasks made of ordinary reads, feeds and transactions. |
| [cordons](cordons.md) | A restore loads into keys that a log entry has cordoned, as tables, and opens or wipes them by a vote. |
| [restore-into-a-cordon](restore-into-a-cordon.md) | A restore ranks both revisions on disk, loads leased keys last, and has the users of its moment. |
| [restores-as-ordinary-writes](restores-as-ordinary-writes.md) | Records that a restore opens are ordinary versions, and any others are dropped, so no reader of history knows of restores. |
| [restore-protocol](restore-protocol.md) † | A restore staked a claim first, only created keys, and left a receipt for each batch. |

## etcd's API, leases and Auth

| Entry | What it says |
| --- | --- |
| [front-end](front-end.md) | Our own gRPC server gives a small call no goroutine, and never waits for a client; one node beside etcd. |
| [gateway](gateway.md) | etcd's generated JSON handlers call the services in the process, as the HTTP client. |
| [gate](gate.md) | Every call passes one gate, which checks the right and then charges its sender. |
| [etcd-leases](etcd-leases.md) † | A lease is a few rows, and one node in each site watches for its expiry. |
| [lease-keepers](lease-keepers.md) | A renewal is a read at the node that the lease's timer names, and outages do not count against a lease. |
| [unsettled-renewals](unsettled-renewals.md) | A renewal that a node has read keeps its lease until it is made or denied. |
| [ending-leases](ending-leases.md) | A large lease goes in pieces and a crowd in its own batches, by one reaper at a time. The stall was a quadratic check of locks. |
| [auth](auth.md) † | Each node judges from a leased copy of the users and roles, and a revocation waits until every copy has it or has lapsed. |
| [revocations](revocations.md) | A revocation waits until every node has passed the last write by the old rules, whatever the clocks say, and counts from a silent node's last poll. |
| [erasing](erasing.md) | A quiet node frees what it has collected, and a barred site rewrites every file that could share the barred bytes. |
| [erasing-everywhere](erasing-everywhere.md) | A barred site says that it has erased keys only when no file has them, and destroys no only copy to get there. |
| [thresholds](thresholds.md) | The constants and corner cases that the manual leaves out. |

## Overload

| Entry | What it says |
| --- | --- |
| [one-admission](one-admission.md) | Each request is admitted once, at its origin, by its cost, into a window that follows goodput. |
| [streamed-answers](streamed-answers.md) | A large answer is built whole. Sending it in pages lost: a compaction ends it half-way, and the rooms and rehearsals must stay. |
| [queueing-delay](queueing-delay.md) | Admission and the controller go by how long work waits for the loop and the disk; a shorter line failed more operations. |
| [patience](patience.md) | A request has one allowance for waiting, which travels with it. |
| [short-of-cores](short-of-cores.md) | When cores were short the controller added work; leaders now spill only as far as their queue pays for. |
| [slow-machine](slow-machine.md) | A node that queues, and is starved of CPU or works more slowly than the others, gives up its roles. |
| [classes](classes.md) | Batch work starts at a pace that follows the nodes' queues; it protects the mean, and not wholly the 99th percentile. |
| [limits](limits.md) | An entry's work and an answer's memory each have one budget, so no client stalls the rest. |
| [overload](overload.md) † | Admission control: a busy node finishes work before it starts more, and refuses the requests that have queued too long. |
| [retries](retries.md) | A request that is only queued is not sent again; over a slow link it waits at its origin; a lagging site goes straight to the leader. |
| [full-disks](full-disks.md) | A node keeps a reserve of space; its groups' leaders refuse puts, and its replicas move to other nodes. |

## The network, and slow links

| Entry | What it says |
| --- | --- |
| [transport](transport.md) | Our own framing over TCP, with a connection for each class of traffic, and bulk traffic yielding. |
| [flusher](flusher.md) | One goroutine makes the small writes to all peers; what the packets are. |
| [ocean-relay](ocean-relay.md) | Followers relay entries only for a leader with little outgoing bandwidth: elsewhere that saves no latency, and longer batches add some. |
| [cut-links](cut-links.md) | Packets go round a cut link through a third node, so the protocol need not know of one. |
| [packet-loss](packet-loss.md) | A lossy path that is not congested gets UDP with parity, since any retransmission is too late. |
| [link-capacity](link-capacity.md) | A site learns its link's capacity from its own queue; plans are priced in bytes, and a group may stop waiting for a site whose link is full. |
| [feeding-followers](feeding-followers.md) | Flow control: a leader makes each append when there is room to send it, admits only what its link carries, and can move off a full one. |
| [link-scheduler](link-scheduler.md) | One delay-based window for thin links was tried and not kept; writes are throttled by what a voter acknowledges, and snapshots have their own lane. |
| [bounding-deep-buffers](bounding-deep-buffers.md) | A window that kept 100 ms in a deep buffer was tried and not kept: it took a longer route for a queue. |
| [catching-up](catching-up.md) | Over a slow link, snapshots go one at a time, resume after losses, and leave out history that others keep. |
| [log-archive](log-archive.md) | A node that has been away catches up from a log that the others keep on disk, and a snapshot reserves the log behind it. |
| [snapshot-rate](snapshot-rate.md) | Snapshots are paced only on a node that is short of CPU or disk. |
| [moving-bytes](moving-bytes.md) | What held back loads, restores and rebuilds: their windows, cells that were dealt again, and TCP taken for a full link. |
| [starting-a-load](starting-a-load.md) | A load lost a slow start at each new group, and the balancer chased it; short loads still miss their rates. |
| [false-limits](false-limits.md) | A queue is not a full link while the machines' cores are full, or its reader is behind. |

## Storage

| Entry | What it says |
| --- | --- |
| [log-storage](log-storage.md) | All of a node's logs share one flat file, and not Pebble. |
| [versions](versions.md) | How multi-version data is laid out in Pebble, cached and garbage-collected. |
| [range-deletes](range-deletes.md) | Each range deletion is stored once, and scans remember and jump runs of deleted keys. |
| [cold-reads](cold-reads.md) | A read that misses the cache leaves the event loop, so it holds up no other. |
| [beyond-memory](beyond-memory.md) | What data far larger than memory costs; entries that miss the cache get a job; the size of indexes. |
| [large-values](large-values.md) | Flushes are paced, so large values do not delay small writes; where the bytes go. |
| [values-in-the-log](values-in-the-log.md) | Under heavy writes the store borrows the log's segments, and a value is written once. |
| [value-once](value-once.md) † | A heap that writes a large value once halves the disk's bytes, but was not finished and is left out. |
| [store-tuning](store-tuning.md) | Fewer sweeps and compactions take a third off a put; checkpoints count rows, and history expires across restarts. |
| [sorted-backlog](sorted-backlog.md) | Pebble gets rows in large, sorted batches. |
| [garbage](garbage.md) | A store tolerates 3% of garbage, and what it has lately overwritten. |
| [night-disk](night-disk.md) | The night's swings are a shared disk's; busy nodes move fewer replicas, and flushes do not wait for the log. |
| [cost-of-moves](cost-of-moves.md) | The night's collapse was snapshots that cost four times their bytes. An import now writes its values once. |
| [memory-size](memory-size.md) | A node takes half of its machine, and its cache grows as it fills. |

## The event loop, and CPU

| Entry | What it says |
| --- | --- |
| [event-loop](event-loop.md) | One goroutine runs a node's protocol; who waits when a queue is full; how syncs are spaced. |
| [forked-steps](forked-steps.md) | A busy node runs its replicas on several threads, by fork and join, and not in loops of their own. |
| [full-loop](full-loop.md) | Fewer barriers do not relieve a full loop; a cheaper backlog, less work on one thread, and a load that counts the longest task. |
| [one-pass](one-pass.md) | A busy node runs its replicas in one step, and takes more messages at once when it is behind. |
| [turn-order](turn-order.md) | An iteration of the event loop syncs and sends before it applies; ten other changes were measured, and lost. |
| [wake-ups](wake-ups.md) | Whoever brings an input runs a short iteration; the day's fixed costs, and what did not cut them. |
| [pollers](pollers.md) | Two threads read a node's connections as coroutines, so a packet wakes one thread and not two; a ledger of one operation. |
| [slack](slack.md) | Syncs and packets that no write is waiting for share later ones. |
| [held-appends](held-appends.md) | Appends that no write waits for share packets, and Go's monitor thread sleeps longer; a beat saved next to nothing. |
| [cheap-write](cheap-write.md) | The Raft library stays, and is told only what it must decide on; an entry is one allocation. |
| [cheaper-replicas](cheaper-replicas.md) | What a write costs each replica, beside the least; a flat hash table and better prefetches save 2%, and a quarter would need fewer wake-ups. |
| [night-steps](night-steps.md) | A write's excess time is waiting for cores, not for the protocol; followers do without the Raft library, and resolves go straight to leaders. |
| [cache-misses](cache-misses.md) | A replica and its entries are prefetched, since a miss that waits for another costs eight that overlap. |
| [huge-program](huge-program.md) | The program's code has huge pages too. |
| [cpu](cpu.md) | Where the CPU goes, and which savings were real. |

## The code, upgrades and operating

| Entry | What it says |
| --- | --- |
| [redesign](redesign.md) | Protocol packages return what happened, and are tested where they live. |
| [node-and-shard](node-and-shard.md) | The replicas are in a package apart from the node; what still ties them to its thread. |
| [formats](formats.md) | The codec numbers its fields as protobuf does, so formats change without a flag day. |
| [cluster-version](cluster-version.md) | Two releases run side by side until the operator finalizes, which marks every disk before anything new is used. |
| [oldest-version](oldest-version.md) | Only version 14 upgrades live. An older store counts as version 14 once all its nodes have been stopped. |
| [operators-faults](operators-faults.md) | Restarts, logs, settings, certificates, restores and new addresses: what went wrong for an operator, and what was chosen. |
| [dashboard](dashboard.md) | Any node gathers the cluster's picture, and only while somebody watches. |
| [kubernetes](kubernetes.md) | The binary is its own probe, and a member's note has its own volume; what was and was not tried. |

## Measurements

| Entry | What it says |
| --- | --- |
| [benchmark](benchmark.md) | How the load is paced, and every answer checked in 8 bytes a row. |
| [exact-oracle](exact-oracle.md) | The benchmark remembers every write, since forgetting one made it report stale reads that had not happened. |
| [delaying-network](delaying-network.md) | WAN delays on one machine come from a proxy for each site, which needs no privileges. |
| [features](features.md) | Each feature's time on one node beside etcd's, what was mended, and what is still slower. |
| [results](results.md) | Each workload's latency, beside the fixed protocols and etcd. |
| [full-rate](full-rate.md) | The main workload at its full rate on one machine, beside 376ec710: every run. |
| [cost-of-redesigns](cost-of-redesigns.md) | What whole voters, the membership lease and the other changes since 376ec710 cost the benchmark, together. |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes since eb287c6 cost the benchmark. |
| [cost-of-v0.2.1](cost-of-v0.2.1.md) | What the fixes since 74f1ac49 cost it. |
| [cost-of-v0.4.0](cost-of-v0.4.0.md) | What the fixes since 0b4a8d48 cost it: nothing that shows. |
| [night-with-few-logs](night-with-few-logs.md) | The whole benchmark against 1b7a7205, when its night could still collapse. |
| [night-after-cheaper-moves](night-after-cheaper-moves.md) | The whole day against 1b7a7205, once moves no longer fill the disk: every run. |
| [night-settings](night-settings.md) | A slower day that was the host's; settings of the night, and rules against drifting leaders, that gained nothing. |
| [where-the-time-goes](where-the-time-goes.md) | The main job beside its limit, phase by phase, and what holds the nodes back. |
| [day-ledger](day-ledger.md) | The measured day against the simulated one, by phase and stream; why a get was left as it is. |
| [five-large-nodes](five-large-nodes.md) | Why five nodes collapsed at 1.5 times the rate: the unforked part of the loop, and then the generator. |
| [cost-of-watches](cost-of-watches.md) | 100,000 watches and 100,000 leases take up to about a core, and on six cores raised the mean by 3% to 74%, against a goal of 5%. |
| [thin-links](thin-links.md) | Every run behind capped links, with packet loss, and at twice the night's rate. |
| [scale](scale.md) † | What many nodes, many groups and large data cost, and what broke. |
| [real-size](real-size.md) | The full rate on 100 machines with 15,000 groups, and three times the rate on 15. |
| [rehearsals](rehearsals.md) | 210 GB, or 640 with its copies, on 40 machines, four times over: what broke, and the recipe for 2 TB. |
| [two-terabytes](two-terabytes.md) | The whole data set on 380 machines, and the hard cases that it showed. |
| [three-times-the-rate](three-times-the-rate.md) | Fifteen machines hold twice the rate, and nearly three times; faults at night. |

## Testing

| Entry | What it says |
| --- | --- |
| [model-check](model-check.md) | The holes that the Spin models found in the design. |
| [simulation](simulation.md) | How the production code runs on virtual time, and what that cannot see; links with capacity, and the collapse reproduced. |
| [knobs](knobs.md) | Each simulated run draws its own small limits and timeouts; four checks that had been weakened, and what they showed. |
| [planted-bugs](planted-bugs.md) | The deliberate bugs, with the seed or test that catches each. |
| [repair](repair.md) | How tests inject disk faults from outside the server, and how long repairs take. |
| [chaos-operators](chaos-operators.md) | `shapeshift chaos` judges changes and the keys that keep a majority, fails what it did not test, and has operators act during faults. |
| [chaos-restores](chaos-restores.md) | `shapeshift chaos` restores a prefix amid its faults, and checks that `doubt accept --apply` loses no withheld write. |
| [long-runs](long-runs.md) | Every long run of `shapeshift chaos`, and how it ended. |
| [hour-of-chaos](hour-of-chaos.md) | A later hour: one lost write, and late requests and slow pins during refills. |
| [test-time](test-time.md) | Why CI took 30 minutes: waiting, long tests that ended last, and a leak. Huge pages and profile-guided builds did not help. |
| [test-changes](test-changes.md) | Every change to a test since 15a2309, and whether it made the test weaker. |
| [suite-failures](suite-failures.md) | Each test that has failed unexpectedly since then, and why. |

## Bugs and reviews

| Entry | What it says |
| --- | --- |
| [bugs](bugs.md) | Every bug: how it showed, its cause, and the test that now catches it. |
| [bug-*](bugs.md#one-file-each) | One file for each later bug, fixed or open. That page lists them all. |
| [outside-review](outside-review.md) | The 17 defects that an outside review found, where each is described, and what fixing them cost. |
| [review-of-restarts](review-of-restarts.md) | Two lost writes and three endless waits, found by reading the rollback check, the policies and `init`. |
| [review-of-limits](review-of-limits.md) | Small requests that a node multiplied past its budgets, found by reading them. |
| [backup-leads](backup-leads.md) | What became of each suspected bug in backups and restores. |
| [lease-leads](lease-leads.md) | What became of each suspected bug in leases, locks and clients. |
| [contradictions](contradictions.md) | Seventeen places where the documents of 74f1ac49 disagreed, and what became of each. |
| [first-use](first-use.md) | What following the guides as a new user found. |
| [real-clients-under-faults](real-clients-under-faults.md) | Kubernetes, etcd's recipes and the last changes of v0.3.0 lost nothing and gave no wrong answer under faults. |

## Audits

In each audit, a model that wrote none of the store checked [its promises](../test/audit/promises.md) from outside, under faults. Each says which were kept and which broken. From the oldest:
[1](audit.md), [2](second-audit.md), [3](third-audit.md), [4](fourth-audit.md), [5](fifth-audit.md), [6](sixth-audit.md), [7](seventh-audit.md), [8](eighth-audit.md), [9](ninth-audit.md), [10](tenth-audit.md), [11](eleventh-audit.md), [12](twelfth-audit.md), [13](thirteenth-audit.md), [14](fourteenth-audit.md), [15](fifteenth-audit.md), [16](sixteenth-audit.md), [17](seventeenth-audit.md), [18](eighteenth-audit.md), [19](nineteenth-audit.md), [20](twentieth-audit.md).
