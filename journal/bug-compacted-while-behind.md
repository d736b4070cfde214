# A retained revision was called "compacted" while a replica was behind on a split or a merge

**Fixed.** Clients do not retry that error, so a paged read or a backup failed although live replicas had the revision.

**How it showed.** In the simulation. A replica that was sent no history asks the others for it, and one side is a second behind on a split or a merge.

**Cause.** A node that has the keys in no one replica answers `Moved`, and the search counted that as "I have no such history".

**Fix.** Only a replica's own "compacted" counts. A `Moved` that names a later epoch goes back to the router, which cuts the read afresh. After any other, the search
starts again once the rest have answered. Passing on the later epochs alone was tried first, and missed the merge.

**Tests.** `TestARetainedRevisionIsNotCalledCompactedDuringASplit` and `...DuringAMerge` in `lab/sim`.

**Cost.** A read of a retained revision that nobody has waits for a replica that is still being built, before it is refused. No format changed.
