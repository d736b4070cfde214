# With one node down in each site, some leases never expired

**Fixed.** A node also does the duties of the members after it in its site, up to the next that is working.

**Who found it.** A model testing leases.

**How it showed.** With the last node of each of three sites down, 20 of 60 leases of 2 s still had their keys after 423 s. Every group was serving.

**The cause.** Each site divided the leases among all its members, whether or not they were up. The tidying of the index, and the repair after a recovery, were divided in the same way.

**What else was considered.** Dividing the leases among the nodes that are up leaves gaps when two nodes disagree on who is. Keeping one's own share and adding others' can only overlap, which is safe.

**Cost.** In a store that has had a lease, each node exchanges heartbeats with the next in its site. If all of a lease's reapers were down, its TTL may start again when another takes over.

**Test.** `ttl.TestOneNodeDoesTheDutiesOfAllThatAreDown`.
