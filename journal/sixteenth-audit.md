# The sixteenth audit

**Summary.** A model checked its record of clients' requests on 4579a0be against the 191 promises. It found 151 kept and 14 broken, and did not test 26. Most rows from P200 on were checked only in part.
Five histories of every kind of request, under twelve or more kinds of fault, showed no lost write and no wrong read. Nothing ran at scale, or behind a full link. The record has not been checked on later fixes.

| broken | by |
| --- | --- |
| P257 | [a second cluster that served on](bug-second-cluster-serves-on.md), now fixed |
| P207 | [a lab that could not resume](bug-lab-resume.md), now fixed |
| P227 | [a flood of leased puts](bug-leased-flood.md), now fixed |
| P10, P13, P17, P18, P35, P49, P57, P69, P98, P234, P244 | [known issues](../README.md#known-issues) |

## Not traced

Each of these was seen once, by that model or one testing the operators' tools.

- After `recover` on a lone node, revisions that were 20 s old were said to be compacted.
- After `recover` with nearly full survivors, a group that was waiting for voters timed out a delete.
- One `Lock` got `session is expired` during a rolling upgrade.
