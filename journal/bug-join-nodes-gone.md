# Nodes waited for ever for `join` nodes that had been removed

**Fixed in part.** A wiped node now rejoins by itself; a cluster's only member still waits after a restart, but says so, and one command ends it.

**A wiped node** follows a member that calls it only if every `--join` node answers that it is empty, since the caller may be in a
cluster that the machine has left. Retired nodes never answer. Now it asks the caller for its membership. If that has a member of this
name and site, a silent address that only removed members have had is not waited for: `--join` was written for that very cluster.
Names are resolved, so an address may be spelt otherwise than it was advertised. If such a name is gone, or leads to another machine, the node waits, and its log names the caller to add.
The tests are `TestAWipedNodeRejoinsOnceItsJoinNodesAreRetired` and `TestAWipedNodeRejoinsThoughItsJoinSpellsARetiredAddressOtherwise`.

**The only member,** after `recover` or drains, waited for its `--join` addresses, while `status` and `recover` advised `init`.
The wait has to stay. Copy that disk, grow the cluster again, and start the copy while the others are out of reach: it has the same
files and hears the same silence, and would serve stale data. So `status`, `/readyz` and the log now say what it waits for, and
`shapeshift recover --yes` ends that. The tests are `TestTheOnlySurvivorOfARecoveryCanRestart` and
`TestAClustersOnlyMemberSaysHowToEndItsWaitAfterARestart`. `TestAClustersOnlyMemberServesUnaidedAfterAReboot` and `TestAClustersOnlyMemberServesUnaidedAfterARestart` are expected to fail.

Starting at once after a restart of the process alone was tried, and [undone](bug-only-members-original.md), because it could split the store.

**What it costs.** One command at each restart of such a member, until the cluster grows or its `--join` is taken away.

**The wait once did not show** in a full run of the tests, though it did in 14 runs of 14 afterwards. There was no log, so the cause is not proven. The node starts if its `--join` addresses answer, and
empty nodes of a test in another process may have taken those ports. Every test now [reserves its ports](bug-test-ports.md), and the marked one is marked as depending on a race.
