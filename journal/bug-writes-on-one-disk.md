# Writes were acknowledged on one disk, in a new cluster and after `recover`

**Fixed.** A group that begins with one voter holds clients' writes until they would be on as many disks and sites as its policy asks.

**How it showed.** With `--survive site` and three `--sites`, the founder acknowledged writes alone. In 3 runs of 11, all three nodes were
serving, and the loss of the founder then stopped the cluster until `recover`. After `recover`, the one voter acknowledged writes
while other sites survived, and a second loss took them. The lab had been made to wait for the votes, which hid this.

**The cause.** `host.Found` and `recovery.restart` make plans with one voter, and nothing on the write path looked at the voters.

**The fix.** Those plans are `Provisional`. Their leader holds writes and prepares, and logs a plan without the mark once
`Need.Durable` holds of as much of the policy as the members allow (`replica/provisional.go`). The system group is not held, since nodes
join through it. A new cluster's plans also list the nodes that are `Expected`, and it asks more:

- A majority of the expected sites must have joined, and until then reads are held too. So two clusters that were founded with the
  same sites cannot both answer, unless some site has a node in each.
- It waits up to 15 s more for every site to vote, so that it can lose any one from its first write. `init` and `/readyz` wait too.

The lab no longer waits for votes, nor do the tests after `init`. Those that grow a cluster, or replace a disk, still do.

**A second cause.** Under `--survive site`, with two sites left, the goal gives each two voters and the rule forbids a site a second.
Such a group kept its one voter for good. With writes held, that showed as an outage in `TestDisasters`. A provisional plan now promotes
any learner that brings it nearer its need, whatever the goal (`plan.stopgap`). In seeds without a controller, the simulated operator
now gives a recovered group a goal among the survivors, as the controller does.

**A third cause.** With one site left, that rule kept a group on one voter however many nodes the site had, and the plan was confirmed,
since no more could be attained. A provisional plan whose voters can be in only one site now needs them in only one, so that site's other
nodes vote first. When other sites are added, it keeps those voters until it can have as many elsewhere.

**A fourth cause.** The hold asks only for what the expected nodes allow. So an `init` that only its own node answered acknowledged writes on one disk,
whatever `--survive` said, as did `--sites` with one site. `init` now waits for enough nodes, and then refuses, by the check that `policy set` makes; `--force` does not
override it. A store of one node refuses `--survive`, and a lab refuses one that its topology cannot meet. All of these used to start.

**Tests.** `TestInitWithoutSitesAcknowledgesNoWriteOnOneDisk`, `TestNoClusterIsFoundedThatCannotSurviveWhatItIsTo`,
`TestANewClustersFirstWriteSurvivesTheLossOfOneSite` and `TestAFounderAcknowledgesNoWriteAloneInAClusterOfThreeSites` in
`test/operating`; `lab/sim/provisional_test.go`; `TestDisasters`.

**What it cost.** `init` takes a second or two longer, and 15 s longer if it is forced while a listed site has no node. After `recover` a rebuilt group
serves reads at once, but takes no write until one more replica has its snapshot. If that replica's node is lost too, run `recover`
again. A plan has two new fields, which an older release ignores: it would not hold the writes.

**What is not held.** A cluster that grows, or whose policy is raised, goes on serving with the voters that it has, and shows
`few-voters` if they are too few. Holding its writes would stop it for a whole snapshot, and it is no less safe than it was.
That includes a cluster that was founded on one node with no `--survive`. Nor does a
node that is being drained count as a second disk.
