# Which copies are missing, and why

`census.Tally` answers that from a leader's status and the membership. `nodes`, `nodes --wait`, `groups`, the metric `shapeshift_missing_copies` and the dashboard all go by it.

## The problem

A model testing operations added a site whose one node had room for a third of the data. Nothing said so. `nodes` counted the replicas in the groups' plans, and a declined snapshot only told the leader to wait.
Later `nodes` said that the rest was "to come", for ever.

`nodes --wait` had two ways to return early, both found by reading. A new site had nothing incoming until each leader had put it in a goal. And a dead node's replicas counted only if the node that was asked
exchanged heartbeats with it, which in a large cluster it seldom does.

## Options

| option | result |
| --- | --- |
| A new reason for a replica to wait | Not built. A group has one such reason at a time, and an earlier release refuses to decode one that it does not know. |
| Ask every node for its replicas | Not built. That is a call to each member for each scrape, and it cannot tell why a copy is absent. |
| **The leader's view** | Chosen. It already has who holds the data and who is heard, and heartbeats already say who has no room. One field is added to a group's status. |

A copy is due on each node of the plan or its goal, and in each site that the policy permits and that has an active node, or in the sites that were chosen if the copies are limited.

## What it does not do

- **`/readyz` stays 200 on a node without room,** and adds a line. The node serves every key, and failing it would take it from its load balancer and stop a rolling restart for good.
  That line comes from the node's own disk, since a probe must call no other node. The wait of a node that replaces an old disk still has its own rule, `census.Succession`.
- A group with no leader is reported as down, and its copies as unknown.
- A site that lacks a second or third replica of a group, or a voter of the system group, shows only once the leader has chosen the node.
- A leader of an earlier release reports a node without room as `copying`.
