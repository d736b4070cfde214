# Seeing and saving a cluster while groups are down

**Summary.** When one group lost its majority, listings and backups failed altogether, because they asked only leaders.
They could skip silent leaders, send a new message to any replica, always ask every node, or ask leaders first and then
every node. We chose the last, by reasoning. Each replica also reports what it is waiting for, which feeds the log, a
metric, the commands and the dashboard. A backup leaves out what it cannot read, and says so in its output, its exit
status and its file. Listing 1,025 groups took 0.6 s with 512 of them down, against 0.4 s with all up.

## The problem

With one group short of a majority on 15a2309, `groups` printed only `the group that holds "" does not answer`. `nodes` showed `?`
for every count. `backup` tried for two minutes and saved nothing. All three listed the groups by asking leaders, and gave up at
the first that was missing. `TestOperatorsSeeAndSaveWhatIsLeftInAnOutage` shows all of that, and now catches it.

## Asking a replica, instead of having it tell

A replica could log when it begins and ends a wait. But every way out of a wait would have to remember to say so, and a site's
failure would be a line for each of thousands of groups. So `Replica.Blocker` works the reason out from the present state, during
the count of replicas that a node makes anyway, and nothing is kept that could go stale. The node logs a line for each reason,
after two seconds. When 512 groups lost their majority together, that was one line.

## Listing groups that have no leader

| option | |
| --- | --- |
| go on past the leaders that do not answer | Each costs a timeout, and tells nothing, not even where its group ends. |
| a new message to any replica | A node on probation hears nothing about groups, and after a power cut that may be every node. |
| always ask every member | A connection to each node for each listing, and `pin` lists 40 times a second. One paused node would slow them all. |
| **leaders first, then every member** | Those calls go outside the protocol, like a join's. |

A group that has its majority and is only electing gets three more seconds, so a failover does not show as an outage. If no
replica of a group can be reached, the node's directory still says where it was.

On five regions, one run each on a busy machine:

| | `groups` |
| --- | --- |
| 1,025 groups, all up | 0.4 s |
| two sites killed, and 512 of those groups down | 0.6 s |
| three groups; one site killed and one paused | 2.0 to 3.5 s, as a paused node takes the whole timeout |

Scripts take the JSON of `groups` to be users' keys in order, so the system group is in it only with `--system`.

## Partial backups

**Skipping the dead groups is not enough.** A transaction that has prepared in a live group and a dead one keeps its keys locked in
the live one, and a read of the whole group waits for them. With eight clients writing such pairs as the nodes were killed, all eight
keys were stuck. Reading beneath the lock would be wrong, as the transaction may have been acknowledged. So leaders report their
overdue locks with the keys that decide them, and the backup leaves out just those.

**The list of what is missing comes last in the file**, because a group can go down half way
(`TestAGroupThatGoesDownDuringABackupIsLeftOut`). It only grows: a group that was away when the revision was chosen may have
acknowledged writes above it. Keys must be out of reach twice, two seconds apart, and in the eyes of a node that serves.

**The format's version did not change.** A whole backup is what it was, so old files restore. The list is a block that no page could
be, so an older build refuses a partial file and cannot take it for whole.

**A partial backup does not replace a file.** A nightly job that writes to one name would otherwise destroy the last copy of exactly the
keys that are in danger.

**The hold is in the system group.** If that is down the backup goes without, and takes one if it returns. Nothing safe rests on a hold:
a backup that outlasts the retention fails.

Not done: a backup is a client, and a node that hears a minority of the sites refuses clients. So with most sites down there is no
backup, even of groups that still have their majority.
