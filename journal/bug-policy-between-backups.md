# A moment between two backups put keys in a site that was always barred to them

**How it showed.** A model testing restores confined `eu/` to a, b and c, deleted a key in `eu/x/`, and then gave `eu/x/` the sites b, c and d. Restoring a moment before both put the value in d.

**The cause.** Policies were known only as of each backup. The later one's was taken if it seemed narrower, judged by the number of sites, and with no regard to inherited ones.

**The fix.** An incremental backup holds every change of policy, so each moment has its own. The later backup's policy still counts where its sites are a subset of the moment's, own or inherited.
In an older chain either policy may have been in force. If neither's sites contain the other's, the prefix gets those of both, or the earlier one's if those are too few. A `CHECK:` line says so.

A backup also listed the policies some time after it took its revision. It now lists them before and after, and takes another revision if they differ.

**Cost.** One more listing for each backup, and one more feed for each incremental one.

**The tests.** `backup.TestAMomentBetweenBackupsHasItsOwnPolicies`, `TestAMomentBetweenOldBackupsPermitsNoSiteThatWasBarred` and `TestASlowBackupHasThePoliciesOfItsRevision`.

**A mistake in the fix.** A backup listed the policies a second time even while the system group was down. Each listing then waits for that group, and the others serve for only 30 s.
`TestOperatorsSeeAndSaveWhatIsLeftInAnOutage`, which makes two backups in that time, failed once when race-built on a crowded machine. The second listing is now left out.
