# The window of requests over a thin link overshot its target

**Fixed.** `sim.TestASiteThatAsksForTooMuchStillGetsWhatItsLinkCanCarry` began to show it when other changes moved its timing.

**How it showed.** 299 KB of replies were queued for a link of 500 KB a second. The window aims at 200 ms.

**The cause.** Each marker that came back within the target doubled the window, however narrowly. Several are on their way at once.

**The fix.** A marker that has met over half of the target raises the window only to twice the requests that it followed (`outbox/window.go`).

**What failed.** No growth there, or growth by one, failed one or two writes in `sim.TestALeaderLeavesAnUplinkOfUnderOneMegabit`. That test has little margin.

**Cost.** None was measured.
