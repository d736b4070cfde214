/*
 * A follower that logs appends without the Raft library acknowledges and applies only what it would have with it.
 *
 * The library is log.pml's follow. Made again from the log, it takes all of that for durable, so here it knows nothing
 * of the disk. Leaders of any term send any part of their logs at any time. One batch is being synced while the next
 * gathers, and a crash loses both. Each keeps only its last acknowledgement, which may be of any append.
 */

#include "rules.pml"

mtype = {
	extend_in_own_term,   /* An append is logged without the library only in the follower's own term, */
	extend_last_entry,    /* and only if it follows the log's last entry, by term as well as index. */
	commit_within_append, /* It raises the commit index no further than its own last entry. */
	ack_after_sync,       /* An acknowledgement waits for a sync, even if the log had its entries already. */
	replaced_not_durable, /* Entries that are replaced cease to count as durable, */
	replaced_not_synced   /* and a sync that is under way no longer counts for their indexes. */
}

/* Bounds: ENTRIES and TERMS. */

typedef Plan { bit unused }
#define copy_plan(to, from) skip
#include "log.pml"

typedef Batch {
	byte log, term;       /* what the disk will have */
	byte up_to;           /* the index that will count as durable */
	byte acked, ack_term  /* the acknowledgement that waits for it */
}

byte  chosen;                     /* the last entry that is committed */
byte  leader_commit[TERMS];       /* and the last that each leader knows to be */
byte  log, term, commit, durable; /* the follower's memory; the last two are indexes */
byte  disk_log, disk_term;
Batch syncing, gathering;
bit   busy;
byte  t, prev, last;

#define index_of(e) entry[e].index
#define min(a, b)   ((a) < (b) -> (a) : (b))
#define shared(a, b) index_of(last_of(entry[a].path & entry[b].path))
#define ANY_TERM    t = 0 :: newest_term >= 1 -> t = 1 :: newest_term >= 2 -> t = 2 :: newest_term >= 3 -> t = 3

#define WIN(e)    exists(e) && holds(e, chosen) -> newest_term++; leader_log[newest_term] = e; leader_commit[newest_term] = chosen
#define COMMIT(e) exists(e) && holds(e, chosen) && committable(t, e) -> chosen = e; leader_commit[t] = e
#define LAST(e)   exists(e) && holds(leader_log[t], e) -> last = e
#define PREV(e)   exists(e) && holds(last, e) -> prev = e

inline empty_batch(b) { b.log = 0; b.term = 0; b.up_to = 0; b.acked = 0; b.ack_term = 0 }

/* The entry is on the disk, unless a later leader has replaced it there. */
inline acknowledge(e, in_term) { assert(disk_term > in_term || holds(disk_log, e)) }

inline take_append() {
	if
	:: (t == term || !keeps(extend_in_own_term)) && last != prev && index_of(prev) == index_of(log) &&
	   (entry[prev].term == entry[log].term || !keeps(extend_last_entry)) ->
		assert(prev == log); /* log matching */
		assert(t >= term);   /* a vote in a later term has been given by the log as it was */
		log = last;
		commit = max(commit, shared(leader_commit[t], (keeps(commit_within_append) -> last : leader_log[t])))
	:: else ->
		if
		:: t >= term && holds(log, prev)
		:: else -> term = max(term, t); goto rejected
		fi;
		term = t;
		if
		:: holds(log, last) ->
			if :: !keeps(ack_after_sync) -> acknowledge(last, t) :: else fi
		:: else ->
			if :: keeps(replaced_not_durable) -> durable = min(durable, shared(log, last)) :: else fi;
			if :: keeps(replaced_not_synced) -> syncing.up_to = min(syncing.up_to, shared(log, last)) :: else fi
		fi;
		follow(log, last);
		commit = max(commit, shared(leader_commit[t], last))
	fi;
	gathering.up_to = index_of(log); gathering.acked = last; gathering.ack_term = t;
rejected:
	skip
}

/* What it takes for committed is, and what it may apply is on its disk. */
inline check() {
	assert(commit <= shared(log, chosen));
	assert(min(commit, durable) <= shared(log, disk_log));
	t = 0; prev = 0; last = 0
}

init {
	do
	:: atomic { newest_term < TERMS - 1 -> if :: ANY_ENTRY(WIN) fi }
	:: atomic { room_in_log -> if :: ANY_TERM fi; propose(t); check() }
	:: atomic { if :: ANY_TERM fi; if :: ANY_ENTRY(COMMIT) :: else fi; check() }
	:: atomic { if :: ANY_TERM fi; if :: ANY_ENTRY(LAST) fi; if :: ANY_ENTRY(PREV) fi; take_append(); check() }
	:: atomic {
		!busy -> busy = 1;
		syncing.log = log; syncing.term = term; syncing.up_to = gathering.up_to;
		syncing.acked = gathering.acked; syncing.ack_term = gathering.ack_term;
		empty_batch(gathering)
	}
	:: atomic {
		busy -> busy = 0;
		disk_log = syncing.log; disk_term = syncing.term; durable = max(durable, syncing.up_to);
		acknowledge(syncing.acked, syncing.ack_term);
		empty_batch(syncing); check()
	}
	:: atomic { /* a crash */
		log = disk_log; term = disk_term; commit = 0; durable = index_of(log);
		busy = 0; empty_batch(syncing); empty_batch(gathering)
	}
	od
}
