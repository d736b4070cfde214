# A second cluster served after a restart, or at a new address

**Fixed.** Found by a model checking the record of requests.

**How it showed.** `init` had founded [a second cluster](bug-init-founds-a-second-cluster.md) on new machines, and the first had come back.
A node that rightly refused all clients confirmed 17 to 46 puts after each restart. One whose machine had a new address never refused any.

**The cause.** A node learned of the first cluster only by being called, and forgot it at each start.

**The fix.** It also asks. Every 3 s it asks those addresses of `--join` that are no member's, and before it serves, those of the cluster that it last gave way to. Its note now has those.
If a larger cluster answers and lists it, it asks that one's members, and refuses clients if most of their sites answer.

**A regression,** found by a model testing operations. At first it also asked removed members' addresses. A larger, unrelated cluster with the same names reused one that was still in `--join`, and rightful nodes refused all clients. Those addresses are no longer asked.

**Cost.** One call every 3 s to each such address, which includes members that `--join` names by another name. A node that had been refusing starts up to 4 s later.
A node still cannot know of a cluster that never calls it, and that its `--join` does not name, or names only by a removed member's address.
An unrelated, larger cluster with a node of the same name and site still looks like the first, if `--join` reaches it by an address that the membership does not record, such as another name for a removed member's machine.
The node then refuses clients. Its error says to correct `--join`. Because of its note, it must also restart once while that cluster is stopped or out of reach.

**Test.** `operating.TestASecondClusterAtNewAddressesRefusesEvenAfterARestart`, `node.TestNoRivalIsSoughtAtARemovedMembersAddress`.
