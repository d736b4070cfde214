# Watches that are catching up delay those that are current

**Open.** No event is lost or out of order.

On one node and three cores, 2,000 slow streams each watched a range of its own from the past, with 300 values of 30 KB in it. Another
client's watch with `prev_kv` then got its events 0.9 to 2.4 s after their puts, in place of 0.1 ms. No put took over 0.1 s, and the node stayed under 1.2 GB.

A delete, or an event with `prev_kv`, is read from the store. A page of under 256 changes counts as small however large its values are, so
those that are catching up share its two workers. `sim.TestAFeedThatIsCurrentDoesNotQueueBehindThoseThatAreCatchingUp` shows that.

Counting a page as large if it begins over a second ago made that test pass, and the real node worse: the current watch got nothing for
some 30 s, until the run was stopped. Probably something else delays it by a second, and it then joins the long queue. That was undone. What is left to look at is
the bound on a session's bytes, which stops all its subscriptions alike, and the pause after a poll, which counts those that only wait.
