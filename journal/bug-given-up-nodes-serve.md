# Nodes that `recover` gave up can serve behind a cut

**Open.** If an operator says `--they-are-off` of a majority of the sites, and those run again where they reach no survivor, they serve stale reads and acknowledge writes that are then lost.

**How it shows.** Three sites of five are given up behind a cut. Either they were all paused and now wake, or one ran on alone and the other two
restart beside it. `TestNodesThatWereGivenUpServeNothingWhenTheyWakeBehindACut` and `TestNodesThatWereGivenUpServeNothingWhenTheyRestartBesideOneThatRanOn`
in `test/faults` are marked as expected to fail. They give the operator's word, and go on to the end.

**The cause.** Only a survivor can tell a node that it is fenced. One that wakes waits 1.5 s for that (`heartbeat/active.go`), and any voter that
never restarted vouches for those that did (`replica/rollback`).

**What cannot be fixed.** A majority of the sites that runs on, connected, cannot tell this from the loss of a minority, which it must survive.
That is why the command [asks for the operator's word](bug-recover-takes-a-cut-for-a-loss.md).

**What could be, and has not been tried.** Let a node have *continuity* until it boots, or goes a time T (say 60 s) without a majority of the sites, paused or not.
Without it, it takes no part in its groups and vouches for nobody, until a node that has it, or one in every site, has answered. `recover` would give
up a majority of the sites only after T of silence. Lost nodes would then serve nothing unless a majority of the sites among them was connected at least once in every T.
The price: after more than T with no majority anywhere, service would need every site or `recover`, and every such recovery would take T longer.
