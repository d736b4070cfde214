# A restart made a barred node forget its second erasure

**Fixed.** Found by a model testing the operator's tools.

**How it showed.** A node logged that it would erase again once [the names](bug-names-in-ties.md) had gone, and was down when they went. It never did, and they stayed in its files.

**Cause.** The first erasure was recorded on disk, and the need for a second only in memory.

**Fix.** An erasure that leaves names is not recorded.

**Cost.** A node that restarts while names are left erases the values again.

**Test.** `TestALeasedKeysNameLeavesItsBarredSiteThoughThatRestarts`.
