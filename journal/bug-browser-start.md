# The dashboard's test once could not start its browser

**Open.** It happened once, in `lab/demo` under the race detector, and has not been reproduced, so it has no test of its own. The store has no part in it.

The error was not recorded. The test now prints it, as "start the browser". Six more starts under the race detector, on a crowded machine, all succeeded.

One guess is that `chromedp` gave up on a slow start: it waits 20 s for the browser to print its address. The test now gives it 90 s, as it does every other step.
That this was the cause is not proven.
