# `recover` went by one node's old users and roles

**Fixed, for every change that reached a survivor.**

**Who found it.** A model that read the journal for known faults.

**How it showed.** A node was down while root's password was changed. With the system group down, it then ran `recover` for the old password. After a recovery it could also serve by the old rules, until another node had written its own back.

**The cause.** Each node went by its own copy alone.

**The fix.** Each survivor reports how many changes its copy has had. If they differ, the node that was asked adopts the newest, and checks its caller again, before anything is changed.
Every survivor adopts that copy before the system group is rebuilt.

**Cost.** Two more rounds of calls in such a recovery. A survivor on an older build reports no count, and is not consulted.

**What cannot be fixed.** A revocation that reached no survivor leaves them all as they were without it. Making it wait for every node would let one dead node keep a stolen password valid.

## Status, listings, `init` and `listen`

These went by the node's own copy, however old, even if the node beside it had a newer one.

**The fix.** A node that has no lease on the rules first asks every member for a newer copy, and adopts that (`auth/outage.go`). It asks again after 2.5 s.
While a member is silent, such a call can wait 1 s for that, or 0.25 s with Auth off.

**What cannot be fixed.** A node may reach nobody who knows of a revocation. It then sees just what it would if there had been none, and all the others were down.
In that case it must show its operator the outage, and let them mend it. So it must answer in both. It shows no values. Under TLS the admin port goes by certificates, and not by these rules.

**Tests.** `operating.TestARecoveryGoesByTheNewestRulesOfAnySurvivor`, `operating.TestStatusGoesByTheNewestRulesWithinReach`, `recovery.TestEverySurvivorHasTheNewestRulesBeforeTheSystemGroupIsRebuilt` and `auth.TestANodeThatHasAdoptedARevocationNeverServesWithoutIt`.
`auth.TestANodeThatMissedARevocationShowsThatUserNoStatus` is marked.
