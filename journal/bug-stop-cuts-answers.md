# A clean stop cut answers short, and told streams "no leader"

**Fixed.** A stopping node gives its requests 9 of the stop's 12 s, and ends streams with "server stopped".

**Who found it.** A model testing the clean stop.

**How it showed.**

1. A client on a link of 2 MB/s deleted 10 MiB with `prev_kv`, and its node got SIGTERM. The connection was closed after 3.5 s. The keys were gone, and their values were never delivered.
2. A rolling restart closed watches that required a leader for good, though their clients had every endpoint.

**The causes.**

1. Requests had a limit of their own, 3 s, which was less than the 8 s for which a node retries one. It was short because a watch of the node's health never ended, and so every stop could take the whole of it.
2. A stop ends the streams and sends GOAWAY at once. A client that resumed before it had read the GOAWAY came back to the same node. That was no longer ready, and so said "no leader", which etcd's client takes as final.

**The fix.** The requests' limit is what the disk does not need of the stop's. A watch of the node's health ends like every other stream. A node that is leaving does not count as having no leader.

**Tests.** `operating.TestAStoppingNodeFinishesASlowAnswer` and `TestAStoppingNodeSendsItsStreamsElsewhere`. Each of the three changes was seen to be needed.

**Cost.** A client that leaves an answer unread can hold a stop for 9 s, where it was about 3.
