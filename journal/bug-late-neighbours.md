# Groups with little traffic switched a minute after their neighbours

**Fixed.** A model that checked the promises found it, in [the fourteenth audit](fourteenth-audit.md).

**How it showed.** One node led 30 idle groups. Another site began to write each every 2 to 3 s. Most moved there within 10 s, and five took about a minute.

**The cause.** [A run](runs.md) earned its verdict in under 2 s, before every group had had a request. Only the groups that were in it by then were given that.
Once they had left, the node led too few groups to have runs. So each of the rest had to rule out chance alone, which takes about 16 requests.

**The fix** (`followLate` in `control/run.go`). A verdict for a whole run stands for 30 s, and the run lasts as long, however few groups are left.
A group that gets its first requests meanwhile follows it, if its own traffic would gain at least half as much. One that has switched, or come to the node, since then does not.

**Cost.** One chance request can move an idle group after its neighbours. A node that never led over 16 groups still prices each by itself.

**Test.** `sim.TestGroupsWithLittleTrafficSwitchWithTheirNeighbours`. Without the fix, it leaves three to eight groups behind.
