/*
 * The survey: a read of several groups that takes no locks.
 *
 * Each group has one key, and is a single step, as its log and read paths make it. The reader asks
 * the first READS groups, round after round, while writes and transactions go on in all of them.
 * Within a round, the groups and the canvasses of votes answer in any order.
 *
 * A write takes effect when it is applied, and a transaction with its last vote. The read must
 * return what the keys held at one instant between its start and its end.
 */

#include "rules.pml"

mtype = {
	look_twice,              /* Several groups must be seen on both sides of the instant, */
	stand_still,             /* with no key changed in between. */
	one_may_move,            /* The instant may be that at which one group was seen, if all the others */
	still_before_pivot,      /* stood still from the round before */
	still_after_pivot,       /* until the round after. */
	account_for_locks,       /* The transaction of each lock must be known to fall on one side, */
	locks_before_pivot_too,  /* even if the lock has gone by the round after. */
	decided_in_round_before, /* It is before the instant if it was seen to commit in an earlier round, */
	decided_by_every_vote,   /* which takes all its votes, */
	short_in_round_after,    /* and after the instant if it lacked a vote in a later round. */
	forgotten_is_unknown,    /* A vote that may have been forgotten shows nothing. */
	read_at_its_revision,    /* A locked key is read at the revision of a transaction that is included, */
	read_below_lock,         /* and otherwise below the lock; changes are looked for from there. */
	wait_for_revision,       /* That read waits for the locks at or below its revision. */
	read_again_if_stale      /* The first round's answer will do only if the key was never locked or changed. */
}

/* Bounds: GROUPS (at most 3), READS, TXNS (at most 2), WRITES (of one key, or of another in its group). */

#define EVERY_GROUP ((1 << GROUPS) - 1)
#define READ_GROUPS ((1 << READS) - 1)
#define NOBODY      3

/* The store. */

typedef Group {
	byte floor;
	byte versions; /* the set of revisions at which the key was written */
	byte holder = NOBODY;
	byte asked_for /* the least revision that the holder may take */
}

/* All but the revision are sets of groups. */
typedef Txn {
	byte everywhere, prepared, refused, resolved;
	byte revision /* the highest that its votes have asked for */
}

Group group[GROUPS];
Txn   txn[TXNS];
byte  writes;

#define committed(t) (txn[t].everywhere != 0 && txn[t].prepared == txn[t].everywhere)
#define forgotten(t) (committed(t) && txn[t].resolved == txn[t].everywhere)

/* A key's value is how often it has been written, and a state is two bits for each key that is read. */
#define one_each(groups) (has(groups, 0) | has(groups, 1) << 2 | has(groups, 2) << 4)
#define value_at(g, rev) count8(group[g].versions & (2 << (rev)) - 1)
#define count8(set)      (count(set) + count((set) >> 4))

bool began;
byte instant[TXNS + WRITES + 1]; /* the states since the read began */
byte now;

inline take_effect(groups) {
	if
	:: began && (groups & READ_GROUPS) -> instant[now + 1] = instant[now]; now++
	:: else
	fi;
	instant[now] = instant[now] + one_each(groups & READ_GROUPS)
}

#define me group[g]

#define write(rev) me.versions = me.versions | only(rev); me.floor = max(me.floor, rev)

inline prepare(t) {
	d_step {
		has(txn[t].everywhere & ~txn[t].prepared & ~txn[t].refused, g) && me.holder == NOBODY;
		me.holder = t;
		me.asked_for = me.floor + 1;
		txn[t].revision = max(txn[t].revision, me.asked_for);
		txn[t].prepared = txn[t].prepared | only(g);
		printf("group %d is locked by t%d, from revision %d\n", g, t, me.asked_for);
		if
		:: committed(t) -> take_effect(txn[t].everywhere)
		:: else
		fi
	}
}

inline refuse(t) {
	d_step {
		has(txn[t].everywhere & ~txn[t].prepared, g) && txn[t].prepared != 0 && txn[t].refused == 0;
		txn[t].refused = only(g);
		printf("group %d refuses t%d\n", g, t)
	}
}

inline resolve(t) {
	d_step {
		me.holder == t && (committed(t) || txn[t].refused != 0);
		if
		:: committed(t) -> write(txn[t].revision)
		:: else
		fi;
		me.holder = NOBODY;
		me.asked_for = 0;
		txn[t].resolved = txn[t].resolved | only(g);
		printf("group %d resolves t%d\n", g, t)
	}
}

#if TXNS == 1
#define ANY_TXN(step) step(0)
#else
#define ANY_TXN(step) step(0) :: step(1)
#endif

active [GROUPS] proctype Log() {
	byte g = _pid;
	do
	:: d_step {
		writes < WRITES && g < READS && me.holder == NOBODY;
		writes++;
		write(me.floor + 1);
		take_effect(only(g));
		printf("group %d writes at revision %d\n", g, me.floor)
	}
	:: d_step { writes < WRITES; writes++; me.floor++; printf("group %d raises its floor to %d\n", g, me.floor) }
	:: ANY_TXN(prepare)
	:: ANY_TXN(refuse)
	:: ANY_TXN(resolve)
	od
}

/* The reader. */

typedef Reply {
	bool moved;
	byte floor;
	byte holder = NOBODY;
	byte asked_for
}

/* Rounds are counted back from the one under way, so that a survey may take any number. */
#define UNDECIDED  0
#define THIS_ROUND 1
#define LAST_ROUND 2
#define EARLIER    3

typedef Suspect {
	byte heard;    /* the groups whose vote for it has been seen */
	byte revision;
	byte decided;  /* in which round its fate was seen */
	bool aborted;
	bool lacking;  /* a vote, in this round */
	bool to_canvass
}

Reply   previous[READS], got[READS];
Suspect suspect[TXNS];
byte    round = 1; /* 3 stands for any later one */
byte    answered;  /* the groups that have, in this round */
byte    first;     /* the state that the first round showed */
byte    stale;     /* the groups for which that may not do */
byte    read_at[READS];

#define x           suspect[t]
#define includes(t) (suspect[t].decided > THIS_ROUND && !suspect[t].aborted)

/* The revision at which a key holds what a reply showed, and what the survey includes. */
#define piece(r) \
	(r.holder == NOBODY -> r.floor : \
	(includes(r.holder) && keeps(read_at_its_revision) -> suspect[r.holder].revision : \
	(r.floor < r.asked_for || !keeps(read_below_lock) -> r.floor : r.asked_for - 1)))

inline hear_prepared(t, g, rev) {
	if
	:: suspect[t].decided == UNDECIDED ->
		suspect[t].revision = max(suspect[t].revision, rev);
		suspect[t].heard = suspect[t].heard | only(g);
		if
		:: suspect[t].heard == txn[t].everywhere || !keeps(decided_by_every_vote) ->
			suspect[t].decided = THIS_ROUND
		:: else
		fi
	:: else
	fi
}

inline hear_fate(t, refusal) {
	x.decided = THIS_ROUND;
	x.aborted = refusal;
	x.revision = (refusal -> 0 : txn[t].revision)
}

inline ask(g) {
	d_step {
		g < READS && !has(answered, g);
		began = true;
		answered = answered | only(g);
		got[g].floor = group[g].floor;
		got[g].holder = group[g].holder;
		got[g].asked_for = group[g].asked_for;
		if
		:: round == 1 ->
			got[g].moved = group[g].holder != NOBODY;
			first = first | count8(group[g].versions) << 2 * g
		:: else -> got[g].moved = group[g].versions >> piece(previous[g]) + 1 != 0
		fi;
		printf("group %d answers: moved %d, floor %d, lock %d\n", g, got[g].moved, got[g].floor, got[g].holder)
	}
}

inline canvass_in(t, g) {
	d_step {
		x.to_canvass && x.decided == UNDECIDED && has(txn[t].everywhere & ~x.heard, g);
		printf("group %d is canvassed about t%d\n", g, t);
		if
		:: has(txn[t].refused, g) || has(txn[t].resolved, g) -> hear_fate(t, !committed(t))
		:: has(txn[t].prepared & ~txn[t].resolved, g) -> hear_prepared(t, g, group[g].asked_for)
		:: else -> x.lacking = true
		fi
	}
}

/* A canvass may go unanswered, and a commit may also be heard of from a group that has resolved it. */
inline canvass(t) {
	if
	:: canvass_in(t, 0)
	:: canvass_in(t, 1)
	:: canvass_in(t, GROUPS - 1)
	:: d_step { x.decided == UNDECIDED && committed(t) && (txn[t].resolved & answered); hear_fate(t, false) }
	:: d_step { !keeps(forgotten_is_unknown) && x.decided == UNDECIDED && forgotten(t); hear_fate(t, true) }
	fi
}

#define every_read(test) (test(0) && test(1 % READS) && test(2 % READS))

#define clear(r, before, may_lack) \
	(r.holder == NOBODY || !keeps(account_for_locks) || suspect[r.holder].aborted || \
	 suspect[r.holder].decided > (before) - !keeps(decided_in_round_before) || \
	 (may_lack) && suspect[r.holder].lacking)

/* The instant at which this round began, or at which a lone group answered. */
#define clear_alone  (READS == 1 && clear(got[0], THIS_ROUND, false))
#define clear_now(g) (implies(keeps(stand_still), !got[g].moved) && clear(got[g], THIS_ROUND, true))
#define between      (clear_alone || implies(keeps(look_twice), round > 1) && every_read(clear_now))

/* The instant at which the last round saw the pivot. */
#define clear_around(g) \
	(implies(g == pivot || keeps(locks_before_pivot_too), clear(previous[g], LAST_ROUND, true)) && \
	 (g == pivot || clear(got[g], LAST_ROUND, true) && \
	  implies(keeps(one_may_move), !previous[g].moved) && implies(keeps(still_after_pivot), !got[g].moved)))
#define around \
	(round > 1 && (READS == 1 || implies(keeps(still_before_pivot), round == 3)) && every_read(clear_around))

inline copy_reply(to, from) {
	to.moved = from.moved;
	to.floor = from.floor;
	to.holder = from.holder;
	to.asked_for = from.asked_for
}

inline meet_locks() {
	for (g : 0 .. READS - 1) {
		stale = stale | (got[g].moved || got[g].holder != NOBODY) << g;
		if
		:: got[g].holder != NOBODY -> hear_prepared(got[g].holder, g, got[g].asked_for)
		:: else
		fi
	}
}

Reply blank;

inline next_round() {
	for (t : 0 .. TXNS - 1) {
		x.decided = x.decided + (x.decided == THIS_ROUND || x.decided == LAST_ROUND);
		x.lacking = x.lacking && !keeps(short_in_round_after);
		x.to_canvass = false
	}
	for (g : 0 .. READS - 1) {
		if
		:: got[g].holder != NOBODY -> suspect[got[g].holder].to_canvass = true
		:: else
		fi;
		copy_reply(previous[g], got[g]);
		copy_reply(got[g], blank)
	}
	round = round + (round < 3);
	answered = 0;
	printf("another round\n")
}

inline settle(kept) {
	for (g : 0 .. READS - 1) {
		read_at[g] = (g == kept -> piece(previous[g]) : piece(got[g]))
	}
}

#define readable(g) (group[g].holder == NOBODY || group[g].asked_for > read_at[g] || !keeps(wait_for_revision))

/* Each key is read as soon as it can be, or later: by then its past no longer changes. */
inline fetch() {
	for (g : 0 .. READS - 1) {
		if
		:: has(stale, g) && keeps(read_again_if_stale) ->
			first = first & ~(3 << 2 * g) | value_at(g, read_at[g]) << 2 * g
		:: else
		fi
	}
	printf("the read returns 0x%x\n", first);
	for (t : 0 .. now) {
		found = found || instant[t] == first
	}
	assert(found)
}

active proctype Reader() {
	byte g, t, pivot;
	bool found;
	atomic {
		for (t : 0 .. TXNS - 1) {
			if
			:: txn[t].everywhere = 3
			:: GROUPS == 3 -> txn[t].everywhere = 5
			:: GROUPS == 3 && READS > 1 -> txn[t].everywhere = 6
			:: GROUPS == 3 -> txn[t].everywhere = 7
			fi
		}
	}
	do
	:: ask(0)
	:: ask(1)
	:: ask(2)
	:: ANY_TXN(canvass)
	:: atomic {
		answered == READ_GROUPS;
		d_step { meet_locks(); skip };
		/* The code tries them in this order, and only a pivot that has moved. Any may be tried here. */
		select(pivot : 0 .. READS - 1);
		if
		:: between -> settle(NOBODY); break
		:: around -> settle(pivot); break
		:: d_step { next_round(); pivot = 0 }
		fi
	}
	od;
	atomic { every_read(readable); fetch() }
}
