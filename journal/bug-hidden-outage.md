# In a total outage `groups` and `/readyz` said that all was well

**Fixed.** Every replica now says when its group's majority rests on a voter that acknowledges nothing yet, and `/readyz` waits until a node counts as a voter.

The outage itself is [the wait after a restart](bug-restart-outage.md). This is about hiding it, and about causing it.

## How it showed

**It was hidden.** One of three voters is down, and a follower restarts while the leader stays up. No read or write is served. Yet `groups` listed a live leader, and nothing down or waiting,
and `/readyz` was 200. Only the restarted node's log named the cause. With one such group among healthy ones, `backup`
failed after two minutes and saved nothing.

**It could be caused.** `/readyz` was 200 before a node's replicas counted as voters. If a second node crashed at that
moment, requests timed out until it was back: 8 of 8 runs.

## The cause

A leader took every voter that was alive for part of its majority, and the census believes a leader. Readiness looked at the node's own check and its peers, and never at a replica.

## The fix

- A replica notes which voters are asking it about the log. If the rest are no majority, and a voter is down, it reports `disk-check` and names that one. `groups`, `backup` and the log
  all go by that. A voter in that wait asks the learners as well, so that they know.
- A node all of whose replicas of users' keys have been stuck for 2 s takes a census, and another every 3 s. It is unready while every group is down, and after a start until it knows better. It takes more than its own replicas to show
  that, since it may serve other keys through other nodes.
- After a start, `/readyz` waits until each replica that votes has passed its check, and for any half of a split that a snapshot skipped. It does not wait for a replica that needs a node which is down, or
  beyond a minute with no progress. gRPC's health and `status` do not wait at all, as the node serves its clients meanwhile.

## The tests

In `test/operating`: `TestAnOutageIsNotHiddenByALeaderThatKeepsItsPlace`, `TestOneGroupThatWaitsLeavesItsNodesReadyAndABackupPartial` and `TestANodeThatIsReadyCountsAsAVoter`.
The script `replica/testdata/restart` has the leader's and the learner's view, and `node.TestTheWaitForReplicasToCountEnds` the bounds.

`TestAFounderWithAnEmptyDiskFoundsNoSecondCluster` used to wait for a node to log `serving` while every group was down. It now checks that the node does so only after the recovery.

## What it cost

- A node is ready later, by as long as its voters take to catch up.
- In an outage of every group, every node is unready, so a load balancer sends clients nowhere.
- A voter that waits for one that is down sends a query to each learner every 400 ms. No format has changed.

## What is left

- A node with no replica of users' keys stays ready in an outage of every group. So does any node while one of its groups only lacks a leader.
- A node that has joined with an empty disk is ready before it has replicas. `groups` shows when it has.
- For about a second after a voter has passed its check, a follower can report `disk-check` wrongly if another voter fails. So can the leader of a group that takes no write.
- SIGTERM does not wait for a peer that is still asking. It is `/readyz` that makes a rolling restart safe.

**A bug that the fix caused.** A node logged only its first reason for not serving, which was now the outage. So it never said that it was waiting for its clock to be checked, or how to end that.
It now logs each new reason. `operating.TestANodeWhoseClockIsUncheckedSaysSoUntilItIsRecovered` failed until it did.
