# What the model check taught

**Summary.** Giving leases to nodes, and not to groups, changed every argument for safety, so we modelled the rules in
the Spin model checker. It found five holes, two of which were already in the code. Four were closed; the fifth needs
two restores of one disk, and is documented. The first models passed 7 million states without finishing, so we kept them
small, with one for each layer and a tree of entries in place of logs. They then finished in 2.8 to 4.2 million states.
The price is that nothing checks the layers together. Four later models, of [closings and snapshots](#closings-and-snapshots),
found no wrong answer.

Leases between nodes, rather than grants for each group, make an idle group free. They also move every safety argument:
a grant no longer follows the log, so a lease can be valid for a reader that was removed long ago. We modelled the new
rules in Spin (`spec/`) while the code was being written, and read the code against them afterwards.

## Holes

**A quorum read under a joint plan.** The design asked a majority of the *incoming* voters. But voters change when their
entry is committed, not when it is appended. A leader can commit the joint entry and a write behind it in one round of acks
from the outgoing voters alone. A copy that has applied only the joint entry then asks the incoming voters, and none of
those who answer has the write. It takes two entries and no failure. The read must hear from both majorities
(`ask_outgoing_too`).

**A release must outlive the copy.** We guessed that a tombstone against old snapshots made it safe for a dropped copy to
forget everything. Spin disagreed, with five entries: the node is asked to release a reader that was added after the plan
it has applied, then applies its older removal and drops the copy. A snapshot that is newer than the tombstone brings
back the released reader, with a live lease. Releases are kept by the node, not by the copy (`release_outlives_replica`).

**A crash can bring back the copy that a snapshot was replacing.** This one was in the code, after 10,000 seeds. A node has
acknowledged a merge, and then misses a split at the same key. While the left half's snapshot is being installed, the old
left copy is off the shelf, and the snapshot names another neighbour. So nothing seemed to need the frozen right copy, and
it could be given up. A crash then brought back a left copy with a merge that it could never apply, and which a leader with
a longer log would go on feeding. It takes seven steps (`spec/check --trace merge keep_for_replaced`). The installer now
keeps the neighbours of the copies that it replaces. The rule that it had, to keep the *snapshot's* neighbour, turns out
to save only work.

**A new leader must commit before it reveals.** This too was in the code, for the few minutes since leaders without a lease
had begun to answer first and prove their lead afterwards. The proof is the leader's next entry becoming stable, which
seemed to show that nobody had replaced it. But an entry can be committed and still held up by a reader. A new leader that
inherits it and evicts the reader could find it stable, and answer its client, with no entry of its own committed. The old
leader then reads without that write, wins a third term, and gets its proof committed: Raft's figure 8, with a stale read in
place of a lost entry.
Now no leader finds anything stable before it has committed an entry. (Such reads have since been removed, and their model, `proof`, with them.)

**Marks order one history, not two.** A disk is rolled back before anyone has heard of its last syncs, which is harmless.
The node carries on and votes. Then the *abandoned* disk is put back, with a mark as high as the one that peers remember,
and nothing notices. Closing that needs a chain of boots in every packet, or marks that follow the wall clock. It takes two
restores, the second to a copy from after the first one's, so it is stated in `docs/promises.md` and left open.

These were found by thinking about how to write the models, and the models then confirmed them:

- **A quorum read must wait for each answer.** Neither maximum will do. The greatest term may be a short dead branch that
  the asker has already passed by index. The greatest index may be a long dead branch that it has passed by term. The
  second needs five entries; with four, the model wrongly called the rule redundant.
- **A dropped copy needs a tombstone,** or a late snapshot revives a plan that names a live session. Nor may a copy be
  dropped with a later plan in its tail: it may have acked writes as a reader already.
- **Epochs are reused** when a plan is truncated, and a release is forgotten in a restart. So a leader may ask only for the
  release of a reader in a stable plan. Naming the session in the promise also passed, but needs a larger message.
- **A grant must name the holder's boot,** and a session must be durable before it is announced.
- **The commit index must be synced with the entries that brought it.** Otherwise a restarted node can be two plans behind
  its own log, and be elected by voters who no longer overlap the real ones.
- **A group must not speak for keys that it has lost.** "Below the floor and no vote here" means refused, and that is the
  normal state of the *other* half's keys after a split. Asked about them, a group would abort a transaction that the client
  has been told is committed (`speak_for_own_keys`).

## Rules that carry less than we thought

- A reader's ack need not be durable. The model lets a restart lose any part of its log, and nothing breaks, because the
  restart ends the session. Only acks that count towards the commit need the disk. A reader that does not vote could ack
  before it syncs.
- Leased reads do not need one plan in flight, nor a leader's own entry before a plan. `readers.pml` has neither. Holding a
  lease under every plan in the tail does that work.
- A leader's own entry before a change of voters is not needed either, when voters change at commit. It held without, on
  three nodes and on four.

## Making it small enough

Spin stored 85,000 to 450,000 states a second on a busy machine, so a run had about ten million to spend.

| Model | First draft | Change | After |
| --- | --- | --- | --- |
| `readers`, 3 entries, 3 terms, 2 sessions | stopped at 7.2 million | No history of acks; evict only when a leader is held up | 4.0 million |
| `quorum`, 4 entries, 3 terms | stopped at 7.1 million | No logs or terms for voters, only what each helped to commit | 4.2 million |
| `lease` | stopped at 7.3 million, with 2 asks and 5 ticks | Keep ticks left, not clock readings | 2.8 million, for runs of any length |

What helped most was decided before any run: a tree of entries in place of logs, one reader in place of all, and a model
for each layer, which assumes only what the layer below checks. The price is that nothing checks the layers together.

Taking each rule out tests the model as much as the rule. Four removals passed at first. Two were redundant rules. The
other two were bounds too small: the case above, and Raft's own old-term commit, which needs four terms.

`survey`, `proof`, `absent`, `rollback` and `merge` were written last, from the code, and add 144 s of CPU to a check of 608 s.
The survey held both as it was, with one round at a time ("Model the survey, votes without a copy, old disks and merges"),
and with rounds that overlap. The first model counted rounds back from the current one, and so allowed any number. The second
has three or four, and stays small by hearing each reply at once: a late one can only let the reader conclude less. `survey` went when snapshot reads replaced the survey.

## Closings and snapshots

`closing`, `ceiling`, `publish` and `snapshot` were written from the code, just after it. They have 79 rules, of which 77 give a
counterexample when taken out. With all the rules in, none gives a wrong answer. Reading the code in order to model it found one bug.

**A node that had nothing to acknowledge said nothing.** Closings list only what has changed since the receiver's last acknowledgement.
A receiver that restarts must take that back, but it sent a message only if it had closings of its own or a number to acknowledge. So one that
led no groups ignored every later message, and its reads went to the leader from then on. No answer was wrong, so no check of safety
could see it. The simulation met it at about the same time. `publish` therefore checks a little progress too: from every state, two
exchanges without loss bring the receiver up to date (`ack_even_nothing`).

**Stamps can fall in a frozen group.** A new leader asks only the last closer in its log, on the ground that each Lead is stamped above
what the one before had closed. But a frozen state must not change, so a Lead that is applied there leaves no trace of its stamp. A leader
freezes, closes a revision and hands over; its successor thaws the group and writes below that revision. It is safe only because a
replica drops a closing once it has applied an entry of a later term. Without freezes that rule is redundant, so it looks like one that
could go (`spec/check --trace closing applied_in_that_term`).

**Three things carry less than they seem to.**

- The outgoing voters. A new leader may take its bound from half of either set of a joint plan, so a closing needs a ceiling from both.
  If it asked only the incoming voters, their ceiling would be enough, under each plan in the tail.
- A grant of a ceiling need not name the holder's boot, unlike a lease.
- A message of closings that has been overtaken would do no harm if it were taken in.

**Real time needs a key that is not read.** With two groups, both read, the model held without the commit wait of reads, and with a leader
that answers below its coordinator's clock. A group that is read keeps its own writes in order with the header. Both rules matter only for a key
that the read does not touch, so those runs read one group of two. Likewise a stale answer to a status query is hidden when the other
group is read too.

**What made them small.** The rules only compare revisions, so `closing` follows one revision and keeps a bit for each stamp, and needs no clock. It keeps
no replicas either: in every state it tries each log and each applied entry. `snapshot` names entries by their stamps, and keeps only the slowest
clock. The default runs have at most 1.2 million states. They take no longer than before, since the verifiers for counterexamples are now optimised less.

**What they leave out.** No model has a split or a merge in the middle of a read, two transactions at once, ranges, compaction, or the uniqueness of
revisions. Nor has any an old disk under a ceiling, which is the one place where a closing rests on a clock: a voter that may have lost its last grants
reports what it could grant now. That can be too low if its clock is behind the holder's by more than about the time for which it was down.
