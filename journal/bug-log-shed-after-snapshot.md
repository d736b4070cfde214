# A voter needed one snapshot after another

**Summary.** A voter that had just installed a large snapshot could lose the log behind it within a second, again and again. No data was at risk,
but the group stayed a voter short. The leader now keeps that log until the voter holds all that would be shed.

Writes are slowed while such a snapshot crosses. When it has been installed, those that were held come in a burst, 70 MB in the test. The voter was then
under 300 ms behind, so it counted as caught up, and its log lost its exemption from the node's budget. Shedding keeps the newest eighth, and the voter lacked more than that.

`sim.TestAVoterCatchesUpAlthoughOverwritesWouldOutrunItsSnapshot` passed until a change of timing showed it. We did not find which change, since the rule
itself was wrong: it judged in time what is lost in bytes. Slowing writes for longer would only have made it rarer.
