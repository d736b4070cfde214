# Tests that start nodes by hand could be given each other's ports

**Fixed.** The nodes of `test/operating` take their ports from the same reserved blocks as a lab's. The store has no part in it.

**The cause.** A fleet counted up from a port that its process ID chose, among the labs' blocks, and reserved nothing. Other nodes took port 0, and some tests
restarted them on the port that they had been given. So while a node was down, a node of another test could take its port. Then the first could not come back,
or the second heard calls from a cluster that was not its own, or answered for a node that was meant to be silent.

**How it showed.** It is the likely cause of [one run](bug-join-nodes-gone.md) in which a node did not wait for its `--join` addresses. That is not proven.

**The fix.** `labtest.Address` reserves a port until its test ends. No assertion has changed. The nodes of `strangers_test.go` still take port 0 for their peers.

**A second cause,** which once kept a lab's node from starting, with "address already in use". The pool probed a port by listening on it. A process that another test was starting at that moment
kept the socket from its fork until its exec. Now no fork can happen during a probe. `ports.TestAPortIsFreeWhileOtherProcessesAreBeingStarted` failed in 10 runs of 10 before.
