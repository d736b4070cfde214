# `recover` took a cut for a loss

**Fixed.** It gives up nodes that could be serving only on the operator's word, and never one that a survivor still hears.

**How it showed.** With one site of three cut off and nothing else wrong, a bare `recover --yes` in that site made a second cluster. It served
stale reads, and stopped the healthy majority when the cut healed. With only one *link* cut, `nodes` showed every node up, and
`recover --yes` removed one of them for good.

**The cause.** The search for survivors took silence for death, and called each node directly, where heartbeats take a detour.

**The fix** is `checkSilence` in `internal/protocol/recovery/calls.go`.

- Each survivor reports the peers that answer its heartbeats, by any way. The command refuses to give up one of those.
- Nodes in fewer than a majority of the sites serve nothing by themselves, so they are given up as before. A site counts if any of its nodes is lost.
  Otherwise the command needs both `--lost` and `--they-are-off`.
- It needs them too unless the survivors are in a majority of the sites. Without that rule, a bare `recover --yes` on each side of a cut between two
  sites still made two clusters, on real processes. Now at most one side of any cut can go ahead unasked.
- In a cluster of one site every node reaches a majority of the sites. Counting nodes would not do there, since two of five can be a group's majority.
  So the word is needed if any group has lost its majority.

No flag overrides the first refusal: a node that is heard is not off, and may have the best replica. Stop it, or mend the link. A node that only
other lost nodes watch is heard by no survivor, and is judged by the direct call alone.

**The tests** are `TestRecoverDoesNotTakeAMajorityOfSitesForLostUnasked` and `TestRecoverGivesUpNoNodeThatIsReachedThroughAnother` in `test/faults`,
and two in package `recovery`.

**The cost.** A script that recovers from the loss of half the sites or more needs the new flag, or `they_are_off` in the API. A survivor's report has one more field.
If the operator's word is wrong, [the nodes that were given up can still serve](bug-given-up-nodes-serve.md).
