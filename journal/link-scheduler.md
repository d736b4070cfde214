# One scheduler for each link

**Summary.** Most known issues about thin links had a cause that no scheduler would remove. Four changes end eight of their tests' failures:
writes spend credit that a lagging voter's acknowledgements earn, snapshots leave the lane of entries, a new replica is fed from its own site,
and a limit is learned only from a queue of 100 ms.
