# A backup failed if its node died as it began

**Fixed.** A node's first answer now names others to go on with, and a node that has yet to answer is waited for.

**How it showed.** In [the fourth audit](fourth-audit.md) one backup of ten failed, when its node was killed within 0.3 s of its start, on crowded cores. It left no file.
That run's output was not kept, so the cause below is the one that the tests reproduce.

**The cause.** A backup goes on through another node once it has the list of members. Getting that list took three requests to the named node, none of them retried.
The last takes a census of all the groups, so it is slow. A node that was just stopping failed the backup too, by saying that it did not serve. `restore` began in the same way.

**The fix.** `/api/status`, which is the first request and asks no other node, gives one more admin address in each site. The backup tries those in turn, and only in the same cluster.
If the node has never answered there is no other address, so it is tried again for 15 s, which covers a restart.

**The tests.** `TestABackupOutlivesANodeThatDiesAsItBegins` and `TestABackupWaitsForANodeThatDiedBeforeItsFirstAnswer`, in `test/backup`.

**What it cost.** With a wrong `--admin`, or a cluster in which no node serves, `backup` and `restore` fail after 15 s and not at once. The sites of `/api/status` have a new field, `admin`.
