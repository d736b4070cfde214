# A large put crossed a slow link twice, or three times with Auth on

**Fixed.** Found by a model testing the fixes to revocations.

**How it showed.** With Auth on, one in five puts of 1.4 MB timed out over a link of 400 KB/s to a pinned leader. One crossing takes 3.5 s, so there is time for two.

**Causes.**

- Such a put outlasts [its last revision](bug-write-after-revocation.md). The leader logged it only if its own rules were no newer than the sender's. So any change had it refused and sent again, even a grant, or the last step of `auth enable`.
- A large request was also sent again after 3 s of silence, while it was still crossing. The copy then held up the next. v0.2.0 does that too, with or without Auth.

**Fix.** A leader's node keeps the oldest version since which it has seen every change, and none has taken a right away. It logs a late write of that version or a later one.
Its own rules permit such a write, and a revocation waits for that node as before. The silence that a request is allowed grows with its size, from 3 s at 768 KiB to 6 s at 1.5 MiB.

| ten puts in a row, on three nodes | before | after |
| --- | --- | --- |
| Auth off | 3.6 to 7.1 s | 3.6 to 3.9 s |
| just after `auth enable` | the first timed out; 3.6 to 7.2 s | 3.6 to 3.9 s |
| while a role is added every 2 s | all timed out | 3.6 to 3.8 s |

With the longer silence alone, the first put after `auth enable` took 7.5 s.

**Cost.** Each node compares the old rules with the new at each change. A largest request on a path that has gone silent, to a node that is not down, is sent again 3 s later.
A put still crosses twice if anybody loses a right meanwhile, or the leader's node reads two changes at once: it cannot know what the version between them permitted.

**Tests.** `TestALeaderLogsASlowWriteAfterChangesThatTakeNoRightAway`, and `outbox/testdata/calls`.
