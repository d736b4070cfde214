# One policy that was out of reach let others be broken

**Fixed.** A change of policy, a drain and a removal are now checked against each prefix by itself.

**How it showed.** By reading. After a forced removal had left the policy of `a/` out of reach, `z/` could be given one that the cluster could not meet, and a node that
`y/` needed could be drained without `--force`. With two policies out of reach, the first could not be taken back before the second.

**The cause.** A change was refused if the table's first error differed from its first error before. So one error hid all those of later prefixes.

**The fix.** `policy.CheckChange` compares the errors prefix by prefix. It costs nothing. The test is `TestAPolicyThatIsOutOfReachExcusesNoOther` in `registry`.
