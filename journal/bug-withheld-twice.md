# A withheld write was applied over newer ones

**Fixed.** A model testing recoveries found it by reading, and then showed it on real nodes.

**How it showed.** An operator accepted some keys of a withheld transaction, and clients wrote them. Their group then merged with another that had many keys in doubt.
The next `doubt accept --apply` gave those keys their withheld values again, so acknowledged writes were lost.

**Cause.** A withheld transaction is kept whole until all its keys are accepted. Only the rebuilding of a group took the accepted ones out. But a group that is not rebuilt can doubt a key again:
when over 64 KiB of ranges are joined, when a later recovery leaves a lock's outcome in doubt, or when a restore is given up.

**Fix.** `State.Hold`, which all of those call, takes the accepted keys out of a write before it doubts one of them again.

Taking them out at each accept would be simpler. But a replica of version 14 would then differ after every partial accept. It now differs only where this bug would have struck.

**Test.** `TestAnAcceptedKeyThatIsInDoubtAgainGetsNoWriteThatWasWithheldBefore`, and the planted bug `doubt-keeps-accepted`.
