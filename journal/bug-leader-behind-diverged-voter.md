# A new leader and its diverged voter waited for each other

**Fixed.** A group stayed down for as long as one voter did, though the rest were a majority. No answer was wrong.

Seed 3108192 of `TestSeeds`, one of 10,000, left a group in a joint configuration for 50 s. That looked like the cause, and was not: three voters are enough.

1. Node 1 commits a comparison of checksums that outvotes node 3, and then fails or hands over.
2. Node 3 votes for node 2. Then it hears that the comparison is stable, applies it, and has diverged. It takes no more entries.
3. Node 2 applies nothing until it has committed an entry of its own term, and for that it needs node 3.
4. Node 3 refuses node 2's snapshot, which is older than its own state. Any other replica leaves the sending to the leader.

A candidate already applied what it knew to be stable when a diverged replica asked it for a snapshot. A leader did not, since Raft takes a commit index only as a follower.

| option | cost |
| --- | --- |
| The diverged replica takes the older snapshot. | Its sender may be about to learn that it was outvoted too. |
| Followers send one although there is a leader. | It would mend that seed. With three voters there is no such follower. |
| A leader applies what others have proved committed. | Its plan could get ahead of Raft's voters. |
| **A leader that is asked, and is behind what it knows to be committed and stable, steps down.** | One election, which is needless if the request comes in the round trip before its first commit. It then has that commit index, so it does not step down for it twice. |

`sim.TestAVoterThatDivergesJustAfterItsVoteIsRebuilt` failed before.
