# A rebuilt group held its writes with all its nodes back

**Fixed.** No release had it.

**Who found it.** A model testing [the fix that holds a confined prefix's writes](bug-recovered-in-barred-site.md).

**How it showed.** A prefix was confined to a cluster's only site, and two sites were added later. Two of the first site's three nodes were lost, given up and replaced. Every put then timed out.

**The cause.** With three sites, the default `survive` asks for three. That fix stopped a list of sites from lowering the need, so no number of nodes in one site could meet it.

**The fix.** A rebuilt group needs no more sites than its list names. A listed site that has lost its nodes still counts.

**Cost.** Such a prefix confirms writes in one site, as it did before the loss.

**Test.** `membership.TestNoMoreSitesAreNeededThanAPolicyLists`.
