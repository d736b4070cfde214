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

**What is left.**

- With no `--sites`, the founder knows only of the nodes that answer. Two empty nodes beside three silent ones look exactly like a
  new cluster of two, so no rule can tell them apart, and likewise a mistyped site from a late one in the first ten minutes. The
  remedy is to make the flag compulsory, which would break every script that runs plain `init`. `TestInitWithoutSitesFoundsNoSecondCluster`
  and `TestAMistypedSiteGetsNoVoteAfterInitWithoutSites` are expected to fail.
- A majority of sites that each have an empty node, while all the nodes with disks are down, passes for a new cluster.
