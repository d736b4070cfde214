# The journal

Each file is one decision: the problem, the options with their numbers, what was chosen, and what went wrong on the
way. It records what was true when it was measured; [docs/](../docs/architecture.md) says what is true now.
If you read three, read [single-log](single-log.md), [switching-rule](switching-rule.md) and [results](results.md).

## Staying right

| file | what it decided |
| --- | --- |
| [single-log](single-log.md) | A group keeps one Raft log under every protocol, so a switch is a few entries and moves no data. |
| [leases](leases.md) | A lease belongs to a node's session and not to a group, so idle groups cost nothing. |
| [three-hops](three-hops.md) | Acknowledgements also go to the writer's copy, which saves a write one crossing. |
| [transaction-steps](transaction-steps.md) | Each group judges its share of every comparison, which is enough for etcd's exact meaning. |
| [commit-across-groups](commit-across-groups.md) | A transaction has committed once all its votes are stable: one round, and no logged decision. |
| [aborts](aborts.md) | Only a logged refusal aborts a transaction, and "not applied" rests on that or on one counter. |
| [preflight](preflight.md) | No transaction takes locks if one of its groups is down, or if it has too many. |
| [revisions](revisions.md) | A revision is a clock reading with a floor in each group, and there is no sequencer. |
| [membership](membership.md) | An ID is never used with other files than those that made its promises. |
| [old-disks](old-disks.md) | A restarted voter recovers what it may have forgotten from the others, or waits for them. |
| [founding](founding.md) | Only `init` founds a cluster, once every node that it can find says it has none; a new site is asked for. |
| [outages](outages.md) | Replicas say what they wait for, and listings and backups go on without the groups that are down. |
| [checksums](checksums.md) | Replicas compare checksums through their log, and one that differs has its state replaced but keeps its log. |
| [changing-voters](changing-voters.md) | One rule bounds every change of voters and replicas, so a wrong goal or an unmounted disk costs only a wait. |
| [recovery](recovery.md) | When a majority is gone for good, the survivors fence it, and the best replica starts a new era alone. |
| [backup](backup.md) | A backup is an ordinary client that reads at one revision, which the roster holds for it. |

## Choosing plans

| file | what it decided |
| --- | --- |
| [model](model.md) | Which terms price a plan, and how near their predictions come. |
| [link-capacity](link-capacity.md) | A site learns its link's capacity from its own queue; plans are priced in bytes, and a group may spare a thin site. |
| [shared-transactions](shared-transactions.md) | Groups that share requests pay for differing from each other; how far each workload is from its limit, and why. |
| [switching-rule](switching-rule.md) | A plan must earn its switch in a ledger, so lasting changes are followed and swings are not. |
| [splitting](splitting.md) | Groups are cut where samples show that the mix of traffic changes. |
| [reservations](reservations.md) | A leader asks a site for room before it moves there, and a handover survives slow turns. |
| [placement](placement.md) | A node that holds too much gives it to its neighbours, and there is no master. |

## Staying quick under strain

| file | what it decided |
| --- | --- |
| [contention](contention.md) | Reads across groups take no locks, and writers queue by age. |
| [failover](failover.md) | How a failover was cut to under 0.7 s, without suspecting anybody sooner. |
| [bounds](bounds.md) | How the tail on contended keys was cut, in three passes, and what is left. |
| [overload](overload.md) | A busy node finishes work before it starts more, and refuses by lateness. |
| [limits](limits.md) | An entry's work and an answer's memory each have one budget, so no client stalls the rest. |
| [paging](paging.md) | Nodes and replicas remember how much of a range is left, so paging is linear and its counts stay exact. |
| [feeding-followers](feeding-followers.md) | A leader makes each append when its lane has room, admits what its link carries, and can leave a full one. |
| [retries](retries.md) | A request that is only queued is not sent again; over a thin link it waits at its origin; a lagging site goes straight to the leader. |
| [catching-up](catching-up.md) | Over a thin link, snapshots go one at a time, resume after losses, and leave out history that others keep. |
| [cut-links](cut-links.md) | Packets go round a cut link through a third node, so the protocol need not know of one. |
| [ailing](ailing.md) | A node judges its own disk; slow, flapping and half-deaf nodes are routed around. |

## Inside a node

| file | what it decided |
| --- | --- |
| [event-loop](event-loop.md) | One goroutine takes the host's turns; who waits at each bound; how syncs are spaced. |
| [turn-order](turn-order.md) | A turn syncs and sends before it applies; ten other changes were measured in pairs, and lost. |
| [log-storage](log-storage.md) | All of a node's logs share one flat file, and not Pebble. |
| [versions](versions.md) | How versions are laid out in Pebble, cached and collected. |
| [range-deletes](range-deletes.md) | Each range deletion is stored once, and scans remember and jump runs of deleted keys. |
| [retention](retention.md) | Snapshots carry history unless the writes outrun them, and a replica that lacks it asks the others. |
| [full-disks](full-disks.md) | A node keeps a reserve; its groups' leaders refuse puts, and it gives its replicas away. |
| [cold-reads](cold-reads.md) | A read that misses the cache leaves the loop, so it holds up no other. |
| [large-values](large-values.md) | Flushes are paced, so documents do not delay small writes; where the bytes go. |
| [value-once](value-once.md) | A heap that writes a large value once halves the disk's bytes, but was not finished and is left out. |
| [ocean-relay](ocean-relay.md) | Entries are relayed only from behind a thin uplink: elsewhere that shortens no wait, and later batches cost some. |
| [transport](transport.md) | Our own framing over TCP, in lanes, with bulk traffic yielding. |
| [packet-loss](packet-loss.md) | A lossy path that is not congested gets UDP with parity, since any retransmission is too late. |
| [cpu](cpu.md) | Where the CPU goes, and which savings were real. |
| [dashboard](dashboard.md) | Any node gathers the cluster's picture, and only while somebody watches. |

## How we know

| file | what it holds |
| --- | --- |
| [model-check](model-check.md) | The holes that the Spin models found in the design. |
| [simulation](simulation.md) | How the production code runs on virtual time, and what that cannot see; links with capacity, and the collapse reproduced. |
| [knobs](knobs.md) | Seeds draw their own small bounds and timeouts; four checks that had been weakened, and what they showed. |
| [audit](audit.md) | Each promise checked from outside, under faults, with the results. |
| [chaos-operators](chaos-operators.md) | `shapeshift chaos` judges changes and the keys that keep a majority, fails what it did not test, and has operators act during faults. |
| [review-of-restarts](review-of-restarts.md) | Two lost writes and three endless waits, found by reading the rollback check, the policies and `init`. |
| [review-of-limits](review-of-limits.md) | Small requests that a node multiplied past its budgets, found by reading them. |
| [test-changes](test-changes.md) | Every change to a test since 15a2309, and whether it made the test weaker. |
| [second-audit](second-audit.md) | The same with operators, recovery and hostile clients: what held, and what is open. |
| [long-runs](long-runs.md) | Every long run of `shapeshift chaos`, and how it ended. |
| [repair](repair.md) | How disks are broken from outside, and how long repairs take. |
| [first-use](first-use.md) | What following the guides as a new user found. |
| [outside-review](outside-review.md) | The 17 defects that fresh eyes found, where each is told, and what fixing them cost. |
| [bugs](bugs.md) | Every bug: how it showed, its cause, and the test that now catches it. |
| [delaying-network](delaying-network.md) | The lab's delays come from a proxy for each site, which needs no privileges. |
| [benchmark](benchmark.md) | How the load is paced, and every answer checked in 8 bytes a row. |
| [results](results.md) | What each workload costs, beside the fixed protocols and etcd. |
| [thin-links](thin-links.md) | Every run behind capped links, with packet loss, and at twice the night's rate. |
| [scale](scale.md) | What many nodes, many groups and large data cost, and what broke. |
