# A leap of the clocks made other nodes refuse a new token

**Fixed.** Found by a model testing wrong clocks. It came with the expiry of tokens.

**How it showed.** Two of three sites' clocks stepped forward by six minutes. A token that was 2 s old then got `invalid auth token` at every node but the one that had issued it.

**Cause.** A node took the age of a token that it had not seen from revisions, which leap.

**Fix.** Each node notes when the cluster time rises by over 7 s more than its monotonic clock, and leaves that out of ages.
A node that starts after the leap cannot know of it. So the others then list every live token in the system group, as they do for those in long use.

**Cost.** One more write of its list by each node at a leap, within about a second. A smaller leap still shortens a token's five minutes by as much.
A machine that is frozen with its monotonic clock does not count that time. A token is still refused by a node that missed the leap, if every node that had seen the token was down then.

**Test.** `TestALeapOfTheClusterTimeDoesNotAgeAToken`.
