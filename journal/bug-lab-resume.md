# A lab could not be resumed once a node had been removed

**Fixed.** Found by a model checking the record of requests.

**How it showed.** After `drain` and `remove`, the next `lab up` failed with that node's refusal to start.

**The cause.** A lab keeps every node's place, and waited for all of them to serve.

**The fix.** A node that says it has been removed is reported and stays down. It can be wiped and started again, as a real one can. This costs nothing.

**Test.** `cluster.TestALabResumesWithoutANodeThatHasBeenRemoved`.
