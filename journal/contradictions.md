# Where the documents disagreed

**Summary.** A model that listed every promise at 74f1ac49 found 17 places where the documents contradicted each other or the brief.
In each the stronger statement stands, and the system keeps it or the README lists the gap, unless the table says why not.

| subject | what disagreed | now |
| --- | --- | --- |
| Wrong answers | The README said that no known issue gave one, and the runbook that some did. | The README lists them first. |
| Wall clocks | "No promise needs synchronised clocks", but `--clock-error` does. | The README names the flag. It is off by default, and is the operator's word about the clocks. |
| Refusing for a clock | "No node refuses work for its clock", but one did outside its certificate's dates. | The promise stands. See [the bug](bug-certificate-clock.md). |
| The 2 s bound | The promises had a "known gap" for contended keys and refills, and a wait of 3.7 s by design. | Both were written after failing runs, so they are known issues and no longer in the promises. So is a switch that is late under overload. Overload itself queues and refuses, as no store can avoid. |
| The system group | Only one page said that keys outlast it by 3 s with Auth on. | The README and the runbook say so too. |
| "The default memory" | Several limits were given for 2048 MiB, which is no longer the default. | The one that is left says what it depends on. The others are in [thresholds](thresholds.md). |
| A node's rate of writes | 122,000 on one page, and 305,000 on another. | One page gives it. |
| Long outages | A "known gap" after 25 s with no majority had been fixed. | Deleted. |
| Revisions after a restore | "Whatever the clocks", and "if two machines agree". | The first holds for revisions up to the backup, and the second for later ones, of which a backup can know nothing. The help says both. |
| Lost nodes | "Never serve again", beside an old store that can. | A known issue; [its file](bug-given-up-nodes-serve.md) says why nothing can stop a majority behind a cut. |
| Limits | A request past one "changes nothing", but two kinds of write were applied. | [Narrowed](bug-answer-of-a-write.md), and the rest is a known issue. |
| Leases and locks | "Never ends early", but it can after `recover`. The client's `Mutex` "works", and can have two holders. | A recovery reports that it loses writes, and a renewal is one. [The second](bug-client-recipes.md) is a known issue. |
| A voter's snapshot | The runbook said that it leaves out old revisions. | Deleted; it has them all. The wait is a known issue. |
| Headers | "No header is below an acknowledged write", but that of a watch's creation can be. | The promise stands, and this is a known issue. A watch starts as on an etcd follower. Closing the gap would make 1,000 watches take [92 s to create, where etcd takes 3.8](watch.md). |
| Loss of a site | Survived "by default", but only with three sites. | Every page says three or more. With two, no majority outlives either. |
| Restoring a prefix | It "fails rather than replace a client's write", but could undo a deletion. | [Fixed](bugs.md#since-74f1ac49). |
| Policies | No step breaks one, but `--force` does. | Both pages name it. |
