# Without TLS, anybody could join a protected cluster

**Joining is fixed. Forgery cannot be.** Found by a model listing the store's assumptions.

**How it showed.** With Auth on and no certificates, a node joined the cluster with no password, and could be given replicas. On etcd, `member add` needs root.

**Cause.** Only certificates said who is a peer.

**Fix.** Such a cluster admits a new node only with `--user`, as the operator's commands need. A member that has lost its disk still returns unaided, if it has its old name and peer address.

**Cost.** Whoever adds nodes to such a cluster must give them root's password. Nodes of an earlier release do not ask for it.

**What cannot be fixed.** Whoever can read the network has every password, token and value, since etcd's clients send them unencrypted. No change to a server can hide those.
Whoever can only reach the peer port can forge a member's messages. To refuse those, nodes would need a secret from before they first meet, and to prove it in each connection. That is what `--certs` gives.
etcd's peer port is just as open without TLS: with Auth on, it lists the members and the cluster's ID to anybody, and its Raft handlers ask only for that ID.

A node without certificates listens only on loopback, unless it is given `--insecure`.

**Tests.** `operating.TestWithoutTLSAStrangerCannotJoinAProtectedCluster`. `TestWithoutTLSAProtectedNodeTakesNoStrangerForAPeer` is marked.
