# A paused node can make a restore's change after its end

**Open.** Found by a model redesigning restores.

**How it showed.** By reading only.

**Cause.** A node compares the claim, and then changes a policy or the users, or compacts. Those are not transactions, so the two steps are not atomic.

**Options.** The system group could hold a fence of its own. That needs a new cluster version, and has not been built.

**Test.** None. Nothing outside a node can pause it between those two steps.
