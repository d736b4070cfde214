# Transactions that cannot finish should not begin

**Summary.** A transaction over a healthy group and an unavailable one kept its healthy keys locked for the whole
outage. The coordinator could trust its own heartbeats, remember timeouts, always ask each group first, or ask only
while some node is suspected. We chose the last by reasoning, since it normally costs one byte in each heartbeat. A
request for a key that is locked all the same fails in about a second, and says why. Prepares also go to all groups at
once, up to 5,000. In simulation, a delete over 4,000 groups that was refused after 2.8 s now takes 0.24 s.

## A dead group froze keys in healthy ones

With two of five sites down, one transaction over a healthy group and a dead one made the healthy key unreadable for the whole
outage. Reads said "no leader", which was not true of that key's group, and writes timed out with an unknown outcome. Each
retry by the client took more keys hostage.

Once one group has voted, that is inherent. The dead group may have voted too, and the client may have been answered. But a
transaction that starts a minute into the outage need not vote at all. The difficulty is to know: a node watches only a few
others, and its descriptors list a group's replicas but not its voters.

| option | on the normal path | misses |
| --- | --- | --- |
| Go by the coordinator's own heartbeats | nothing | Failed nodes that it does not watch, which in a large cluster is most |
| Remember the groups whose requests have timed out | nothing | The first seconds of every coordinator's use of every group |
| Have the local replica turn the prepare away | nothing | The other groups have locked by then, and [`Busy` is no vote](aborts.md) |
| Always ask each group first | a round trip, across the WAN if the site has no replica | nothing |
| **Ask first, but only while some node anywhere is suspected** | one byte in each heartbeat | The time that suspicion takes |

Only the last was built. Every node is watched by some other, and heartbeats pass on the latest time at which anybody was
suspected. While that is recent, a coordinator pings the groups unless it hears all their replicas itself. The nearest
replica answers from what it knows of its voters and its leader, so during a long outage the cost is one hop inside the
site. If the group stays down, the transaction fails as "no leader", not applied. If it comes back in time, it goes ahead.

`TestNoTransactionLocksAHealthyKeyForAGroupThatIsDown` has both a lost pair of sites and a pair of nodes in a cluster of 18.
`TestNobodyIsPingedWhileEveryNodeIsUp` counts the cost.

**The error.** A lock that is older than a coordinator's timeout is one that recovery could not clear. A request that has
waited a second for such a lock gets `kv.ErrLocked`; a write is refused in the log first, so it is "not applied". The code is
`FailedPrecondition`, because etcd's client repeats a read that is `Unavailable`, and its user would not see the reason.
`TestAKeyLockedForAGroupThatIsDownSaysSo` pins it.

On five real processes with two paused, a transaction begun at that instant did hold its key. Reads and writes of it failed
with the reason after 1.0 and 1.3 s. One begun 2 s later failed as not applied, while its healthy key was read in 6 ms and
written in 87.

## A delete over 4,000 groups was refused

The router asked for 256 votes at a time, 150 ms a round. The first locks were taken for neglected after 2.5 s, and their
leaders had the remaining groups refuse. The client was told "too many requests" by an idle cluster, and a put on one of the keys
had waited 2.8 s.

More patience with the locks would have let it commit, and stalled the others for longer. The window is there to bound
the memory of answers, and a vote has none to speak of. So votes, refusals and outcomes are now sent to all the groups at once.

| 4,000 groups, three sites | the delete | longest wait of another client |
| --- | --- | --- |
| before, simulated, 150 ms apart | refused after 2.8 s | 2.8 s |
| now, simulated | 0.24 s | under 1 s, as `TestADeleteOverThousandsOfGroupsSucceedsAndStallsNobody` requires |
| now, real processes on a busy machine, two runs | 0.86 and 0.51 s | 0.75 s on a key in the range, 0.45 s outside it |

That leaves little of the second that another client may be stalled, so the limit is 5,000 groups. Beyond it, or if the
votes would list more than 64 MiB of keys between them, the error is `InvalidArgument` and no lock is taken.

Reading the code showed two ways for the work to grow with the square of the width. Neither was measured.

- Each leader or reader that meets a lock asks all the other groups for their votes. Beyond 256 groups it now just waits.
- If the coordinator dies after committing, each group makes sure that all the others have resolved before it forgets its
  vote. A node now remembers the transactions for which it has just done so.
