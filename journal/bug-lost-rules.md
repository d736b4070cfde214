# A damaged copy of the users and roles meant that Auth was off

**Fixed.** A node that has lost its copy permits nothing until it has another.

**Who found it.** A model testing the operator's tools.

**How it showed.** After one flipped bit in `current/auth`, with the system group down, `recover` needed no password. If that node was the only survivor, the new store gave every value to anybody.

**The cause.** An unreadable file, a missing one and "there have never been users" were all nil. A node that crashed between making its directory and saving the copy was in the same state.

**The fix.** The copy is made with the directory, even if it is empty, and `identity.json` says so. It is kept twice, since it may be the last, and a start mends one file from the other.
If it cannot, the node refuses the calls that go by its last rules. `recover` rebuilds no system group if no survivor has either that group or a copy.

**What failed.** At first any whole spare was believed. A model testing this fix went back to the last release, which writes only the first file, and enabled Auth there. One flipped bit then opened the store again.
The spare now counts only if it has rules, and what is left of the first file has their checksum or their bytes: `datadir.TestAStaleSpareIsNotTakenForTheRules`.
Mending also changed a directory of 376ec710 before it was marked, which `upgrade.TestWhatEachReleaseWroteOpensWhole` caught.

**Why there is no flag to override it.** Anybody who reaches the admin port could give a flag. The operator creates `current/auth-off` instead, which takes access to the disk.

**Cost.** One more small file is synced at each change of the rules. Older builds ignore it. A file that went missing before the upgrade is still taken for none.

**Tests.** `operating.TestDamagedRulesOpenNoAdminPort`, `datadir.TestLostRulesAreNotTakenForNone`, `auth.TestANodeThatHasLostItsCopyPermitsNothingUntilItHasAnother` and `recovery.TestNoStoreIsFoundedWithoutKnowingWhetherAuthWasOn`.
