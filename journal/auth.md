# Auth: a leased copy of the rules on each node

**Superseded in part:** the quorum read of the lease was deleted, and the lease is now [taken by a poll](revocations.md).

Any client could delete any other's keys, and no log named it. etcd judges a write as it applies it, from the same log that holds the
permissions. Here they are in another log than the keys, so replicas could disagree on a verdict (as etcd's once did, in
etcd-io/etcd#11651). So the client's node judges, before it proposes. It must do that from a local copy, or no get would be local.
The problem is then to know when every copy has a revocation.

## When a change is in force

Only the chosen design was built. The others were ruled out by reasoning.

| option | a get | a revocation beside a dead node | with the system group down |
| --- | --- | --- | --- |
| Read the rules for each request | a WAN round trip | no wait | nothing is served |
| Gossip them with the membership | local | no wait, and no guarantee | no change |
| One lease of 30 s | local | 32 s, where `etcdctl` gives up after 5 | served for 30 s |
| One lease of 3 s | local | 3.2 s | served for 3 s, with Auth off too |
| **3 s with Auth on, 36 s with it off** | local | 3.2 s; 38 s for `auth enable` ([since lengthened](bug-slewed-clock.md)) | 3 s with Auth on; no change with it off |
| Heartbeats from a majority of sites carry the version | local | 2 s | no change |

The last fails in a cluster of one site, and where the silent nodes span most sites, so it needs a lease behind it as well. Gossip would
also push hundreds of kilobytes over thin links at each change. Any node that serves for some time without a quorum makes a revocation
wait that long: the only choice is the time. A dead node among a hundred is common, and a system group without a majority is rare and stops
everything after 30 s anyway. So a store with Auth on gives up 27 s of that outage, and its revocations fit in a client's timeout.
It costs two small quorum reads a second for each node, and one in 6 s with Auth off.

A grant waits for nobody, because a node reads the rules again before it refuses. That makes a refusal cost a round trip to the system
group, shared by all that wait. Loading thousands of permissions then calls no other member.

`spec/auth.pml` has twelve rules, and fails without any one. `TestRevocations` runs the real code on virtual time, and catches six
planted bugs, five at its first seed and one at its tenth.

## The records

One record for everything, or one for each role as in etcd, is rewritten whole at each grant, so the history of a large role grows with
the square of its size. One for each permission cannot be replaced in one transaction, as a restore needs. They are hashed into 64 buckets.
A change writes and fetches one, though each node still decodes them all. The total is bounded at 2 MiB; 80,000 permissions on keys of 15
bytes fit, and were imported over five regions in 0.35 s.

A recovery can lose the whole system group, and empty records mean that Auth is off. Refusing everybody would be safe, but would lose the
users. Each node saves its copy instead, and writes it back if the records are behind it.

## Tokens and logins

A token was the user's name and a random secret from the user's record, so checking it was a lookup. It did not expire, [as it now does](bug-lasting-tokens.md). etcd's default
token lasts for as long as it is used, which no one node can know here, and a fixed life would cut off a busy client that never logs in again.

etcd's Go client logs in for every stream, so a node remembers a keyed digest of each password that has matched. Looking that up before the
queue would let a guesser try passwords at the speed of the network, by leaving whenever the answer was slow. So it is looked up in the
user's turn, and a new guess always pays for a hash. [A flood](bug-login-flood.md) from many connections of one host can still refuse that host's logins as
that same user, and one that names many real users delays a first login by a hash for each.

## What went wrong

- A cut-off node answered `no leader` after 7 s, and not 0.5. The host lets the cluster's own transactions wait, and the client was
  waiting for one. Failing that read mended it, but would have shut an operator out of a node that reaches the system group and no majority of sites.
  Now only the waiting requests give up.
- The lease's read went through the clients' queue, where a flood could have shed it.
- A revoked watch was cancelled with `permission denied`. etcd's Go client drops the reason of a running watch, and just closes its channel. The
  stream is now ended, the client resumes each watch, and the refused one gets the error. That also carries watches through a change of token.
- A backup with users has another first line, so that an older release cannot restore it unprotected. The two lines differ in one bit, whose
  flip went unnoticed until the manifest had to agree.

## Measured

One node on one core, the client on another, on loopback, in a machine that others were using. Gets are medians of 11 rounds that
alternate among the servers: the latency of one at a time, and the server's CPU with 32 at a time.

| | latency, µs | CPU, µs (range) |
| --- | --- | --- |
| 376ec710 | 187 | 32.5 (22-38) |
| Auth off | 190 | 32.5 (25-43) |
| 3 permissions | 195 | 35.8 (31-43) |
| 3,000 permissions | 177 | 30.0 (23-37) |
| etcd 3.7, 3,000 permissions | 231 | 54.2 (42-63) |

Ours differ by less than the noise. A first run, one case after another, showed 46-57 µs with 3,000 permissions, which alternating did not
repeat. In that run etcd took 58-64 µs with Auth off, and 51-57 with 3 permissions. The rest is from that one run:

| | Shapeshift | etcd 3.7 |
| --- | --- | --- |
| first login | 69 ms | 70 ms |
| later logins, with 3 and 3,000 permissions | 0.2 and 0.6 ms | 77 and 69 ms |
| 3,000 grants, one at a time | 17.6 s | 20.5 s |
| a get, while 64 connections send wrong passwords | 0.5 ms; p99 3.9 ms | 3.2 s |
| another user's first login meanwhile | 0.64 s | 4.6 s |

Over five regions of one node, by `etcdctl` in Rotterdam: a grant took 0.2 s, a revocation 0.95 s, and with Singapore dead 3.4 s.
With 40,000 puts in flight against three nodes on four cores, and then 512 of 1 MB, three reads of the rules failed in 20 s, and no client was told `no leader`.
Nothing was measured on many nodes, or behind a full link.

Two nodes were at first open to `recover` without a password: one that had no loop yet, and a new one that had never read the rules. The first now goes by its disk, and the second
is given a copy with its admission. It still has none if it crashes between making its directory and saving that copy.
