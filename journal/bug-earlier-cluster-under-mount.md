# A member served an earlier cluster that lay under its mount point

**Fixed.** A node refuses a directory of another cluster than its note's.

**Who found it.** A model testing [the lone node's note](bug-lone-node-unmounted.md).

**How it showed.** A cluster was once founded before its volumes were mounted, and the true one later, on the volumes. All the machines then booted without them.
The earlier cluster answered reads, and confirmed a put that was gone once the volumes were back.

**The cause.** Only a lone node compared its directory's cluster with its note's. A member overwrote the note.

**The fix.** A member compares them too. That alone would refuse two disks that are right:

- An empty node enters another cluster, and crashes before it has replaced its note. It now replaces the note before it makes its files. No test hits that moment.
- A node has found that it is in a second cluster, and is given its own disk back, as its log advises. It now notes the first cluster when it finds that out, and its next start takes either disk.

**Cost.** To give a machine another cluster's disk on purpose, the operator deletes the note that the refusal names. That includes undoing a mistaken `init --replace`.

**Tests.** `operating.TestAMemberServesNoOtherClusterThanItHasNoted` and `TestASecondClusterAnswersNobodyOnceTheFirstIsBack`.
