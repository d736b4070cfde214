# Confined values reached a barred site in another group's log

**Fixed.** A model testing disks and clocks found it.

**How it showed.** While d-1 was down, `""` and some longer prefixes were barred from site d. Values were then put under the longer ones, and the policy on `""` was removed.
When d-1 started, those values were in its files for about 10 s.

**The cause.** d-1 had not heard that its replicas were dropped. The groups split, and added it to their left halves, which it may hold. It still had their logs,
so it was sent all the entries since. Those included the right halves' writes from before the split. Another dead replica had kept the leaders from trimming them.

**The fix.** Until a learner has caught up, its leader looks at the entries that it is about to send or have relayed. If one has a key that has left the group,
and is barred from the learner's site, the learner gets a snapshot instead (`replica/flow/sites.go`). A replica that is added again gets no role until it has caught up, so it always passes this check.

**What else we considered.**

- A snapshot for every replica that is added again. A later leader cannot tell that it was, without a new field in the plan.
- Trimming the log when a replica is added. A restart reads those entries back, and other slow replicas would need snapshots.
- A snapshot for any learner that missed a split, if its site is barred from some later key. That decodes nothing, but sends needless snapshots over thin links.

**Cost.** The leader decodes such a learner's entries again while it catches up, but only if a policy bars its site from some later keys. No format changed.
Until they are upgraded, older leaders can still send the values.

**Tests.** `sim.TestAReplicaThatIsAddedAgainIsSentNoBarredKeyFromBeforeASplit`. The model is `spec/sites.pml`, and the planted bug is `barred-keys-in-log`.
