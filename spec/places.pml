/*
 * A row whose value has been left in a segment of the log can always be read, by any reader and after any loss of power.
 * And a row that has been dropped never comes back.
 *
 * There is one segment, with the values of ROWS rows. A row is absent, has its value, or has a place in the segment. The
 * store keeps writes in order, and a crash leaves them as they were at some flush. The log would then put the rows again.
 * The segment of an import is written in the same way, but its rows do not pass through the backlog.
 */

#include "rules.pml"

mtype = {
	place_if_synced,   /* A row gets a place only once the bytes there are durable, */
	place_if_linked,   /* and the store's link to the file, */
	place_if_open,     /* and only while the segment is open. */
	drain_before_pass, /* A pass begins after the drain that may have found it open. */
	count_after_copy,  /* The segment is given up only if a pass has found no place in it, */
	flush_before_free, /* the store has flushed since, */
	await_readers,     /* and the readers from before have ended. */
	copy_if_present,   /* A value is copied to a row only if that still has its place. */
	log_keeps_off,     /* The log reuses no file to which the store has a link, */
	store_keeps_off,   /* and the store gives the log none that it still has. */
	closed_at_boot,    /* A segment of an earlier boot is closed: it may be a copy of the log's file. */
	close_after_import /* No pass waits for an import, so its segment is closed only once Pebble has its rows. */
}

/* Bounds: ROWS and CRASHES. */

#define ABSENT 0
#define VALUE  1
#define PLACE  2
#define NONE   255

#define IDLE    0
#define COPY    1
#define COUNT   2
#define FLUSH   3
#define EMPTIED 4

byte row[ROWS], flushed[ROWS];
byte written, synced;      /* how many of the rows' values the log's file has, and has durably */
byte copy_has = ROWS;      /* how many the store's file can have: fewer if it is a copy */
byte dropped;              /* a set of rows */
byte seen;                 /* the set of rows that have places for the one reader */
byte draining = NONE;      /* a row that has been given a place, and that Pebble has yet to take */
byte moving = NONE;        /* a row whose value has been read, to be copied */
byte phase, next, crashes; /* next is the row that the pass is at */
bool importing;            /* that row is an import's */
bool linked, link_synced, closed, retired, overwritten;
hidden byte i;

#define may_close implies(keeps(close_after_import), !importing)
#define drained   (draining == NONE || importing)
#define readable(r) (linked && !overwritten && r < written && r < copy_has)

inline flush() {
	for (i : 0 .. ROWS - 1) { flushed[i] = row[i] }
	skip
}

inline crash(copied) {
	crashes++;
	written = synced; linked = link_synced;
	copy_has = (copied && linked && written < copy_has -> written : copy_has);
	closed = linked && (closed || keeps(closed_at_boot));
	for (i : 0 .. ROWS - 1) {
		row[i] = flushed[i];
		if
		:: row[i] != ABSENT -> dropped = dropped & ~only(i)
		:: else
		fi
	}
	seen = 0; draining = NONE; importing = false; moving = NONE; phase = IDLE; next = 0
}

active [ROWS] proctype Row() {
end:
	do
	:: d_step { _pid < written && !has(dropped, _pid) && draining == NONE; row[_pid] = VALUE }
	:: d_step {
		_pid < written && !has(dropped, _pid) && draining == NONE && linked &&
		implies(keeps(place_if_synced), _pid < synced) && implies(keeps(place_if_linked), link_synced) &&
		implies(keeps(place_if_open), !closed);
		draining = _pid
	}
	:: d_step { draining == _pid && !closed; importing = true }
	:: d_step { draining == _pid; row[_pid] = PLACE; draining = NONE; importing = false }
	:: d_step { row[_pid] != ABSENT && draining != _pid; row[_pid] = ABSENT; dropped = dropped | only(_pid) }
	:: d_step { row[_pid] == PLACE && phase != EMPTIED; seen = seen | only(_pid) }
	:: d_step {
		assert(implies(row[_pid] == PLACE || has(seen, _pid), readable(_pid)));
		assert(implies(has(dropped, _pid), row[_pid] == ABSENT));
		assert(retired || !overwritten)
	}
	od
}

active proctype Node() {
end:
	do
	/* The log. */
	:: d_step { !retired && written < ROWS; written++ }
	:: d_step { synced < written; synced = written }
	:: d_step { !retired && !linked && phase == IDLE; linked = true; closed = false; copy_has = ROWS }
	:: d_step { linked != link_synced; link_synced = linked }
	:: d_step { !retired && synced == written && may_close; retired = true; closed = true; overwritten = !linked || !keeps(log_keeps_off) }

	/* The store. */
	:: d_step { flush() }
	:: d_step { linked && !closed && may_close; closed = true }
	:: d_step { seen != 0; seen = 0 }
	:: d_step { phase == IDLE && linked && closed && implies(keeps(drain_before_pass), drained); phase = COPY; next = 0 }
	:: d_step { phase == COPY && moving == NONE && next < ROWS; moving = (row[next] == PLACE -> next : NONE); next++ }
	:: d_step { phase == COPY && moving == NONE && next < ROWS; next++ } /* what is copied is a matter of policy */
	:: d_step {
		moving != NONE;
		row[moving] = (row[moving] == PLACE || !keeps(copy_if_present) -> VALUE : row[moving]);
		moving = NONE
	}
	:: d_step { phase == COPY && moving == NONE && next == ROWS; phase = (keeps(count_after_copy) -> COUNT : FLUSH); next = 0 }
	:: d_step { phase == COUNT && next < ROWS && row[next] != PLACE; next++ }
	:: d_step { phase == COUNT && next < ROWS && row[next] == PLACE; phase = IDLE; next = 0 }
	:: d_step { phase == COUNT && next == ROWS; phase = FLUSH; next = 0 }
	:: d_step {
		phase == FLUSH; phase = EMPTIED;
		if
		:: keeps(flush_before_free) -> flush()
		:: else
		fi
	}
	:: d_step { phase == EMPTIED && implies(keeps(await_readers), seen == 0); phase = IDLE; linked = false }
	:: d_step {
		phase == EMPTIED && implies(keeps(await_readers), seen == 0) && implies(keeps(store_keeps_off), retired);
		phase = IDLE; linked = false; overwritten = true
	}

	:: d_step { crashes < CRASHES; crash(false) }
	:: d_step { crashes < CRASHES; crash(true) }
	od
}
