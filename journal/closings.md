# Closing revisions without the log

**Summary.** A replica can read at a revision only if no later write will be stamped at or below it, even by a new leader with a wrong
clock. Logging that promise would cost every group a write many times a second. Instead a leader closes revisions in one message for all its
groups, up to a ceiling that a majority grants on heartbeats, and its successor stamps above that ceiling. Local reads stay local. Writes
resume after a crash as soon as before, in 794 ms against 789, but reads under `rowaa` now wait 606 ms where they did not wait at all.

## Outliving the leader

| option | why not |
| --- | --- |
| an entry for each closing | A write for each read of the present. It remains as the fallback for a leader with no ceiling. |
| a ceiling in each group's log | It must be no further ahead than a failover takes, so 15,000 idle groups would each log five entries a second. |
| votes carry the voter's highest grant | No extra round, and no sessions. But a voter goes on granting to the old leader's *node*, so each grant must be tied to each group's term, through restarts, removals and merges. We counted four special cases, and stopped. |
| wait out the old leader's lease | The successor must then stamp ahead of the most that it *might* have closed: about 300 ms more for each failover. |
| **ceilings granted to a session, which a `Lead` entry names** | Chosen. Leases already had sessions, durable refusals and their recovery after an old disk. |

Only the first and last were built; the figures for the others are arithmetic.

A successor needs a bound from one node, the last that its log names. A handover logs that nobody is named, so its successor asks nobody.
The first leader of a split's right half does not inherit the right to close: a successor could ask it for its bound before it had applied the split.

A node saves a ceiling a second above its grants, with the sync that each heartbeat makes anyway. After a restart its stamps start above that,
but its clock does not, since that would be a second of skew.

## Telling the replicas

One message has the sender's clock reading, which advances all its groups, and lists those whose logs have grown. Numbered messages with a full
resend after a gap would stall every group's reads for a round trip at each loss. So each message repeats all that has not been acknowledged,
unless that is much: [unlimited repeats filled a link](bugs.md#repeated-closings-filled-a-link-and-kept-it-full).

A closing is used only while the log matches its position. Remembering the revision alone is wrong: a second leader may replace the entry, and a
third commit it after all.

## How far ahead

A leader stamps ahead by what replication hides in any case, or by the way to its farthest reader plus the interval and a margin, if that is more.

- **Near sites.** With readers 20 ms apart, a 25 ms interval made a write wait 50 ms where replication takes 20. So a busy group takes the longest
  interval that is free, down to 5 ms, and the model counts the rest.
- **Idle groups** are closed only with the heartbeats. Either their first read or their first write must then wait. We chose the write: up to
  100 ms on top of 150 is less felt than 40 ms on top of nothing, and only the leader need know that a group is idle.
- **Handovers.** Readers would have had no closing for about 350 ms. The old leader's last closing therefore reaches as far ahead as its ceiling
  allows, while writes are waiting anyway. A split's entry does the same for its right half.

## What a change of leader costs

`BenchmarkStalls`: the slowest request from another site, in ms, as a mean over 30 placements in the five regions. Before, and now.

| | | a read | | a write | |
| --- | --- | --- | --- | --- | --- |
| `rowaa` | nothing happens | 0 | 0 | 227 | 227 |
| | the leader crashes | 0 | **606** | 789 | 794 |
| | it stops hearing | 0 | **451** | 858 | 883 |
| | it hands over | 0 | 11 | 400 | 402 |
| `quorum` | nothing happens | 104 | 104 | 175 | 176 |
| | the leader crashes | 337 | 570 | 698 | 696 |
| | it stops hearing | 339 | 449 | 749 | 791 |
| | it hands over | 171 | 170 | 322 | 368 |
| `owner` | nothing happens | 112 | 112 | 143 | 142 |
| | the leader crashes | 562 | 631 | 698 | 719 |
| | it stops hearing | 637 | 664 | 792 | 831 |
| | it hands over | 171 | 177 | 403 | 353 |

A leader that stops hearing goes on being granted for a moment, which is why that costs 25 to 40 ms more. It was 40 to 70 until a grantor
began to allow for the time that a request has waited for its heartbeat, so that ceilings need be asked for less far ahead.

## What they cost an idle node

With 15 nodes and 201 groups under `owner`, a node sent 32 kB a second where it had sent 27. Its CPU was the same, about 7% of a core.
Under `rowaa` it took 1% of a core and 8 kB a second more in the first minute after a write, and then no more CPU and 4 kB.

## What failed

- The pace first used the controller's distances, which are a guess of 100 ms until measured. Writes 40 ms from their readers were stamped 95 ms ahead.
- A node that had restarted, and led nothing, had no message in which to say so, and was never again sent a closing that it could use.

## A limit

A voter with an old disk does not know what it granted. It assumes the most that it could have granted by its present clock. That is too low
only if the cluster time had leapt ahead, and nobody that it can reach has heard so. [That has since been fixed](bug-forgotten-ceiling.md).
