# Two threads that poll

**Summary.** Go woke two threads for each packet, and so moved a node's work to a cold core each time. Now one thread reads all the peers' connections and runs the loop's short iterations, and another reads
clients and neighbours. Each connection's reader is a coroutine, so TLS and HTTP/2 are unchanged.
