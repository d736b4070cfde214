# Leaders moved behind a slow link for a slight gain, and fled at the next surge

**Fixed,** but groups still switch often behind slow links. Tracing `straits-settlement` in the simulation found it.

**How it showed.** On seed 5, 80 requests failed with no fault, and one group switched 17 times in six phases.

**The cause.** Valletta's limit was forgotten, since no queue had confirmed it. Three leaders then moved there for gains of 1 to 4%. The next surge filled the link, and they all had to leave through it.

**The fix** (`obstacle` in `control/choose.go`). A leader moves to a site that has had a limit in the last two minutes only for a gain of a tenth.

| seeds 1 to 6 | failed | means, ms | most switches of a group |
| --- | --- | --- | --- |
| before | 80 | 72 to 130 | 6 to 17 |
| the rule, only while the limit is known | 80 | 75 to 130 | 6 to 15 |
| **the rule, for two minutes more** | 0 | 71 to 108 | 7 to 9 |

These had one node in each site, a rate of 0.15, time 0.5, and rows and batches 0.1.

**Cost.** A group can keep a plan that is up to a tenth slower for as long, even after a false limit.

**What is left.** A group still drops its thin sites one by one as their links fill, and takes them back one by one. Each step is a switch.

**Test.** `control/testdata/once-full`.
