/*
 * No two slots may stamp the same revision of the pool, though their nodes divide it differently.
 *
 * A node's loan is a read of the system group, which may be of any age when it is used. It may stamp any revision at any
 * time, so no clock appears. A node that restarts, or takes over a slot, can only make another such read. Nobody gives a
 * loan back here, so each is checked against all that there have ever been.
 */

#include "rules.pml"

mtype = {
	read_closes,      /* A slot that a read does not show is given above the read's revision. */
	slots_stay_given, /* A read shows every slot that has ever been given, though its member has been removed. */
	powers_of_two,    /* The pool has as many parts as the highest of them, rounded up to a power of two. */
	loan_ends,        /* A loan ends a term after its read, */
	new_slot_waits    /* and begins a term after its slot was first given, unless every division has that slot. */
}

/* Bounds: SLOTS (at most 8), TOP (the last step of the system group's time), TERM, and FEWEST: the least number of parts.
 * Slots are numbered from 0. Each step of time has eight revisions of the pool. */

#define END (TOP + TERM + 1)

byte now = 1, closed; /* the system group's time, and the highest at which it has been read */
byte shown = 1;       /* the slots that a read finds */
byte given[SLOTS];    /* when each was first given; the founder's has always been */
byte lent[SLOTS * (END + 1)];

#define part(slot, at) lent[(slot) * (END + 1) + (at)]
#define ever           (_pid == 0 || given[_pid] > 0)
#define begun(at)      (_pid < FEWEST || (at) > given[_pid] + (keeps(new_slot_waits) -> TERM : 0))
#define ended(at)      (keeps(loan_ends) && (at) > now + TERM)

active [SLOTS] proctype Slot() {
	bool member = (_pid == 0);
	byte parts, mine, at, i;
	do
	:: d_step { _pid == 0 && now < TOP; now++ }
	:: d_step {
		!member && implies(keeps(read_closes), now > closed);
		printf("slot %d is given at %d\n", _pid, now);
		given[_pid] = (ever -> given[_pid] : (keeps(read_closes) -> now : 1));
		shown = shown | only(_pid); member = true
	}
	:: d_step {
		member && _pid == SLOTS - 1;
		printf("the member of slot %d is removed\n", _pid);
		shown = (keeps(slots_stay_given) -> shown : shown & ~only(_pid)); member = false
	}
	:: d_step {
		member;
		closed = now; parts = FEWEST;
		do
		:: (shown >> parts) != 0 -> parts = (keeps(powers_of_two) -> 2 * parts : parts + 1)
		:: else -> break
		od;
		printf("slot %d reads at %d, and takes one part of %d\n", _pid, now, parts);
		for (i : 0 .. 7) { mine = mine | (i % parts == _pid -> only(i) : 0) }
		for (at : 1 .. END) {
			part(_pid, at) = part(_pid, at) | (begun(at) && !ended(at) -> mine : 0);
			for (i : 0 .. SLOTS - 1) { assert(i == _pid || (part(i, at) & part(_pid, at)) == 0) }
		}
		parts = 0; mine = 0; at = 0; i = 0
	}
	od
}
