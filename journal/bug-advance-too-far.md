# `/api/advance` accepted a revision that broke the cluster time for good

**Fixed.** It refuses a revision that is more than 20 years ahead of the wall clock, or within a year of `clock.MaxReading`.

**How it showed.** After an advance to just below that limit, a node that had been down for 15 s did not answer a put. It took an administrator.

**The cause.** `admin/backups.go` accepted any revision below the limit. The clocks then ran past it, and `Clock.Hear` ignores any reading there, so a node that fell behind never caught up.

**The fix** is `admin.FurthestAdvance`. A fixed limit would not do: `restore` advances too, and a cluster that had been taken to the limit would at once make backups that were beyond it.

**The test.** `operating.TestAClusterWorksAfterAnyAdvanceThatItAccepts` failed before. When the first advance is refused, it now makes the furthest that is not.

**Cost.** A backup of a cluster whose wall clocks had been over 20 years fast is refused, unless the restoring node's is set forward for the while.
