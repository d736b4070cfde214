# `restore` refused two kinds of sound backup

**Fixed.** It halves a batch that is too large, and sets each policy whole.

**How it showed.** With the same `--max-request-bytes` below 256 KiB on both clusters, it failed midway, and said to give the flag that had been given.
And it refused a prefix that had a pin of its own, if its sites left out the leader that a shorter prefix pinned.

**Cause.** Batches were of 256 KiB whatever the limit. A policy's sites were set before its pin, and the state between the two was invalid.
The other order fails too, when the pin's leader is outside the sites that the prefix would inherit.

**Fix.** A batch that is refused as too large is written as two halves. `/api/policies/set` takes a pin too. Policies are set in order of prefix, and
each depends only on shorter ones, so every state on the way is valid if the last is.

**Tests.** `TestARestoreKeepsWithinTheLargestRequest` and `TestAnyPoliciesThatAClusterHasCanBeRestored`, in `test/backup`.

**Cost.** Two optional fields in the admin API. A node of an earlier release refuses them, so restore a backup that has pins with the nodes' own build.
