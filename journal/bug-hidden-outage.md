# In a total outage `groups` and `/readyz` say that all is well

**Open.** A leader counts a voter that has restarted, and acknowledges nothing yet, as part of its majority; and that node says that it is ready.

The outage itself is [the wait after a restart](bug-restart-outage.md). This is about hiding it, and about causing it.

**It is hidden.** One of three voters is down, and a follower restarts while the leader stays up. No read or write is served. Yet `groups` lists a live leader, and nothing down or waiting,
and `/readyz` is 200. Only the restarted node's log names the cause. With one such group among healthy ones, `backup`
fails after two minutes and saves nothing, where it should be partial. The cause is in `replica/blocker.go`, and `server/census` believes any leader.
The leader already knows who is still asking about its log (`queriedAt`). A trial of 25 lines reported `disk-check` if the rest are no majority, and that mended `groups` and `backup`.
The test is `operating.TestAnOutageIsNotHiddenByALeaderThatKeepsItsPlace`. It does not wait for the backup.

**It can be caused.** `/readyz` is 200 before a node's replicas count as voters, as `ready` in `node/incarnation.go` looks at the node's check and not at theirs. If a second node crashes at that
moment, requests time out until it is back: 8 of 8 runs. A rolling restart by SIGTERM held in 38 of 38, but only because the handover takes time. The fix, not tried, is to be not ready while a
replica's check awaits a node that is alive, and to have SIGTERM wait, within its 5 s, for peers that are still asking. The test is `operating.TestANodeThatIsReadyCountsAsAVoter`.
