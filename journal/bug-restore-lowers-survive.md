# A restore lowered the cluster's `--survive` in silence

**Fixed.** Found by a model testing the operator's tools.

**How it showed.** A new cluster was given `--survive two-sites`, and then a backup of one that had `site`. The restore exited with 0 and no `CHECK:` line, and the policy was `site`. The loss of two sites then took 20 of 20 acknowledged writes.

**Cause.** A whole restore took the backup's record for a prefix, and kept only the cluster's sites, pin and copies. Its remarks named what the backup lost, and never what the cluster did.

**Fix.** A prefix keeps the stronger `--survive`, and its own protocols if the backup names none. A `CHECK:` line names every field of the cluster's that changes, by comparing the two as JSON.
A weaker policy on a longer prefix is still restored, with such a line. It is an exception that somebody made, and often the only way to meet that prefix's `--sites`.

**Test.** `TestARestoreKeepsTheClustersStrongerPolicyAndNamesWhatItChanges`.

**Cost.** A backup whose `--sites` are too few for the cluster's `--survive` is now refused, with that reason.
