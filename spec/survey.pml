/*
 * The survey: a read of several groups that takes no locks.
 *
 * Each group has one key, and is a single step, as its log and read paths make it. The reader asks
 * the first READS groups, round after round, while writes and transactions go on in all of them.
 * Rounds overlap, and the groups answer them in any order, or never. Their numbers are the only time.
 *
 * A write takes effect when it is applied, and a transaction with its last vote. The read must
 * return what the keys held at one instant between its start and its end.
 */

#include "rules.pml"

mtype = {
	known_from_next_round,   /* A reply shows the keys only as of the next round to begin, */
	stand_still,             /* unless it finds them unchanged since an earlier one. */
	granted_is_a_change,     /* A commit that it was told to take for granted is a change too. */
	still_since_round,       /* The instant is the start of a round, since which all have stood still; */
	still_since_pivot,       /* or that of one group's reply, the others having stood still from before it */
	pivot_before_round,      /* until a round that began after it. */
	account_for_locks,       /* The transaction of each lock must be known to fall on one side. */
	decided_before_instant,  /* It is before the instant if it was seen to commit in an earlier round, */
	decided_by_every_vote,   /* which takes all its votes, */
	lacking_after_instant,   /* and after the instant if it lacked a vote in a later round. */
	forgotten_is_unknown,    /* A vote that may have been forgotten shows nothing. */
	read_at_its_revision,    /* A locked key is read at the revision of a transaction that is included, */
	read_below_lock,         /* and otherwise below the lock; changes are looked for from there. */
	wait_for_revision,       /* That read waits for the locks at or below its revision. */
	read_again_if_stale      /* The first round's answer will do only if the key was never locked or changed. */
}

/* Bounds: GROUPS (at most 3), READS, ROUNDS, TXNS (at most 2), WRITES (of a key, or of another beside it). */

#define EVERY_GROUP ((1 << GROUPS) - 1)
#define READ_GROUPS ((1 << READS) - 1)
#define NOBODY      3
#define SLOTS       2 /* for transactions; those beyond TXNS have no keys */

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
Txn   txn[SLOTS];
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

#if TXNS < 2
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

/*
 * The reader. It hears a reply at once, and the votes that the reply shows whenever it likes, as if
 * by a canvass. Hearing later would only let it conclude less.
 */

typedef Sighting {
	byte heard_in; /* the newest round by then, or zero if there is no reply yet */
	byte since;    /* the first round at whose beginning the key is known to have been like this */
	byte floor;
	byte holder = NOBODY;
	byte asked_for
}

typedef Suspect {
	byte heard;      /* the groups whose vote for it has been seen */
	byte decided_in; /* the newest round when its fate became known, or zero */
	bool aborted;
	byte short_in    /* the newest round whose canvass found a vote yet to be cast */
}

Sighting sighting[ROUNDS * READS];
Suspect  suspect[SLOTS];
byte     begun = 1; /* the number of the newest round */
byte     first;     /* the state that the first round showed */
byte     stale;     /* the groups for which that may not do */
byte     read_at[READS];

#define seen(r, g) sighting[((r) - 1) * READS + (g)]
#define x          suspect[t]

#define committed_before(t, r) (suspect[t].decided_in != 0 && suspect[t].decided_in < (r) && !suspect[t].aborted)
#define includes(s, r)         (s.holder != NOBODY && committed_before(s.holder, r))

/* The revision at which a key holds what a reply showed, and what was known to commit before a round. */
#define piece(s, r) \
	(includes(s, r) && keeps(read_at_its_revision) -> txn[s.holder].revision : \
	(s.holder == NOBODY || s.floor < s.asked_for || !keeps(read_below_lock) -> s.floor : s.asked_for - 1))

#define reply   seen(r, g)
#define earlier seen(e, g)

inline note_reply() {
	reply.heard_in = begun;
	reply.since = (keeps(known_from_next_round) -> begun : r) + 1;
	reply.floor = me.floor;
	reply.holder = me.holder;
	reply.asked_for = me.asked_for;
	stale = stale | (me.holder != NOBODY) << g;
	printf("group %d answers round %d: floor %d, lock %d\n", g, r, me.floor, me.holder)
}

inline answer_first() {
	began = true;
	note_reply();
	first = first | count8(me.versions) << 2 * g
}

/* A round may confirm any reply that had come when it began. The code takes the newest. */
inline confirm() {
	note_reply();
	if
	:: me.versions >> piece(earlier, r) + 1 != 0 && keeps(stand_still) -> stale = stale | only(g)
	:: else ->
		printf("  unchanged since round %d\n", e);
		reply.since = earlier.since;
		if
		:: includes(earlier, r) && keeps(granted_is_a_change) ->
			reply.since = max(reply.since, suspect[earlier.holder].decided_in + 1)
		:: else
		fi
	fi
}

#define heard_before(s, r) (s.heard_in != 0 && s.heard_in < (r))

inline confirm_against(which) {
	d_step {
		which < r && r <= begun && !reply.heard_in && heard_before(seen(which, g), r);
		e = which;
		confirm();
		e = 0
	}
}

/* Group g's reply to round r. */
active [ROUNDS * READS] proctype Reply() {
	byte g = (_pid - GROUPS) % READS, r = (_pid - GROUPS) / READS + 1, e;
	do
	:: d_step { r == 1 && !reply.heard_in; answer_first() }
	:: confirm_against(1)
	:: confirm_against(2)
	:: confirm_against(3)
	od
}

inline decide(t, refusal) {
	x.decided_in = begun;
	x.aborted = refusal;
	x.heard = 0
}

inline canvass_in(t, g) {
	d_step {
		began && txn[t].prepared != 0 && !x.decided_in && has(txn[t].everywhere & ~x.heard, g);
		printf("group %d is canvassed about t%d in round %d\n", g, t, begun);
		if
		:: has(txn[t].refused | txn[t].resolved, g) ->
			decide(t, (!committed(t) || forgotten(t) && !keeps(forgotten_is_unknown)))
		:: has(txn[t].prepared & ~txn[t].resolved, g) ->
			x.heard = x.heard | only(g);
			if
			:: x.heard == txn[t].everywhere || !keeps(decided_by_every_vote) -> decide(t, false)
			:: else
			fi
		:: else -> x.short_in = begun
		fi
	}
}

#define canvass(t) canvass_in(t, 0) :: canvass_in(t, 1) :: canvass_in(t, GROUPS - 1)

#define every_read(test) (test(0) && test(1 % READS) && test(2 % READS))

/* A finding: the replies to one round, but for that of the pivot, which is to an earlier one. */
byte round, pivot = NOBODY, pivot_round;

#define relied_on(g) seen(((g) == pivot -> pivot_round : round), g)
#define from_round   (pivot == NOBODY -> round : pivot_round)
#define cutoff       (from_round + !keeps(decided_before_instant))

#define accounted(s, short_by) \
	(s.holder == NOBODY || !keeps(account_for_locks) || suspect[s.holder].aborted || includes(s, cutoff) || \
	 suspect[s.holder].short_in >= (short_by))

#define short_by     (keeps(lacking_after_instant) -> round : 1)
#define answered(g)  (seen(round, g).heard_in != 0)
#define is_clear(g)  accounted(relied_on(g), short_by)
#define is_still(g) \
	((g) == pivot || seen(round, g).since <= from_round || \
	 !keeps((pivot == NOBODY -> still_since_round : still_since_pivot)))

/* A lone group need not stand still, but then no round is known to come after its reply. */
#define alone     (READS == 1 && accounted(seen(round, 0), ROUNDS + 1))
#define has_pivot (heard_before(seen(pivot_round, pivot), (keeps(pivot_before_round) -> round : ROUNDS + 1)))
#define is_found \
	(every_read(answered) && (pivot == NOBODY && alone || \
	 (pivot == NOBODY || has_pivot) && every_read(is_still) && every_read(is_clear)))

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
		held = held || instant[t] == first
	}
	assert(held)
}

#define first_is_in(g) (seen(1, g).heard_in != 0)

active proctype Reader() {
	byte g, t;
	bool held;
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
	:: d_step { begun < ROUNDS && every_read(first_is_in); begun++; printf("round %d begins\n", begun) }
	:: ANY_TXN(canvass)
	:: atomic {
		/* The code tries only the group that moved last as the pivot. Any may be tried here. */
		select (round : 1 .. ROUNDS);
		if
		:: skip
		:: round > 1 -> select (pivot : 0 .. READS - 1); select (pivot_round : 1 .. round - 1)
		fi;
		if
		:: is_found -> break
		:: else -> round = 0; pivot = NOBODY; pivot_round = 0
		fi
	}
	od;
	atomic {
		printf("found in round %d, with pivot %d of round %d\n", round, pivot, pivot_round);
		for (g : 0 .. READS - 1) {
			read_at[g] = piece(relied_on(g), cutoff)
		}
	}
	atomic { every_read(readable); fetch() }
}
