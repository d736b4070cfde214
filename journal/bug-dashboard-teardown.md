# A test of the dashboard failed now and then, as its lab stopped

**Fixed.** `TestTheDashboardNamesGroupsThatAreDown` now leaves the page before it ends, as `TestDashboard` does. The fault was the test's.

It failed 1 run of 6 under the race detector on a crowded machine, with `ERR_CONNECTION_REFUSED` in the browser's console. Cleanups run in reverse, so the lab stopped while the page was
still polling one of its nodes, and any message in the console fails the test. With a pause of 2 s between the two cleanups it failed 3 runs of 3, and now fails none.
Every message up to the test's last assertion still counts.
