# A restore overrode the cluster's own sites

**Fixed.** Found by a model testing restores.

**How it showed.** The cluster confined `eu/` to three sites. `restore --prefix eu/x/` brought back an old policy with a fourth, and new writes went there. A whole restore replaced the cluster's sites too.
And any policy on a prefix, even a pin, made a restore drop the backup's sites for it.

**Cause.** Policies were compared by their prefixes alone.

**Fix.** The backup's sites are compared with those in force, own or inherited. The prefix gets the sites of both, if one list has the other or they share enough.
Otherwise a restore of a prefix keeps the cluster's and says so, and a whole one is refused.

**Cost.** That refusal needs `--no-policies`, or a change of policy.

**Test.** `TestARestorePermitsNoSiteThatTheClusterBars`, in `test/backup`.
