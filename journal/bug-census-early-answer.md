# `groups` listed a group as working after its leader had said that it was down

**Fixed.** In the first seconds of an outage, a leader's answer from before it had noticed outlived its later one.

**How it showed.** `TestOperatorsSeeAndSaveWhatIsLeftInAnOutage` failed once, on a busy machine, when the controller had moved a group's leader to the site that survives.
With that leader pinned there, it failed two runs of two, and passes two of two now.

**Cause.** A census first asks the leaders. If one is silent for 1.5 s it asks every member. It then dropped the answers that said "down", and kept the first round's.

**Fix.** A leader's answer in the second round replaces its own from the first.

**Test.** `TestALeadersLaterWordReplacesItsEarlier` in `census`. It cost nothing.
