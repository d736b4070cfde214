# The client's own Mutex and Election can have two holders

**Open.** The cause is in etcd's client, and is the same with etcd.

**Who found it.** A model reviewing leases.

**How it shows.** A waiter's key is deleted and put again, as by a second `Mutex` of the same session. The waiter is then granted together with the one that was behind it.

**The cause.** `concurrency.Mutex` waits for the keys that were ahead at the start, and then asks only whether its own key exists. `Election` does not ask even that.

**What was considered.** The store sees only gets, puts and watches, and answers each rightly. To stop the recipe it would have to hide a key that exists, or refuse a valid write.

**What to do.** Use a session for one attempt at a time, guard writes with `Mutex.IsOwner`, or call the server's `Lock` and `Campaign`.

**Test.** `etcd.TestAClientsMutexThatHasLostItsPlaceDoesNotPassOthers`, which is marked as failing.
