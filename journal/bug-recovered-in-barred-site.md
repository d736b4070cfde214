# A recovered prefix confirmed writes on one disk in a barred site

**Fixed.** It takes no write until its own sites can keep one.

**Who found it.** A model testing the operator's tools.

**How it showed.** All the sites of a prefix's `--sites` were lost. After `recover --allow-empty`, a put was confirmed by one node of another site, and was lost with that node's disk.

**The cause.** A rebuilt group holds writes until it has as many voters as the permitted sites can give. With no such site, that was none. And an empty group was made on the first survivor, whatever its site.

**The fix.** A list of sites no longer lowers what a group needs, and a group with a replica in a barred site stays provisional. So it also waits if one permitted site is left where it needs two.
`recover` prefers a permitted survivor, sends nothing to a barred one that the group had dropped, and names the keys that will wait.

**Cost.** Those keys take no writes until the operator adds nodes or relaxes the policy. Reads and `doubt accept` work.

**What failed.** The first version warned only if the permitted sites were too few for a durable write. Seed 95 of `TestDisasters` had two permitted nodes left, and a barred replica that a group of three may not drop. It waited with no warning.

**Tests.** `sim.TestARecoveredGroupAcknowledgesNoWriteThatItsSitesCannotKeep` and `recovery.TestNoBarredSiteIsGivenKeysThatAnotherCouldHave`.
