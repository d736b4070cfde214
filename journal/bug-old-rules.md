# `recover` went by one node's old users and roles

**Fixed, for every change that reached a survivor.**

**Who found it.** A model that read the journal for known faults.

**How it showed.** A node was down while root's password was changed. With the system group down, it then ran `recover` for the old password. After a recovery it could also serve by the old rules, until another node had written its own back.

**The cause.** Each node went by its own copy alone.

**The fix.** Each survivor reports how many changes its copy has had. If they differ, the node that was asked adopts the newest, and checks its caller again, before anything is changed.
Every survivor adopts that copy before the system group is rebuilt.

**Cost.** Two more rounds of calls in such a recovery. A survivor on an older build reports no count, and is not consulted.

**What cannot be fixed.** A revocation that reached no survivor leaves them all as they were without it. Making it wait for every node would let one dead node keep a stolen password valid.
`status` and the listings still go by the node's own copy while the system group is down. They must work on a node that reaches nobody, and show no values.

**Tests.** `operating.TestARecoveryGoesByTheNewestRulesOfAnySurvivor`, `recovery.TestEverySurvivorHasTheNewestRulesBeforeTheSystemGroupIsRebuilt` and `auth.TestANodeThatHasAdoptedARevocationNeverServesWithoutIt`.
`auth.TestANodeThatMissedARevocationShowsThatUserNoStatus` is marked.
