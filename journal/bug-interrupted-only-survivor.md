# An only survivor's interrupted recovery could not be resumed

**Fixed.** Running `recover` again finishes it.

**Who found it.** A model testing recovery.

**How it showed.** Two of three nodes were lost. `recover` got Ctrl-C after it had fenced them, and before it had rebuilt the system group. Later runs hung or failed. No data was lost.

**The cause.** A node whose disk knows of no other member waits at its start for its `--join` addresses, or for `recover --yes`.
A resumed run restarts the node under a new cluster ID, and so each waited for the other.
A further run ended that wait, but then waited for the node to serve. That needs the system group, which the run had yet to rebuild.

**The fix.** A restart that a recovery orders does not wait. And `recover` goes ahead as soon as the node runs. It still waits at its end until the node works.

**Cost.** None. Any other start waits as before.

**Test.** `operating.TestAnOnlySurvivorsInterruptedRecoveryCanBeRunAgain`.
