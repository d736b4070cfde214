# `init` founded a second cluster beside a silent majority

**Fixed in part.** `init --sites` needs an empty node in every one of those sites; it can still found a second cluster if each has one, and so can `init` with no `--sites`.

**How it showed.** After a power cut the two nodes that `--join` named booted before their volumes were mounted. Their `/readyz`
suggested `init`. It was accepted, with the right five `--sites`, and two sites of five then said that a saved key was absent.

**The cause.** The founder asked only the addresses that `--join` led to, and those may all be empty.

**The fix.** A waiting node remembers who has applied to it lately, and names them to a founder, which asks them too. `init` refuses
until a node in each of `--sites` has answered that it is empty. `--force` overrides that, but the cluster then
[answers no client](bug-writes-on-one-disk.md) until a majority of them have joined. That also settles two `init`s that meet only at a node
which restarts between them: where each site has one node, at most one of the two clusters serves. A node with a disk no longer
mentions `init`, and an empty one first says to check the mounts.

At first a majority of `--sites` was enough. But two unmounted sites of three, with the third down, passed for a new cluster. The refusal also offered
`--force`. It now says not to run `init` if there has ever been a cluster, and for a new one to start the missing nodes. No refusal mentions `--force`.

**Tests.** `TestInitFoundsNoSecondClusterWhileMostSitesAreSilent`, `TestInitFoundsNoSecondClusterWhileMostSitesAreUnmounted`, `TestInitWaitsForTheLastSite` and `TestAFounderAsksTheNodesThatAreApplying`.
`TestANewSiteWaitsForAnOperator` founded two sites with one of them up. It now sees that refused, and then gives `--force`.

**What it cost.** Every site must have a node up for `init`, or it needs `--force`. A greeting has one more field.

**With no `--sites`.** Any site could join for ten minutes, so a mistyped one got a vote. Now the sites are those that answer `init`, which first listens
for two seconds. It refuses on any sign of more nodes: a silent address that only an applicant's `--join` names, an applicant that has gone
quiet, or a call from a member to any of the nodes, however long ago. `--sites` used to override those signs, and no longer does. The cost is those two seconds, that a site whose nodes all start later needs `site add`,
and that an empty node which a dead cluster once called must be restarted.
The tests are `TestAMistypedSiteGetsNoVoteAfterInitWithoutSites`, `TestInitWithoutSitesRemembersAMembersCall` and `TestInitWithoutSitesWaitsForANodeThatOnlyACallerKnowsOf`.

**When the first cluster comes back.** A node refuses all clients once it is called from a majority of the sites of another cluster, which has more sites than its own and
a member with its name and site (`node/rival.go`). That lasts until it restarts. Fewer callers may be left over from a cluster that is gone, so they stop nothing. The cost falls on a machine that is
taken from a running cluster into a smaller new one under the same name and address: it must be removed from the old one. The test is `TestASecondClusterAnswersNobodyOnceTheFirstIsBack`.

**What is left.**

- With no `--sites`, two empty nodes that name only each other, beside three that have been silent since those started, have the same flags, the same disks and the same messages as a new cluster of two.
  So any rule that founds the one founds the other, and it gives wrong answers until the others are back. The only remedy is to make the flag compulsory, which would break every script that runs
  plain `init`. `TestInitWithoutSitesFoundsNoSecondCluster` is expected to fail.
- A mistyped site that is up at a plain `init` is one of its sites, and votes, so one real site has two votes. Its node says just what a real site's would, and only `--sites` could
  tell. `TestAMistypedSiteThatIsUpAtInitWithoutSitesGetsNoVote` is expected to fail.
- With the right `--sites`, it takes all of this: every site has an empty node, every address in those nodes' `--join` is an empty node's, and no node with a disk has reached any of them since they
  started. A node writes nothing outside its data directory, so one without its volume has the same flags and files as on its first day. They exchange the same messages as then, and the command
  is the same, so any rule that founds a new cluster founds this one. Asking for every node would not help, as all of them may be unmounted. It then says that saved keys are absent, and has as many sites
  as the first cluster, so the return of that one does not stop it. The first cluster's disks are untouched. `TestInitFoundsNoSecondClusterWhileEverySiteIsUnmounted` is expected to fail.
- A `--sites` that leaves out the sites which are down is no better than none, and `--force` is the operator's word that there is no cluster.
