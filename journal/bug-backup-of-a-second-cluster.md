# `backup` saved a second cluster through a node that refused all clients

**Fixed.** A model testing operators' tools saw it once.

**How it showed.** `init` had been run by mistake, and the node had logged "refusing all clients". `backup` through it exited with 0, and so could replace the true cluster's file.

**Cause.** When the named node does not serve, the command goes on with another site's. That one may not have heard from the true cluster yet, and never does if it is no member of it.

**Fix.** `backup` and `restore` stop as soon as a node's status says that it is in a second cluster.

**Cost.** None. A node that does not know still serves whoever names it.

**Test.** `operating.TestABackupThroughANodeOfASecondClusterIsRefused`.
