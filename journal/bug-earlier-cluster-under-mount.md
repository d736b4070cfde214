# A member serves an earlier cluster that lies under its mount point

**Not fixed.** No fix has been tried yet.

**Who found it.** A model testing [the lone node's note](bug-lone-node-unmounted.md).

**How it showed.** A cluster was once founded before its volumes were mounted, and the true one later, on the volumes. All the machines then booted without them.
The earlier cluster answered reads, and confirmed a put that was gone once the volumes were back.

**The cause.** Only a lone node compares its directory's cluster with its note's. A member overwrites the note.

**The likely fix** is to compare on a member too. That must still let a node start after a crash between making its directory and writing its note, and changes what follows a mistaken `init --replace`.

**Test.** `operating.TestAMemberServesNoOtherClusterThanItHasNoted` is expected to fail.
