# Founding a cluster, and adding a site

**Summary.** The first node founded a cluster whenever it started with an empty disk, so after a power cut it could
found a second one. In a trial it did so within 2.5 s. Such a node could carry on as before, serve alone, wait, or
refuse to start. Now it refuses: every member has `--join` for life, and only `shapeshift init` founds a cluster, once
every node that it can find says that it has none. A new site waits for `shapeshift site add`, so that a mistyped name
gets no vote. Safety decided this, and no measurement.

## The founder could split the brain

The first node was started without `--join`, and an empty disk with those flags meant "found a cluster". Its only guard
was to listen for 1.2 s, in case a member dialled it. After a power cut no member is up yet. On 15a2309 we killed three
nodes, emptied the founder's disk and started it as before: within 2.5 s it was serving, as cluster `b7eeaaae…` where it had
been in `8c6f7a86…`. Any key that it was asked for would have been absent.

The cause is that "this is a new cluster" was a standing setting, when it is true only once. So it became a command.

| a node with `--listen-peer`, no `--join`, and an empty disk | |
| --- | --- |
| founds a cluster, as before | The defect. |
| is a store of one node that takes no members | A founder set up the old way would still say that its keys were absent. |
| waits for `init` | Safe until somebody runs `init`, which would then have nobody to ask. |
| **is refused at the start** | The message says what to give. A disk that knows of no other member is refused too, as it may be an old one. |

`shapeshift node` alone has no peer address, so no other node can ever have joined it, and it stays a store of one node.

## What `init` asks

An operator who sees a node waiting may well run `init` on it. So the node first asks its `--join` addresses, and refuses
if one has a cluster, or is silent: the silent one may be the cluster. The command waits 30 s for them, so a script can start
its nodes and run it at once.

Two `init`s at once need a lock. The first idea was a promise from each node asked, with a lease. That needs a way to
release it, and a founder whose disk stalls can outlast any lease. Instead each node remembers who asked, and tells later
askers, who must ask those too. The second founder is thus led to the first, and sees for itself what became of it. If they see
each other founding, both give up, and try again after a random pause. Following the addresses in the answers also joins up
lists that only meet further on.

## The knock stayed

We expected to delete the listening for members that dial. But a script that gives every node `--join FIRST` gives the
first node only its own address, and a cluster of one has no other to give. With a lost disk such a node has nobody to ask,
and would wait for ever. So it follows a member that knocks, as before. Any node refuses `init` if a member has knocked in the
last 2.4 s. A knock no longer stands between an empty disk and a second cluster, unless every `--join` node has lost its disk.
[A review](review-of-restarts.md) found that those must follow a knock too.

What was left then ([more has been done since](bug-init-founds-a-second-cluster.md)):

- A node whose `--join` names only itself, and which no member can reach, accepts `init`. It would also serve from a disk copied
  before any other node joined. It warns of that setting when it starts empty.
- Who asked is kept in memory. Two founders that meet only at one node can miss each other if that node restarts between them.

## A mistyped site became a voter

On 15a2309, a third node with `--site genao` beside `genoa` and `newark` was a voter within six seconds, and no warning said that
there was a new site. A cluster that seems to survive the loss of a site then has two votes in one.

| option | |
| --- | --- |
| refuse names that are near a known one | `us-east-1` and `us-east-2` are nearer than `genoa` and `genao`. |
| a flag on the first node of a new site | It would be copied with the rest of the settings, and flags are to be the same for life. |
| the sites of the nodes that `init` asks | `--join` names only a few, and others may start late. |
| **a list in the system group** | `init --sites` and `site add` write it. A site that has had a member needs no entry. |

`init` with no `--sites` has to work too, and cannot know who is still starting. It let any site in for ten minutes ([no longer](bug-init-founds-a-second-cluster.md)), and said
so. The first node of each site logs a warning that lists the sites. So a typo in those minutes still gets a vote, but not in
silence. A node of an unknown site waits and does not exit, so that `site add` is all it takes.

## SIGHUP

Go's default for SIGHUP is to exit, with no log line and no handover. It is now logged and ignored. Two siblings turned up in
the list of defaults. A write to a closed standard error raises SIGPIPE, so a node would die with whatever collects its log;
that is now ignored. SIGQUIT printed the stacks and exited at once; it now prints them and then stops as on SIGTERM.

## Tests

| test | on 15a2309 |
| --- | --- |
| `TestANodeThatOthersCouldJoinNeedsJoin` | The node founds a cluster. |
| `TestNoSignalEndsANodeWithoutAWord` | The node dies. |
| `TestAFounderWithAnEmptyDiskFoundsNoSecondCluster`, `TestOfSeveralInitsAtOnceOneSucceeds`, `TestANewSiteWaitsForAnOperator` | They fail for want of `init`, so the two defects were reproduced by hand, as above. |
| `TestFoundersThatDoNotNameEachOtherStillMeet`, `TestOnlyADeclaredSiteMayJoin` | New code. |

## A lab was ready before every site voted

`TestAGroupThatGoesDownDuringABackupIsLeftOut` failed once: it killed two of five sites just after the lab had started, and groups that should
have had five voters stopped. In a third or more of 40 starts on a busy machine, one site had its replica but no vote for up to 2 s more, and no
group showed a switch meanwhile. The lab had waited only for replicas, and not for the system group at all. A new lab now waits for the votes too,
and 40 starts of 40 then had them. The test is unchanged. A cluster made with `init` had the same two seconds. [Now the cluster itself waits](bug-writes-on-one-disk.md), and the lab does not.
By reading, the likely cause is that the roster grows before a node has heard its new peers, so it reports for a moment that it is cut off, and is then avoided.
