# A second cluster served after a restart, or at a new address

**Fixed.** Found by a model checking the record of requests.

**How it showed.** `init` had founded [a second cluster](bug-init-founds-a-second-cluster.md) on new machines, and the first had come back.
A node that rightly refused all clients confirmed 17 to 46 puts after each restart. One whose machine had a new address never refused any.

**The cause.** A node learned of the first cluster only by being called, and forgot it at each start.

**The fix.** It also asks. Every 3 s it asks those addresses of `--join` that are no member's, and before it serves, those of the cluster that it last gave way to. Its note now has those.
If a larger cluster answers and lists it, it asks that one's members, and refuses clients if most of their sites answer.

**Cost.** One call every 3 s to each such address, which includes members that `--join` names by another name. A node that had been refusing starts up to 4 s later.
A node still cannot know of a cluster that never calls it, and that its `--join` does not name.

**Test.** `operating.TestASecondClusterAtNewAddressesRefusesEvenAfterARestart`.
