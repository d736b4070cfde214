# A restored prefix lost the sites that it inherited

**Fixed.** Found by a model testing backups and restores.

**How it showed.** The backup confined `eu/` to three sites, and the cluster all keys to four. `restore --prefix eu/x/` put values in the fourth.

**Cause.** Inherited sites were carried down only if the cluster named none.

**Fix.** They are carried down whenever the cluster permits a site that they bar, and then reconciled like any others. Sites that the cluster sets on that very prefix still win.

**Cost.** The prefix gets a policy of its own.

**Test.** `TestAPrefixKeepsItsInheritedSitesUnderAWiderPolicy`, in `test/backup`.
