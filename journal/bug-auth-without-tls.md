# Without TLS, Auth keeps out no attacker

**Open.** Found by a model listing the store's assumptions.

**How it shows.** With Auth on and no certificates, a node joins the cluster with no password, and can be given replicas. Passwords and tokens travel unencrypted, as they do on etcd.

**Cause.** Only certificates say who is a peer.

**Options.** None was built. A secret that the nodes share would be a new setting, and whoever can read the traffic would still have root's password.
To refuse `auth enable` without TLS would break etcd's own examples. A node without certificates already listens only on loopback, unless it is given `--insecure`.

**Test.** `operating.TestWithoutTLSAStrangerCannotJoinAProtectedCluster` is marked.
