# `/api/advance` accepts a revision that breaks the cluster time for good

**Open.** After an advance to just below `clock.MaxReading`, a node that has been down for 15 s does not answer a put. It takes an administrator.

**The cause.** `admin/backups.go` accepts any revision below that limit. The clocks then run past it, and `Clock.Hear` ignores any reading there, so a node that falls behind never catches up.

**A fix,** not tried. Refuse anything within some years of the limit.

**The test.** `operating.TestAClusterWorksAfterAnyAdvanceThatItAccepts`.
