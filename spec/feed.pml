/*
 * A feed gives every change to some keys once, in order of revision, with a resolved revision.
 *
 * Each group has one key, and a replica that serves one leg of the feed. A transaction across the groups
 * is resolved late, below the stamps of entries that follow its prepares. A replica lags, collects its
 * history, is replaced by a snapshot, or fails, and the leg is then opened on another that may be behind.
 *
 * That closings hold is `closing`'s claim. A session between two nodes delivers in order or ends.
 */

#include "rules.pml"

mtype = {
	resolved_is_closed,    /* A replica's resolved revision is closed, and is not its clock's reading, */
	resolved_below_tail,   /* is below every entry that it has yet to apply, */
	resolved_below_locks,  /* and is below every lock on the keys. */
	scan_on_opening,       /* A new leg looks in the store for what was written before it. */
	reopen_after_snapshot, /* A snapshot brings versions that no entry shows, so it ends the leg. */
	check_history,         /* A leg that needs a version at or below the GC threshold ends the feed, */
	threshold_is_gone,     /* since a tombstone at the threshold itself is collected. */
	wait_for_every_leg     /* The feed is resolved to the least of its legs. */
}

/* Bounds: TOP (at most 7), the highest revision, and FAULTS. */
#define GROUPS 2

#define up_to(r)      ((2 << (r)) - 1)
#define between(a, b) (up_to(b) & ~up_to(a))

/* A log is the set of its entries' stamps, which rise, and a replica has applied those up to one. */
byte clock, faults;
byte entries[GROUPS], writes[GROUPS], prepare[GROUPS], resolve[GROUPS];
byte applied[GROUPS], closing[GROUPS], threshold[GROUPS];

#define committed    (prepare[0] != 0 && prepare[1] != 0)
#define commit       max(prepare[0], prepare[1])
#define is_done(g)   (resolve[g] != 0 && resolve[g] <= applied[g])
#define is_locked(g) (prepare[g] != 0 && prepare[g] <= applied[g] && !is_done(g))
#define truth(g)     (writes[g] | (committed -> only(commit) : 0))
#define stored(g)    ((writes[g] & up_to(applied[g]) | (is_done(g) -> only(commit) : 0)) & ~up_to(threshold[g]))

/* A leg has sent all up to its position. noted is the revisions at which it knows that it must look. */
byte position[GROUPS], noted[GROUPS], sent[GROUPS];
bool ended;

inline open_leg(g) { noted[g] = (keeps(scan_on_opening) -> between(position[g], applied[g]) : 0) }

inline next_entry(g) {
	r = applied[g] + 1;
	do
	:: r <= TOP && !has(entries[g], r) -> r++
	:: else -> break
	od
}

inline append(g) { clock++; entries[g] = entries[g] | only(clock) }

active [GROUPS] proctype Group() {
	byte g = _pid, r, resolved;
end:
	do
	:: d_step { clock < TOP; append(g); writes[g] = writes[g] | only(clock); printf("%d logs a write at %d\n", g, clock) }
	:: d_step { clock < TOP && prepare[g] == 0; append(g); prepare[g] = clock; printf("%d prepares at %d\n", g, clock) }
	:: d_step { clock < TOP && committed && resolve[g] == 0; append(g); resolve[g] = clock; printf("%d logs the resolve\n", g) }
	:: d_step { closing[g] < clock; closing[g] = clock; printf("%d's replica hears a closing at %d\n", g, clock) }
	:: d_step {
		entries[g] & ~up_to(applied[g]);
		next_entry(g);
		applied[g] = r;
		noted[g] = noted[g] | (r == resolve[g] -> only(commit) : writes[g] & only(r)) & ~up_to(position[g]);
		printf("%d's replica applies %d\n", g, r);
		r = 0
	}
	:: d_step {
		faults < FAULTS && !is_locked(g) && threshold[g] < applied[g];
		faults++; threshold[g] = applied[g];
		printf("%d's replica collects up to %d\n", g, threshold[g])
	}
	:: d_step {
		faults < FAULTS && has(entries[g], clock);
		faults++; applied[g] = clock;
		if
		:: keeps(reopen_after_snapshot) -> open_leg(g)
		:: else
		fi;
		printf("%d's replica installs a snapshot\n", g)
	}
	:: atomic {
		faults < FAULTS;
		select(r : 0 .. TOP);
		faults++; applied[g] = (has(entries[g], r) -> r : 0); closing[g] = 0; threshold[g] = 0; r = 0;
		open_leg(g);
		printf("%d's leg moves to a replica that has applied %d\n", g, applied[g])
	}
	:: d_step {
		!ended;
		resolved = (keeps(resolved_is_closed) -> max(applied[g], closing[g]) : (clock < TOP -> clock + 1 : clock));
		next_entry(g);
		resolved = (keeps(resolved_below_tail) && r <= resolved -> r - 1 : resolved);
		resolved = (keeps(resolved_below_locks) && is_locked(g) && prepare[g] <= resolved -> prepare[g] - 1 : resolved);
		r = up_to(threshold[g]) >> (keeps(threshold_is_gone) -> 0 : 1);
		if
		:: keeps(check_history) && (noted[g] & r) -> ended = true
		:: else ->
			sent[g] = sent[g] | noted[g] & stored(g) & up_to(resolved);
			noted[g] = noted[g] & ~up_to(resolved);
			position[g] = max(position[g], resolved);
			r = (position[1 - g] < position[g] && keeps(wait_for_every_leg) -> position[1 - g] : position[g]);
			printf("%d's leg is at %d, and the feed at %d\n", g, position[g], r)
		fi;
		assert(ended || ((sent[0] ^ truth(0) | sent[1] ^ truth(1)) & up_to(r)) == 0);
		r = 0; resolved = 0
	}
	od
}
