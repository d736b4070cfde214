# The original of an only member's moved disk served beside its copy

**Fixed,** by undoing the change that caused it. No release had it. The model that made that change wrote it down as a price, and one that reviewed it called it a regression.

**How it showed.** A cluster is down to one member. That stops, and a copy of its disk starts on another machine, with `recover --yes`, and takes writes.
The first machine's process is then started again. It served at once, without those writes. In v0.2.0 it waited.

**The cause.** To spare [the wait of an only member](bug-join-nodes-gone.md), `catchUp` took a [restart token](warm-restarts.md) as proof that the disk was not old.
A token proves that only of its own machine. Other voters say whether a copy has run, and an only member has none.

**Two promises conflict here.** Starting every node is to be enough after a kill, and an old disk is to answer nothing. Take one run in which the process only restarts, and one in which a copy has served meanwhile, out of its reach.
The original has the same disk and token in both, and hears the same silence. So it must serve in both or wait in both, and safety decides.

| option | verdict |
| --- | --- |
| The copy calls the original's address, or the original calls its own. | A cut defeats it, and so does a copy that is down just then. |
| The original looks for signs that its files were read. | A snapshot of the volume leaves none. |
| `recover` asks for the operator's word that the original has been emptied. | That is only a warning. |
| The original starts unaided only within some seconds of its stop, and every other start alone first waits that long. | Both serve if the original is started during that wait. It also slows `recover`, and a start without `join`. |
| **The only member waits after every restart.** | Chosen. |

**Cost.** One command after each restart of such a member's process, as in v0.2.0. A start without `join` and `listen-peer` needs none.

**The test** is `operating.TestTheOriginalOfAnOnlyMembersMovedDiskServesNothing`, which failed before.
