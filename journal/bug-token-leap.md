# A leap of the clocks made other nodes refuse a new token

**Fixed.** Found by a model testing wrong clocks. It came with the expiry of tokens.

**How it showed.** Two of three sites' clocks stepped forward by six minutes. A token that was 2 s old then got `invalid auth token` at every node but the one that had issued it.

**Cause.** A node took the age of a token that it had not seen from revisions, which leap.

**Fix.** Each node notes when the cluster time rises by over 7 s more than its monotonic clock, and leaves that out of ages.
A node that starts after the leap cannot know of it. So the others then list every live token in the system group, as they do for those in long use.

**Cost.** One more write of its list by each node at a leap, within about a second. A smaller leap still shortens a token's five minutes by as much.
A machine that is frozen with its monotonic clock does not count that time. A token is still refused by a node that missed the leap, if every node that had seen the token was down then.

**What the fix broke.** A model testing it found that a token which had been idle for 330 s was accepted, if the clocks had stepped forward by 60 s at 280 s.
A node took the listed idle time from the list's revision, and then left out a leap that the idle time had never included. It now keeps the two apart, at 8 more bytes for each listed token.

The same model suspected that a pause just after a read of the rules would look like a leap at the next read. A unit test confirmed it: the token lived longer on that node.
A leap is now measured from when the earlier read began, so it may be too short by as long as that read took.

**Tests.** `TestALeapOfTheClusterTimeDoesNotAgeAToken`, `TestALeapOfTheClusterTimeDoesNotProlongAnIdleToken` and `TestAPauseIsNotTakenForALeap`.
