# The benchmark's oracle remembers every write

**Summary.** The oracle forgot a write's revision after 4 million later ones, and then called any first read of it stale. It now keeps 8 bytes for every write, and has no case for a forgotten one.

**The problem.** Three of six long nights at the full rate ended with two to six "stale" reads, on starved hosts. An overload with pauses gave 80, and each example said "an old value came back". A model that studied those runs found the cause:
a write of several rows gets no answer, one row is read, which settles its revision, and the write is forgotten. The first read of another of its rows is then above that row's floor, and belongs to a forgotten write.

Writing the tests showed two more faults of the same kind. A read that was paused for 4 million writes was called stale too. And an acknowledgement that late was not compared with the reads at all, so there the oracle was too lax.

**Options.**

- *A larger ring.* With 2^27 writes, three overloads had no wrong answer. It moves the limit to an hour of night, and takes 1 GB from the start.
- *Forget a write only once it is acknowledged and every earlier read has ended.* That is exact and bounded, but each read must register and leave, on the generator's hottest path, which now takes no lock.
- *Forget nothing.* Chosen. It is the least code, and an hour of the night at the full rate takes 1 GB.

It is no less strict. A value that the old oracle refused as forgotten is still refused, unless it has its write's own revision and is above the row's floor, and such a read is right.

**The check.** Six long nights ran on 32 cores at 1.5 times the rate, each with four pauses of the nodes, three at 32cf05ca and three at 7d1e37ff. Each had about 15.7 million operations, of which 5 to 15 million failed, as an overload intends. None had a wrong answer, and every row was read back. Two of the hosts were starved, with 6,576 s and 2,895 s of waiting for cores; the others waited 89 to 234 s. Both commits are from before the redesigns of leases, restores and rows.
