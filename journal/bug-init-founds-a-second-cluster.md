# `init` founded a second cluster beside a silent majority

**Fixed in part.** `init --sites` needs an empty node in most of those sites; `init` with no `--sites` can still found a second cluster.

**How it showed.** After a power cut the two nodes that `--join` named booted before their volumes were mounted. Their `/readyz`
suggested `init`. It was accepted, with the right five `--sites`, and two sites of five then said that a saved key was absent.

**The cause.** The founder asked only the addresses that `--join` led to, and those may all be empty.

**The fix.** A waiting node remembers who has applied to it lately, and names them to a founder, which asks them too. `init` refuses
until a node in a majority of `--sites` has answered that it is empty. `--force` overrides that, but the cluster then
[answers no client](bug-writes-on-one-disk.md) until such a majority has joined. That also settles two `init`s that meet only at a node
which restarts between them: where each site has one node, at most one of the two clusters serves. A node with a disk no longer
mentions `init`, and an empty one first says to check the mounts.

**Tests.** `TestInitFoundsNoSecondClusterWhileMostSitesAreSilent` and `TestAFounderAsksTheNodesThatAreApplying`.
`TestANewSiteWaitsForAnOperator` founded two sites with one of them up. It now sees that refused, and then gives `--force`.

**What it cost.** Most sites must be up for `init`. A greeting has one more field.

**With no `--sites`.** Any site could join for ten minutes, so a mistyped one got a vote. Now the sites are those that answer `init`, which first listens
for two seconds. It refuses, and asks for `--sites`, on any sign of more nodes: a silent address that only an applicant's `--join` names, an applicant that has gone
quiet, or a call from a member to any of the nodes, however long ago. The cost is those two seconds, and that a site whose nodes all start later needs `site add`.
The tests are `TestAMistypedSiteGetsNoVoteAfterInitWithoutSites`, `TestInitWithoutSitesRemembersAMembersCall` and `TestInitWithoutSitesWaitsForANodeThatOnlyACallerKnowsOf`.

**When the first cluster comes back.** A node refuses all clients once it is called from a majority of the sites of another cluster, which has more sites than its own and
a member with its name and site (`node/rival.go`). That lasts until it restarts. Fewer callers may be left over from a cluster that is gone, so they stop nothing. The cost falls on a machine that is
taken from a running cluster into a smaller new one under the same name and address: it must be removed from the old one. The test is `TestASecondClusterAnswersNobodyOnceTheFirstIsBack`.

**What is left.**

- With no `--sites`, two empty nodes that name only each other, beside three that have been silent since those started, have the same flags, the same disks and the same messages as a new cluster of two.
  So any rule that founds the one founds the other, and it gives wrong answers until the others are back. The only remedy is to make the flag compulsory, which would break every script that runs
  plain `init`. `TestInitWithoutSitesFoundsNoSecondCluster` is expected to fail. Likewise a mistyped site that is up at a plain `init` is one of its sites.
- A majority of sites that each have an empty node, while all the nodes with disks are down, passes for a new cluster, even with the right `--sites`.
  It then says that saved keys are absent. `TestInitFoundsNoSecondClusterWhileMostSitesAreUnmounted` is expected to fail.
