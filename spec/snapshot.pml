/*
 * A read across groups is the snapshot at its header, in two rounds, while writes and a transaction go on.
 *
 * Whatever the clocks say, its answer is for ever that of the header's revision, and has every write
 * to its keys that could have been shown to a client before it began. If clocks are within epsilon of
 * each other, no header and no new revision is below one that a client has been shown.
 *
 * Each group has one key. Stamps rise along a log, so an entry is named by its stamp, and a state by
 * the stamp up to which it has applied. An entry counts as logged only if it is going to be committed,
 * and a closing keeps later ones above it, which is what closing.pml checks. A replica may be any
 * distance behind, and each round goes to a new one.
 */

#include "rules.pml"

mtype = {
	highest_prepare,        /* A transaction takes the highest stamp of its prepare records, */
	resolve_above_revision, /* and each group, even one that it only reads, closes that as it unlocks. */
	linearizable_path,      /* In round one a replica takes the plan's linearizable path. */
	wait_for_closing,       /* It waits until the revision is closed, */
	wait_for_tail,          /* and has applied its key's entries up to there. */
	ask_about_locks,        /* It asks about each lock at or below the revision, */
	ask_whatever_the_stamp, /* and in round one about any that was there after that path. */
	every_record,           /* A lock is a version only if every other group has prepared. */
	forgotten_is_unknown,   /* If one has forgotten, the read waits for the lock to go. */
	query_closes,           /* A group says that it has no record only once it has closed the revision, */
	query_waits_for_record, /* and has none on its way, */
	query_is_linearizable,  /* and in round one after its own linearizable path, */
	path_sees_read_locks,   /* which finds even a prepare on keys that are only read. */
	asked_after_arrival,    /* Round one believes that only if it was asked after the read arrived, */
	ask_again_when_raised,  /* and no read believes it of a higher revision. */
	raise_for_versions,     /* Round one raises the revision to the key's newest version, */
	tombstones_count,       /* be that a tombstone */
	committed_locks_count,  /* or a lock that has committed. */
	second_round,           /* The groups that answered lower are read again at the highest. */
	stamp_above_clock,      /* A leader stamps above its clock, */
	never_below_clock,      /* and no read is answered below its coordinator's, even by a leader. */
	writes_wait,            /* A write is acknowledged only once the clock has passed it, */
	refutations_wait,       /* and so is a failed comparison, */
	reads_wait,             /* and a read that shows a version, */
	locks_are_revealed,     /* even one that is still a lock, */
	wait_for_epsilon        /* and passed it by epsilon. */
}

/*
 * Bounds: GROUPS (2 or 3), all of which the transaction touches; READS, how many of them are read;
 * WRITTEN, the set of groups that may get a plain write; LOOKS, the set whose keys the transaction
 * only reads; TOP (at most 5), the highest stamp that a clock gives; and CLOCKS, which is 1 if they are within epsilon.
 */

#define EPSILON 1
#define ALL     ((1 << GROUPS) - 1)

/* The stamps of each group's entries, or 0 until they are logged. */
byte write[3], prepare[3], resolve[3];
byte refused;   /* the set of groups whose prepare entry is a refusal */
byte floor[3];  /* later stamps are above this */
byte stable[3];

/* Every clock reads at least `slowest`. It moves only when a commit wait shows that it must have. */
byte slowest;
byte shown; /* the highest revision of any write that a client has been shown */

/* The read. */
byte round;      /* 0 before it begins, and 3 once it has been answered */
byte header;
byte least;      /* what `shown` was when it began */
byte owed[3];    /* the newest version that a client could have been shown by then */
byte reveals;
byte answered;   /* a set of groups */
byte answer[3];  /* the revision of the version */

/* The read at each group's replica. */
byte at[3];
byte checking;   /* a set of groups */
byte fresh_to[3];
byte applied[3];
byte unprepared_at[3]; /* some other group has been found with no record at this revision, */
byte unprepared_now;   /* and the set of groups which found that in a way that will do for round one */

#define groups_that(test) ((test(0) | test(1) << 1 | test(2) << 2) & ALL)
#define upto(stamp, limit) (stamp != 0 && stamp <= limit)

/* ---- What is true ---- */

#define is_prepared(g) (prepare[g] != 0 && !has(refused, g))
#define has_record(g)  upto(prepare[g], stable[g])
#define is_resolved(g) upto(resolve[g], stable[g])
#define records        groups_that(has_record)
#define commits        (groups_that(is_prepared) == ALL)
#define known_commit   (records == ALL && refused == 0)
#define known_abort    ((records & refused) != 0)
#define highest        max(max(prepare[0], prepare[1]), prepare[2])

byte revision; /* the transaction's, once it commits */

#define changes(g)         (!has(LOOKS, g))
#define if_upto(v, limit)  (v <= limit -> v : 0)
#define version(g, limit)  max(if_upto(write[g], limit), (changes(g) -> if_upto(revision, limit) : 0))

/* No write comes between what the transaction found and the revision that it takes. */
#define is_disturbed(g) (revision != 0 && write[g] > prepare[g] && write[g] <= revision)
#define is_wrong(g)     (g < READS && (answer[g] != version(g, header) || answer[g] < owed[g]))

inline check() {
	assert(groups_that(is_disturbed) == 0);
	assert(round < 3 || groups_that(is_wrong) == 0 && header >= least)
}

/* ---- Writes ---- */

inline commit_wait(rule, waited_for, version_shown) {
#if CLOCKS
	x = (keeps(rule) -> waited_for : 0);
	x = (keeps(wait_for_epsilon) || x < EPSILON -> x : x - EPSILON);
	slowest = max(slowest, x);
	x = version_shown;
	shown = max(shown, x);
	x = 0;
	printf("  a client has been shown %d, and every clock has reached %d\n", shown, slowest)
#else
	skip
#endif
}

#define may_stamp(s) (s <= TOP && s > floor[g] && implies(keeps(stamp_above_clock), s > slowest))
#define locked       (is_prepared(g) && resolve[g] == 0)

inline log_write(s) {
	d_step {
		has(WRITTEN, g) && write[g] == 0 && !locked && may_stamp(s);
		write[g] = s; floor[g] = s;
		printf("group %d logs a write at %d\n", g, s);
		assert(s > shown);
		check()
	}
}

/* The transaction begins as late as it can, with its first prepare. */
inline log_prepare(s) {
	d_step {
		prepare[g] == 0 && may_stamp(s);
		printf("group %d logs a prepare at %d\n", g, s);
		assert(highest != 0 || s > shown);
		prepare[g] = s; floor[g] = s;
		revision = (commits -> highest : 0);
		check()
	}
}

/* ---- The read at a replica ---- */

#define reading   (g < READS && (round == 1 || round == 2) && !has(answered, g))
#define is_checking has(checking, g)
#define has_lock  (changes(g) && !has(refused, g) && upto(prepare[g], applied[g]) && !upto(resolve[g], applied[g]))
#define matters \
	(keeps(ask_about_locks) && prepare[g] <= at[g] || \
	 keeps(ask_whatever_the_stamp) && is_checking && prepare[g] <= fresh_to[g])
#define in_tail(stamp) (stamp > applied[g] && stamp <= at[g])
#define tail_is_clear  (!in_tail(write[g]) && !(changes(g) && (in_tail(prepare[g]) || in_tail(resolve[g]))))
#define may_evaluate   (reading && implies(keeps(wait_for_tail), tail_is_clear))

#define others(set) ((set) & ~only(g))
#define found_commit \
	(keeps(every_record) -> known_commit : others(records & ~refused) != 0)
#define found_refusal \
	(known_abort || !keeps(forgotten_is_unknown) && others(groups_that(is_resolved)) != 0)
#define found_none \
	((keeps(ask_again_when_raised) -> unprepared_at[g] >= at[g] : unprepared_at[g] != 0) && \
	 implies(is_checking, has(unprepared_now, g)))

/* Group h says that it has no record. Its replica's log need hold only what the rules make it hold. */
#define must_be_in_log(h, latest) \
	(keeps(query_closes) && upto(prepare[h], at[g]) || \
	 keeps(query_is_linearizable) && latest && has_record(h) && (changes(h) || keeps(path_sees_read_locks)))

inline find_no_record(h) {
	d_step {
		h != g && h < GROUPS && reading && has_lock && matters && !found_none &&
		implies(keeps(query_waits_for_record), !must_be_in_log(h, is_checking));

		floor[h] = (keeps(query_closes) -> max(floor[h], at[g]) : floor[h]);
		unprepared_at[g] = max(unprepared_at[g], at[g]);
		unprepared_now = unprepared_now | checking & only(g);
		printf("group %d finds that group %d has no record at %d\n", g, h, at[g])
	}
}

/* An earlier read has asked about the same lock. It is worth following only if that can mislead. */
inline find_no_record_early(h) {
	d_step {
		!keeps(asked_after_arrival) && round == 0 && h != g && h < GROUPS && has_record(g) && prepare[h] == 0;
		floor[h] = max(floor[h], 1);
		unprepared_at[g] = 1;
		unprepared_now = unprepared_now | only(g);
		printf("for an earlier read, group %d finds that group %d has no record at 1\n", g, h)
	}
}

/* The applied state has at most two versions: the plain write, and the transaction's. */
inline evaluate(counts_lock) {
	floor[g] = (keeps(wait_for_closing) -> max(floor[g], at[g]) : floor[g]);
	stored = if_upto(write[g], applied[g]);
	txn = (changes(g) && upto(resolve[g], applied[g]) -> revision : 0);
	lock = (counts_lock -> (keeps(highest_prepare) -> highest : prepare[g]) : 0);

	x = (keeps(tombstones_count) -> max(stored, txn) : txn); /* the plain write may be a delete */
	x = (keeps(committed_locks_count) -> max(x, lock) : x);
	if
	:: keeps(raise_for_versions) && is_checking && x > at[g] ->
		at[g] = x;
		printf("group %d raises the read to %d\n", g, x)
	:: else ->
		x = max(if_upto(stored, at[g]), if_upto(txn, at[g]));
		answer[g] = max(x, if_upto(lock, at[g]));
		x = (keeps(locks_are_revealed) -> answer[g] : x);
		reveals = (CLOCKS -> max(reveals, x) : 0);
		answered = answered | only(g);
		printf("group %d, applied to %d, answers at %d with version %d\n", g, applied[g], at[g], answer[g]);
		applied[g] = 0; unprepared_at[g] = 0
	fi;
	checking = checking & ~only(g);
	unprepared_now = unprepared_now & ~only(g);
	fresh_to[g] = 0; stored = 0; txn = 0; lock = 0; x = 0
}

/* The first entry of group g after a stamp, or 0. */
#define after(stamp, s) (stamp > s -> stamp : 255)
#define lesser(a, b)    (a < b -> a : b)
inline next_entry(s) {
	x = after(write[g], s);
	x = lesser(x, after(prepare[g], s));
	x = lesser(x, after(resolve[g], s))
}
#define logged_after(s) (write[g] > s || prepare[g] > s || resolve[g] > s)

#define ANY_STAMP(step) step(1) :: step(2) :: step(3) :: step(4) :: step(5)

active [GROUPS] proctype Group() {
	byte g = _pid, x, stored, txn, lock;
	do
	:: ANY_STAMP(log_write)
	:: ANY_STAMP(log_prepare)
	:: d_step { /* one group is enough for refusals */
		g == GROUPS - 1 && prepare[g] == 0;
		x = max(floor[g], slowest) + 1;
		prepare[g] = x; floor[g] = x; refused = only(g); x = 0;
		printf("group %d logs a refusal at %d\n", g, prepare[g])
	}
	:: d_step {
		locked && (known_commit || known_abort);
		x = max(floor[g], (keeps(resolve_above_revision) -> revision : 0)) + 1;
		resolve[g] = x; floor[g] = x; x = 0;
		printf("group %d logs the resolve at %d\n", g, resolve[g])
	}
	:: d_step {
		logged_after(stable[g]);
		next_entry(stable[g]);
		stable[g] = x; x = 0;
		printf("group %d is stable up to %d\n", g, stable[g])
	}
#if CLOCKS
	:: d_step { upto(write[g], stable[g]) && write[g] > shown; commit_wait(writes_wait, write[g], write[g]) }
	:: d_step { g == 0 && known_commit && revision > shown; commit_wait(writes_wait, revision, revision) }
	:: d_step { /* the refusal is a comparison that the write has made false */
		has(refused & records, g) && upto(write[g], prepare[g]) && write[g] > shown;
		commit_wait(refutations_wait, prepare[g], write[g])
	}
#endif
	:: d_step { reading && applied[g] < stable[g]; next_entry(applied[g]); applied[g] = x; x = 0 }
	:: d_step { /* a leader knows that nothing is missing from its log */
		!keeps(never_below_clock) && round == 1 && reading && floor[g] < at[g];
		at[g] = floor[g]
	}
	:: find_no_record(0) :: find_no_record(1) :: find_no_record(2)
	:: find_no_record_early(1)
	:: d_step { may_evaluate && (!has_lock || !matters || found_refusal || found_none); evaluate(false) }
	:: d_step { may_evaluate && has_lock && matters && found_commit; evaluate(true) }
	od
}

/* ---- The coordinator ---- */

/* The linearizable path is least help when it ends at once, with the key's last stable entry. */
inline begin(now) {
	d_step {
		round == 0 && now <= TOP && now >= slowest;
		round = 1; least = shown; checking = (1 << READS) - 1;
		for (g : 0 .. READS - 1) {
			at[g] = now;
			x = if_upto(write[g], stable[g]);
			owed[g] = max(x, (changes(g) && known_commit -> revision : 0));
			x = max(x, (changes(g) -> if_upto(prepare[g], stable[g]) : 0));
			x = max(x, (changes(g) -> if_upto(resolve[g], stable[g]) : 0));
			applied[g] = (keeps(linearizable_path) -> x : 0);
			fresh_to[g] = applied[g]
		}
		g = 0; x = 0;
		printf("a read begins at %d\n", now)
	}
}

active proctype Coordinator() {
	byte g, x, y;
	do
	:: ANY_STAMP(begin)
	:: d_step {
		(round == 1 || round == 2) && answered == (1 << READS) - 1;
		header = max(max(at[0], at[1]), at[2]);
		for (g : 0 .. READS - 1) {
			answered = (at[g] < header && keeps(second_round) -> 0 : answered);
			at[g] = header;
			y = max(y, answer[g])
		}
		if
		:: answered == 0 ->
			assert(round == 1);
			round = 2; answer[0] = 0; answer[1] = 0; answer[2] = 0;
			printf("round two, at %d\n", header)
		:: else ->
			round = 3;
			printf("the read is answered at %d\n", header);
			commit_wait(reads_wait, reveals, y);
			assert(slowest >= shown); /* or the next read, of some other key, could have a lower header */
			check();
			reveals = 0; least = 0; owed[0] = 0; owed[1] = 0; owed[2] = 0
		fi;
		g = 0; y = 0
	}
	od
}
