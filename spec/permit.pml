/*
 * A get that passes through no loop is never stale, and is the snapshot at its header.
 *
 * A reader's loop publishes a permit, in several steps. A get reads the clock, the permit, the mark of its key
 * and the cache, each in a step of its own, and may be paused between any two. Meanwhile entries are logged,
 * replaced and applied; a transaction locks the key; the lease lapses or is given up; and a snapshot clears the
 * store. If LEADS, the reader is the leader too, and closes by its own clock.
 *
 * That a reader's log has every write which has been shown is `readers`' claim, and that closings hold is `closing`'s.
 */

#include "rules.pml"

mtype = {
	publish_before_sending, /* The loop publishes before any acknowledgement leaves, */
	publish_before_reading, /* and before it publishes a later reading of a leader's clock. */
	review_when_listed,     /* A closing that the leader has replaced is a change. */
	mark_entries,           /* It marks the keys of unapplied entries */
	mark_locks,             /* and of locks, */
	mark_first,             /* before it replaces the terms, */
	unmark_last,            /* and takes marks off only afterwards. */
	count_endings,          /* A lease that is given up voids the permit at once, */
	withdraw_to_clear,      /* and so does a snapshot. */
	clock_after_arrival,    /* A get reads the clock after it has arrived, */
	within_lease,           /* and needs a lease that lasts until then. */
	base_before_mark,       /* It reads the leader's clock, by which closings move on, before it looks for a mark. */
	mark_before_cache,      /* It looks for a mark before it reads the cache, */
	terms_unchanged,        /* and then that the terms are the same. */
	raise_to_version,       /* A later version raises its revision, */
	revision_is_closed      /* which must be closed. */
}

/* Bounds: TOP (at most 7), the highest revision; LEADS; TERMS, how many are published; and FAULTS (at most 3). */

#define up_to(r) ((2 << (r)) - 1)

/* The world. One entry is in flight at a time, and is named by its stamp. */
byte closed;    /* no later entry is stamped at or below it */
byte entry;     /* 0 if there is none */
bool prepares;  /* it locks the key, and is resolved later */
byte committed; /* the set of versions */
byte shown;     /* the newest that any client knows of */
byte unseen;    /* the set of revisions at which answers have said that there is no version */
bool lapsed;    /* real time has passed the end of the lease */

/* The replica. */
bool logged, acked, resigned, cleared;
bool runs = LEADS; /* its closing moves on with the leader's clock */
byte base, heard, lock, cache, reading;

/* What the loop has published. step is how far it has come with the next. */
byte terms, serial, terms_closed, terms_reading, step;
bool mark, terms_runs, terms_void, changed = true;

#define wants_mark (keeps(mark_entries) && logged || keeps(mark_locks) && lock != 0)
#define has_all    (entry == 0 || logged || lock != 0)
#define may_fail   (lapsed + resigned + cleared < FAULTS)
#define fixed      (runs -> 0 : max(heard, cache))
#define is_idle    (step == 0)

inline log() { logged = true; changed = true; printf("the replica logs %d\n", entry) }

active proctype Loop() {
end:
	do
	:: atomic {
		is_idle && entry == 0 && max(closed, reading) < TOP;
		closed = max(closed, reading) + 1; entry = closed;
		if :: prepares = false :: prepares = true fi;
		printf("the leader stamps %d; it prepares: %d\n", entry, prepares);
		if :: LEADS -> log() :: else fi
	}
	:: d_step { !LEADS && closed < TOP; closed++ }
	:: d_step { !LEADS && is_idle && entry != 0 && !logged && lock == 0; log() }
	:: d_step {
		!LEADS && is_idle;
		changed = changed || keeps(review_when_listed) && runs && !has_all;
		base = closed; runs = has_all; heard = (runs -> base : heard);
		printf("a closing at %d comes; the log holds its last entry: %d\n", base, runs)
	}
	:: d_step { !LEADS && is_idle && !changed; terms_reading = base }
	:: d_step { is_idle; changed = true }
	:: d_step { is_idle && changed; mark = mark || wants_mark } /* a forked step marks ahead, and takes no mark off */
	:: d_step {
		!LEADS && is_idle && logged && !acked && !has(committed, entry);
		logged = false; heard = 0; runs = false; changed = true;
		printf("another leader replaces the entry here, and a third may yet commit it\n")
	}
	:: d_step {
		LEADS && is_idle && reading < TOP && implies(keeps(publish_before_reading), !changed);
		reading++; terms_reading = reading
	}
	:: d_step { is_idle && logged && implies(keeps(publish_before_sending), !changed); acked = true }
	:: d_step {
		entry != 0 && (acked || lapsed || resigned);
		committed = committed | only(entry); shown = entry;
		printf("%d is shown to a client\n", entry);
		assert(!(committed & unseen))
	}
	:: d_step {
		is_idle && logged && has(committed, entry) && !cleared;
		logged = false; acked = false; changed = true;
		if :: prepares -> lock = entry :: else -> cache = entry; entry = 0 fi;
		printf("the replica applies it\n")
	}
	:: d_step { is_idle && lock != 0 && !cleared; cache = lock; lock = 0; entry = 0; changed = true }
	:: d_step { may_fail && !lapsed; lapsed = true; printf("the lease lapses\n") }
	:: d_step {
		is_idle && may_fail && !resigned;
		resigned = true; terms_void = keeps(count_endings); changed = true;
		printf("the node gives up its lease\n")
	}
	:: d_step {
		is_idle && may_fail && !cleared;
		cleared = true; cache = 0; terms = (keeps(withdraw_to_clear) -> 0 : terms);
		printf("a snapshot clears the key\n")
	}
	:: d_step {
		is_idle && changed && !cleared && serial < TERMS;
		mark = mark && (wants_mark || keeps(unmark_last)) || wants_mark && keeps(mark_first); step = 1
	}
	:: d_step {
		step == 1;
		serial = serial + (terms == 0 || terms_closed != fixed || terms_runs != runs); /* the same terms are left in place */
		terms = (resigned -> 0 : serial); terms_closed = fixed; terms_runs = runs; step = 2;
		printf("the loop publishes terms %d, closed to %d\n", terms, terms_closed)
	}
	:: d_step { step == 2; mark = wants_mark; changed = false; step = 0 }
	od
}

inline read_base(now) { limit = (running && now -> max(limit, terms_reading) : limit) }

active proctype Get() {
	byte owed, at, held, limit, version;
	bool late, running;
	atomic {
		select(at : 0 .. TOP);
		late = lapsed; owed = shown
	}
	if
	:: d_step { !keeps(clock_after_arrival); owed = shown }
	:: else
	fi;
end_terms:
	d_step {
		terms != 0 && !terms_void && implies(keeps(within_lease), !late);
		held = terms; limit = terms_closed; running = terms_runs; version = (keeps(mark_before_cache) -> 0 : cache);
		printf("a get at %d, which is owed %d, takes terms %d\n", at, owed, held)
	}
	d_step { read_base(keeps(base_before_mark)) }
end_mark:
	!mark;
	d_step { read_base(!keeps(base_before_mark)); running = false }
	d_step { version = (keeps(mark_before_cache) -> cache : version); at = (keeps(raise_to_version) -> max(at, version) : at) }
end_answer:
	d_step {
		implies(keeps(terms_unchanged), terms == held) && implies(keeps(revision_is_closed), at <= limit);
		printf("it answers version %d at %d\n", version, at);
		unseen = up_to(at) & ~up_to(version);
		assert(owed <= version && version <= at && !(committed & unseen));
		owed = 0; at = 0; held = 0; limit = 0; version = 0
	}
}
