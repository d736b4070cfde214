# One rule for changing voters and replicas

**Summary.** Three defects lost data or groups with every disk intact, because each piece of code that changed a group's
members had its own idea of how many were enough. We could mend each place again, or enforce one rule where every change
passes. We chose the one rule, in `internal/base/plan/rule.go`. No step may leave fewer voters or sites than the policy
needs (`Policy.Need`); the group waits instead, and says for whom. A node is removed only once every group is shown to
work without it. Safety decided this, and no measurement. Simulation found one hole in the rule, and then none in 4,000
runs.

## The defects

Each test fails at 15a2309.

| how it showed | cause | test |
| --- | --- | --- |
| `--sites` named two sites that were cut off. The group dropped two healthy voters, and one node acknowledged writes alone. | Placement skips a site whose nodes are all down, and `plan.Next` went wherever the goal said. | `sim.TestAPolicyThatNamesSitesWhichAreDownWaitsForThem` |
| `--survive node` on two nodes and one gave two voters, so one lost disk stopped the group. | The policy was accepted by a count of nodes, and placed by a rule that gave two sites equal votes. | `sim.TestThreeNodesInTwoSitesSurviveANode` |
| Two of an owner's three voters booted before their volumes were mounted. The group never served again. | Each took over its name and had its old ID removed, with no look at any group. | `faults.TestTwoVotersThatBootWithEmptyDisksKeepTheirIDs` |
| Found by looking for siblings: `merge` put keys that must survive a site under three voters in one. | A merge gives keys the left neighbour's plan, and only the controller's merges heeded policies. | `sim.TestAMergeDoesNotPutKeysUnderTooFewSites` |

## Where the rule lives

Goals come from placement, from merges and from moves, each on a roster that may be stale. Two earlier bugs of this kind
([bugs.md](bugs.md)) were each mended where the goal was made. A third such mend would have left the next one open, so
the rule went where every plan passes. Placement may now ask for too little, and lost two special cases: keeping a voter
that is down, and padding the voters with absent ones. `plan.Next` lost its own tests of readiness.

The leader asserts the rule again as it proposes a plan. A follower cannot: it has another roster, and does not know who
has caught up. For the same reason the simulation judges proposals and not applied entries. It uses the proposer's roster,
its own table of needs, and what the nodes really have on their disks.

A group's need is the most that any of its keys needs, since it holds several policies until it has split.

## What counts

- **Voters are counted twice.** If only the live ones counted, a group would give up the vote of a node that is
  restarting. If all did, five voters could shrink to three of which one is dead. Neither count may fall.
- **A voter that lags still counts,** if it has caught up under this leader before. Otherwise a thin link would hold
  up every switch. A new voter must have caught up.
- **A group that is short** may take a step that brings it nearer, or move a vote within its site. At first any step
  that was no worse would do. `chaos` then saw a group with one voter removed give up both its healthy voters for two
  others, because two is no fewer than two.
- **The end of a joint configuration is never refused.** Raft has no other way out of one.
- **A learner that is down stays until its replacement has caught up,** where it used to go first. The exception is to make
  room for a site's third replica, since half of all the replicas must survive a site to end a reader's lease. A removed
  replica stays too, which keeps the advice true to wait until `nodes` no longer lists it.

## Taking over a name

An empty disk may be a lost one or an unmounted one, and the node cannot tell. Removing its old ID cannot be undone. So
each group's leader reports which replicas it can count on, and they must be a majority of both halves of the applied and
the pending plan, and half of the replicas. The leader must also have lost touch with the old ID, or it could still give it
a vote. `remove` now uses the same check. Its own went by one node's heartbeats, took an unknown node for a live one, and
overlooked outgoing voters.

- **Two takeovers must not each count on the other.** The plan was to compare the roster's stamp. Then the nodes of a
  wiped site would conflict with each other, and rejoin one at a time. The commit instead compares the records of the
  replicas that it counted on, and the nodes of a wiped site are never among those.
- **Any group that is down stops every takeover.** Its reachable replicas could be asked whether the ID is one of theirs,
  but they are a minority and may be out of date. `recover` or `remove --force` ends the wait.
- **A real disk that returns after a takeover** takes the name back from the ID in between, by the same check. Its files are
  set aside only then.

A takeover does leave its groups a voter short until the new ID is filled. The disk was gone already, so no rule can help
that, and `groups` shows it.

On a lab of 15 nodes, on a busy machine, one run each: a wiped site of three nodes served again after 1.9 s, and after 4.9 s
when the wipe followed a power cut of every node.

## Operators in the simulation

Seeds now change `survive` and `sites`, set goals of one or two voters, drain and remove nodes, and boot nodes on the wrong
mount. Unlike a wipe, none of these asks first whether it is safe. The exception is that no wrong mount starts while an old
disk is about, as the two could be a majority. The simulation shares the check of a takeover with the server, but not the
transaction, which `membership.TestTwoTakeoversThatCountOnEachOtherDoNotBothPass` covers.

They found one hole in the new rule, in 2 seeds of 1,200. A leader whose roster had not heard of a replacement took it for
a node of no site, and dropped the replica that it was to replace. A leader now waits until it knows every node concerned.
Three more seeds failed by a fault in the check, which took a replica for empty while a snapshot was replacing it.

4,000 further seeds had 15,678 changes of policy, 12,649 goals with too few voters, 5,516 wrong mounts, 1,230 takeovers and 69
removals, and no broken rule. One failed the two-second bound, at 2.12 s, in repeated elections with no change of members.

A later seed found an older bug. A node that had been paused for 40 s took a waiting heartbeat, which had come by a detour, for
a round trip of that length, and put off its next election for 80 s. One sample now raises the estimate to a second at most:
`liveness.TestAHeartbeatThatWaitedOutAPauseIsNotTakenForALongDetour`.

Five planted bugs are each caught within 54 seeds. `take-over-a-needed-name` had not been caught when we stopped it after several minutes, as
it showed only if a group was then stuck. Each removal is now judged as it happens.

## What is left

- A group that waits does not look for a third way. If one of its old voters then fails, it is not replaced from a site
  that the new policy forbids.
- The system group has the default need, even where other keys must survive two sites. It is under `quorum`, so every site votes.
