# One log for each group, whatever its protocol

**Summary.** A group must change its replication protocol with transactions in flight, miss no write, and delay no key
by more than 2 s. We could seal one engine and start another, run several side by side, move the data to its owner, or
keep one Raft log under every protocol. We chose the one log: a protocol is then only a choice of who leads, who votes
and who may read locally. The others lost on arithmetic, and were not built. A switch appends one to three entries,
where moving data would copy 2 TB twice a day. The price is that every site stores and receives everything.

## The problem

Three protocols must hand a group to one another with thousands of transactions in flight, and no
write committed under the old one may be missed by the new one's reads. A switch may delay keys for
at most 2 s, even if the leader dies in the middle of it.

## Options

| design | what a switch has to do | why not |
| --- | --- | --- |
| Three engines, sealed and replaced (as in Delos) | seal, find the tail, install the successor | writes stop for at least two wide-area rounds, and locks and retries must be carried between engines |
| Three engines side by side, each finishing its own transactions | order the engines' commits against each other | that order is a shared log, so this is the next row with more parts |
| Real partitioning, with data only at the owner | copy the data | 2 TB twice a day |
| **One Raft log for life, and a plan in it** | append one to three entries | every site stores and receives everything |

Only the last was built: the others lose on arithmetic, not on anything a measurement could change.
Its cost is real, though. `owner` saves waiting but no bandwidth, which is why standby traffic has a
lane that yields ([transport.md](transport.md)) and a bounded log behind it.

## Decisions inside it

**Apply at stability, change voters at commit.** If state were applied at commit, every read path
would have to hide what is not yet stable. Applying only stable entries makes "the applied state may
be shown to anyone" true without exception, and replies to duplicates, votes and snapshots need no
rule of their own. But Raft will not campaign with a committed change of voters unapplied, and
stability can wait on a dead reader, so Raft is told of voter changes as soon as they commit.

**The goal is in the log too.** A plan holds what is true now and the layout that the group is heading
for. `plan.Next` is a pure function from those to one safe step, and any leader calls it. So a switch
has no coordinator to lose, and "drop an unavailable reader, and take it back" is not a feature: it is
the same function noticing that the plan has drifted from its goal.

**Requests are addressed by their keys.** The starting design had each request carry the epoch that
its sender believed in. But a sender's belief about the plan never matters: the log's order decides
which plan governs a write, and a reader checks its own plan. Only the span can be wrong, and it is
checked on arrival and again when the entry is applied. Epochs still fence everything that is about
plans: readers, releases, descriptors, snapshots and merges.

**The site's own copy is the agent.** The node that a client calls knows only which node of its site
holds the keys. That copy knows the leader from Raft itself, so it re-sends at the instant that the
term changes and not after a timeout, and it sees its site's whole traffic for the controller. The
price is one extra hop inside the site for two thirds of requests.

**No Raft ticks.** Elections follow from one heartbeat between each pair of nodes. In a five-node
run on virtual time, idle groups added no message to the 216 heartbeats a second.

**A split's first leader is not elected.** Every other copy starts at term 2, so only the heir named
in the split can campaign for it, and it counts their votes without asking. That saves two wide-area
round trips on each split.

## Wrong guesses

- *Change one voter at a time, and avoid joint configurations.* Moving an owner's voter to another
  node of the same site passes through four voters, two of them in one site. Lose that site then, and
  the majority is gone for good. Joint changes have no such window, and take two entries either way.
- *A quorum read under a joint plan need ask only the incoming voters.* The model check found the
  counterexample within minutes: a leader can commit the joint entry and a later write together under
  the old voters alone. It now asks a majority of each. See [model-check.md](model-check.md).

## First measurements

On virtual time, with the five regions' delays and 0.5 ms syncs, every write and read under each
protocol took exactly its message path plus one sync. With the leader killed under `rowaa`, the next
write took 1.11 s; with a reader killed, 0.95 s. Local reads went on throughout.
