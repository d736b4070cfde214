# `policy set`, `nodes --wait` and `/readyz` succeeded before they were true

**Fixed.** Found by models testing policies and rolling restarts.

**How it showed.**

- `policy set --survive two-sites` returned while three voters still acknowledged writes. 38 to 68 later writes then went with two sites.
- After a warm restart `/readyz` passed at once. The next stop of a rolling restart stalled writes for 3 to 8 s.
- `/readyz` also passed after a minute with no progress, and on the empty first node of a new site.
- `nodes --wait` counted only the moves that had begun.

**The cause.** Each had its own idea of "done". `policy set` looked only at `--sites`. `/readyz` looked only at the node's own checks for an old disk, and a replica cannot know how much it has missed.

**The fix.** `census/standing.go` judges what a group's leader says, in one place, and all three wait on that. A leader's status now names the replicas that are behind.

- *Protected:* the voters of the applied plan, old and new, and of any later plan in the log, meet the policy's need. The entry that ends a joint configuration is committed by the new majority, so earlier writes are covered too. `policy set` also waits until the leader and a majority have heard of the policy, since only they take no step back.
- *Settled:* it has split where the policy changes, and has the sites, copies and protocol that the policy names. `policy set` does not wait for `--copies` or `--protocols`, on which no write's safety rests, but says that the groups are still moving.
- *Not fragile:* it is protected, and every voter keeps up.

Each group need be seen so only once. In a large, busy cluster some voter is always 200 ms behind, so one census of all might never pass.

`/readyz` has no patience any more. It does without a learner that a full disk or a thin link holds up, if the group is not fragile. Otherwise a site behind a thin link would be taken out of its load balancer for as long as the link was full. It still leaves out groups that need a node which is down, or a set of pods that start in order could never start.

**Tests.** `TestNoWaitEndsBeforeARestartedVoterHasCaughtUp`, `TestARaisedPolicyIsInForceWhenItsCommandReturns`, `TestWhatANodeThatHasStartedWaitsFor` and `TestAGroupIsProtectedOnlyOnceItsOldVotersHaveGone`.

**Cost.** A node that starts takes a census of all groups, and then asks about those that are left. With over 512 groups the first one calls every member. That has not been measured on hundreds of nodes.

## A new disk that is too small

Taking out the timer left one wait with no end. A model testing the fix gave a node an empty disk with no room for a learner's copy, and it was never ready, though the voters were sound. The wait for groups to replace its old replicas now ends when it has no room, and the groups that need it are still awaited: `TestANodeWhoseNewDiskIsTooSmallIsReadyIfItsGroupsCanDoWithoutIt`.

## Beside an old leader

**Fixed.** A model testing this fix found that it did nothing while a group's leader runs v0.3.0, which does not say who is behind. With 100 MB to catch up, an upgraded node was ready in 0.6 s, and the next stop stalled writes for 9.8 s.

We first thought that the follower could not tell by itself. A heartbeat's commit index is capped at what it has, and an idle group sends nothing. Waiting for every leader to be new would stop the upgrade at its first node.

But a follower can ask for its leader's notice, which says how far the log is stable, and v0.3.0 answers that. So until the upgrade is finalized, a voter also waits until it has applied all that a notice called stable, within a second of that notice. Learners are left out, since the next stop does not need them.
The test is `TestAVoterJudgesForItselfWhetherItHasCaughtUpBeforeAnUpgradeIsFinalized`. It costs a message for each voter that is still behind, each time that the node looks.

On real processes, beside two nodes of v0.3.0, a node had 60 MiB to catch up at 100 Mbit/s. It had been ready in 0.4 s, and a put after the next stop was refused. It was now ready in 6.2 s, and that put took 20 ms. That was one run of each.
