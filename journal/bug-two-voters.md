# A list of two sites left its group at two voters for good

**Fixed.** A model testing disks and clocks found it, with no fault.

**How it showed.** A cluster had two sites of one node, and a prefix with `--sites a,b`. It gained a third site, and then a second node in a and in b.
The group got four replicas, but kept two voters and stayed "switching". One node's death stopped its writes.

**The cause.** With three sites, the default `survive` asks for three, and so forbids any site a second voter. The list allowed only two.
[An earlier fix](bug-held-for-good.md) lowered that need, but only for groups that `recover` had rebuilt.

**The fix.** The rule is now in `policy.Policy.Need`, which placement, changes of voters, merges and recovery all ask.
Two listed sites need what a cluster of those two would: four voters if each has two nodes, and otherwise two. One listed site needs three voters.
A new policy with so short a list is still refused.

We considered lowering only the number of sites. The group would then need three voters, and a drain that takes it from four back to two would never end.

**Cost.** None that we know of. Such a prefix never survived the loss of a site.

**Test.** `policy.TestAShortListLetsItsVotersFollowItsSitesNodes`.
