# `init` founded a second cluster beside a silent majority

**Fixed.** `init` needs `--sites`, an empty node in every one of them, and no note of an earlier cluster on any node that it asks.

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

**Why that was not enough.** A node wrote nothing outside its data directory, so one without its volume had the same flags, files and messages as on its first day. Any rule that founded
a new cluster founded a second one when every site had such a node. And with no `--sites`, a mistyped site said just what a real one would. No more listening could help. It took evidence from outside the volume.

| option | result |
| --- | --- |
| Ask every node, and not one in each site | All of them may be unmounted. |
| A charter: a cluster ID in every node's flags, and a secret that `init` uses up | Not built. A script that makes a new charter founds a second cluster too, and a founder that crashes burns the secret, which means reconfiguring every node. |
| **`--sites` is required, and each member keeps a note in `--state-dir`** | Chosen. Only scripts that run plain `init`, or empty a cluster and found it again at the same paths, have to change. |

The note is written before the node first takes part. An empty node names its noted cluster to a founder, which refuses without `--replace` and that ID. `--force` does not override it.
The file is named after the data path alone. The first design added the node's name, but a node without `--name` takes its name from the very volume that is missing.
A member that cannot write its note does not start: a warning would have left the old unit file, which has no writable home, unprotected.

It costs one small synced file in a node's life, and nothing on any request. The two seconds of listening are gone. `TestInitWithoutSitesFoundsNoSecondCluster`,
`TestAMistypedSiteThatIsUpAtInitWithoutSitesGetsNoVote` and `TestInitFoundsNoSecondClusterWhileEverySiteIsUnmounted` were marked as failing, and pass. Some tests named above [have new names](test-changes.md).

**What is left.** Machines that have lost the note too are new machines, and the older checks are all that guards them. A store of one node has no `init` and keeps no note, so like etcd it starts empty on an empty directory.
