# Membership: founding, joining and coming back

**Summary.** A node's ID stands for its votes, log entries and leases, so no crash, wipe or restore may let the ID be
used with other files. Each ID therefore has its own directory, and a wiped node joins under a new one. The list of
members could be one record, or a key for each member, or those keys and one common key that orders all changes. We
chose the last, by reasoning, since it alone lets nodes join at once and still orders every change. In a trial, 99 nodes
that started together all had IDs within 4.7 s.

A node's ID is its Raft ID in every group, so it stands for everything that the node has promised: votes, entries,
leases. The aim was that no sequence of crashes, wipes and restored disks lets an ID be used with files other than the
ones that made those promises, and that none of it needs an operator.

## Ordering rosters

Members and policies are records in the system group, and each node gossips a copy, the roster. A node takes a roster
only if its `Revision` is higher, so two different rosters must never share one.

The first plan was one key for each member and policy, never deleted, with the highest `Modified` as the revision. It
is wrong for this store. Revisions rise for each key, but two transactions that share no key may get the same revision,
or get them out of order. The second of two joins could then leave the highest revision unchanged, and nodes that had
heard of the first would ignore it for good.

| option | joins at once | revision |
| --- | --- | --- |
| one record for the whole roster, compare and swap | one wins each round trip; the rest start again | right |
| a key each, highest `Modified` | no conflicts | can repeat |
| a key each, and a put of one common key that is never compared | no conflicts | right |

We took the third. A blind put conflicts with nothing, but makes every pair of changes share a key. It also lets
policies be really deleted, and turns the system leader's check every 2 s from a scan into one comparison. An
operator's changes do compare the common key, since they are checked against the whole roster.
`TestHundredsJoinAtOnce` joins 300 nodes through a store that gives the lowest revision that the rules allow and loses
a fifth of its answers. With real processes on the five regions, 99 nodes started at once all had IDs within 4.7 s, on a
busy machine. That cluster did not then settle: the lab's proxy ran out of file descriptors.

## Joining

The member that is asked picks the ID, at random from two bytes' worth, and the transaction checks that it is new. A
counter would make every join conflict with every other. The applicant sends a random token, kept in its name's record,
so calls that are repeated, or hedged through several members, give one ID.

We meant to save the ID before asking, so that a crash could resume the join. That is a state that a restored disk
could bring back long after the ID had been used. Instead nothing is saved until the cluster has answered; a crash in
between wastes an ID, which the next attempt removes like any other holder of the name.

A name that is taken is taken over, because that is what a wiped node looks like. It is refused only if the holder
answers a call at another address. At first the member asked went by its heartbeats instead. That needed a 3 s wait, in
case the holder had only just died, and in a large cluster most members have no heartbeats with the holder at all: two
nodes given one name would have kept replacing each other.

## One directory for each ID

An ID's identity, log and store are made in `next/` and renamed into place together, and the ones before become
`previous/`. So a part that is missing was lost, and was not merely yet to be made. That matters most for the store:
peers notice a missing log by its mark, but a whole log beside an empty store looks perfectly current. A retired ID is
also marked on disk, so that a restart does not get a second try with peers that may have forgotten.

Old data is moved only after the cluster has accepted the new ID, and the latest such copy is kept. If a majority has
been rolled back, nobody is accepted, and nothing is touched.

## The founder

This was not enough, and has been replaced: see [founding](founding.md).

The founder is started without `--join`, and its unit file will say so for ever. Two of its disks are dangerous:

- **An empty one** would found a second cluster on the first one's address.
- **A copy from when it was alone** has a roster with no other member, so it needs nobody's word to serve old data.

In both cases it listens for 1.2 s first. Members dial a dead peer ten times a second, and such a knock sends it to
join, or to fetch the roster. With `--join`, a node whose roster has only itself waits until those addresses answer.

What stays undetectable: a founder with one of those two disks, without `--join`, that no member can reach during that
second. Giving every node `--join` once the cluster exists closes it.

## Listing groups

No node has a list of groups, and following them end to start takes a round trip each: 17 minutes for 10,000 groups at
100 ms. The admin API asks about the first key, the middle and the end of every gap that is left, 512 at a time, and
starts from the node's directory. In `TestCensusTakesFewRoundTrips`, 10,000 groups take 35 round trips with decimal keys and
37 with hashed ones, and 20 once the directory has them.

## A node that serves is not yet a voter

The test that loses three disks in turn failed in several runs on a busy machine, with the system group
stopped for good. The plans showed why. The second node had come back and every listing looked whole, but
in the system group its new copy was still a standby and its old ID still voted. Losing the third disk then
lost the majority. No answer was wrong, but an operator would have made the same mistake, as `groups` leaves
out the system group and `nodes` left out removed IDs. `nodes` now lists a removed ID until no group has a
copy on it. The test, unchanged, then passed 24 runs of 24.
