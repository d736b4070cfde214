/*
 * Transactions share the lock of a key that they only add to, or only overwrite.
 *
 * There is one key, in one group, and each entry of its log is one step. A transaction's level is the key's value if it
 * adds, and the key's version if it overwrites. It moves the level by a step, and has a bound on the result. The group
 * grants it, refuses it, or has it wait. A lock that others may hold too is a share.
 *
 * The other groups decide whether a transaction commits, and at which revision. That is chosen here when it prepares, but
 * the group uses it only in a resolve, and a read only as an inquiry would find it (snapshot.pml). So resolves come in any
 * order. A share is pending until its resolve. If it has committed, it is then parked until its row can be written.
 *
 * The truth is what running the committed transactions one by one would give, in the order of their revisions. Each
 * verdict, row, snapshot and watch must agree with it, so nothing is oversold, and nothing is refused while there is room.
 * A replay of the log must find what the first run found. Nobody may wait unless a share is pending.
 */

#include "rules.pml"

mtype = {
	count_pending_debits,    /* A grant must hold if each pending step down commits, */
	count_pending_credits,   /* and if each pending step up does. */
	spend_no_pending_credit, /* It must hold if they abort too. */
	refuse_only_if_sure,     /* So must a refusal, or else the transaction waits. */
	count_parked,            /* Parked steps count as made. */
	honour_grants,           /* A newcomer may take a lower revision than a pending share, so it must not break that one's grant, */
	honour_refusals,         /* nor its refusal. */
	one_kind_at_a_time,      /* Adds and overwrites do not share with each other. */
	abort_frees,             /* An abort gives back what was reserved. */
	revisions_differ,        /* No two transactions take one revision. */
	resolve_closes,          /* A resolve closes its revision, even if it parks. */
	park_above_pending,      /* A row is written only once no pending share can commit below it, */
	write_lowest_first,      /* in the order of revisions, */
	abort_writes_too,        /* by whichever entry makes that so. */
	judge_below_shares,      /* A verdict starts from the row below every share, since a replay may find later ones, */
	add_to_row_below,        /* and a new row from the one below its own revision. */
	reads_fold_parked,       /* A read takes in the parked shares up to its revision, */
	reads_fold_pending,      /* and the pending ones that have committed there, */
	reads_fold_in_order,     /* in the order of revisions. */
	share_is_no_guard,       /* A transaction's own answers wait for a closing, since its share keeps nobody out. */
	watch_stays_below,       /* A watch goes no further than the revision below every pending share. */
	close_before_answer,     /* A share is acknowledged only once its revision is closed, so that whatever begins later is above it. */

	check_row_to_judge,      /* A replica diverges if a verdict needs a row that fails its sum, */
	check_row_to_add,        /* or a new value does. That value is given a sum of its own. */

	doubt_writes_too,        /* A recovery that puts a share in doubt writes what was parked above it. */
	withhold_unconfirmed,    /* It withholds a share from the end of a log, even if the transaction has committed. */
	apply_the_step,          /* If an operator has it applied, an add moves the present value, */
	apply_within_bounds,     /* but only if its bound still holds. */
	apply_by_revision,       /* Withheld shares go in the order of their transactions' revisions, and not of their prepares. */
	apply_no_older_value,    /* An overwrite does not replace a later one, */
	apply_every_version,     /* but still counts in the version. */

	/* These two are no rules. Without either, a run must be found in which the design does its work: */
	never_sells_out,         /* the last place goes to a share that was parked; */
	never_applies            /* two withheld shares are applied. */
}

/* Bounds: TXNS (at most 4), TOP (the highest revision, at most 7), START (the first value), and WITH, a sum of these parts. */
#define adds       1
#define overwrites 2
#define damage     4
#define recovery   8
#define answers    16
#define with(part) (((WITH) & part) != 0)

#define NO_LIMIT 99

mtype:stage = { PENDING, PARKED, ENDED, WITHHELD }

typedef Txn {
	mtype:stage stage;
	bool  puts;            /* it overwrites the key with its own number */
	bool  granted;
	short step, low, high; /* the level after its step must be from low to high */
	byte  least;           /* the revision of its prepare */
	byte  revision;        /* at which it commits, or 0 if it aborts */
	byte  judged_at;       /* the revision at which its verdict read the store, */
	short judged_from      /* and the level that it found */
}

Txn  txn[4];
byte begun, closed;

/* The store. A revision has a row if its version is not 0. */
short value[TOP + 1];
byte  version[TOP + 1];
byte  damaged; /* the revisions whose rows fail their sums */
bool  diverged;

byte answered_at, answer; /* a version that a transaction was shown before that revision was closed */
byte acknowledged;        /* the highest revision of a transaction whose client has been answered */
bool lost, accepted;      /* the group's majority, and then its keys in doubt */

/* These are zero between steps. */
byte  r, q, i, row, resolved;
short sure, down, up, read_value, true_value;
byte  read_version, true_version;
bool  waits;

#define pending(t) (txn[t].stage == PENDING)
#define parked(t)  (txn[t].stage == PARKED)
#define any(test)  (test(0) | test(1) | test(2) | test(3))

#define least_if_pending(t) (pending(t) << txn[t].least)
#define revision_of(t)      (1 << txn[t].revision)
#define pending_up_to(at)   ((any(least_if_pending) & (only((at) + 1) - 1)) != 0)
#define unused(at)          implies(keeps(revisions_differ), !has(any(revision_of), at))

#define level(t, a_value, a_version) (txn[t].puts -> a_version : a_value)
#define under(t, from) ((from) + txn[t].step < txn[t].low)
#define over(t, from)  ((from) + txn[t].step > txn[t].high)
#define fits(t, from)  (!under(t, from) && !over(t, from))
#define writes_at(t, at) (txn[t].granted && txn[t].revision == (at))

inline tidy() {
	r = 0; q = 0; i = 0; row = 0; resolved = 0; sure = 0; down = 0; up = 0; waits = false;
	read_value = 0; read_version = 0; true_value = 0; true_version = 0
}

/* find sets `row` to the newest at or below a revision. */
#define find(at) row = at; do :: version[row] == 0 -> row-- :: else -> break od

/* find_resolved sets `resolved` to the highest revision that is closed, and is below every pending share. */
inline find_resolved() {
	resolved = closed;
	do
	:: pending_up_to(resolved) -> resolved--
	:: else -> break
	od
}

#define take_step(t, a_value, a_version) a_value = (txn[t].puts -> t : a_value + txn[t].step); a_version++

/* ---- Writing rows ---- */

inline write_parked(resolving) {
	for (r : 1 .. TOP) {
		for (i : 0 .. TXNS - 1) {
			if
			:: parked(i) && implies(keeps(write_lowest_first), txn[i].revision == r) &&
			   implies(keeps(park_above_pending), !pending_up_to(txn[i].revision)) ->
				q = txn[i].revision;
				find(q - 1);
				diverged = diverged || keeps(check_row_to_add) && has(damaged, row);
				value[q] = value[row]; version[q] = version[row];
				take_step(i, value[q], version[q]);
				txn[i].stage = ENDED;
				printf("  row %d is written: value %d, version %d\n", q, value[q], version[q]);
				assert(keeps(never_sells_out) || !(i != resolving && !txn[i].puts && value[q] == 0))
			:: else
			fi
		}
	}
	tidy()
}

inline commit(t) {
	printf("%d commits at %d\n", t, txn[t].revision);
	closed = (keeps(resolve_closes) -> max(closed, txn[t].revision) : closed);
	txn[t].stage = (txn[t].granted -> PARKED : ENDED)
}

inline resolve(t) {
	d_step {
		pending(t) && !diverged;
		if
		:: txn[t].revision != 0 -> commit(t)
		:: else -> txn[t].stage = ENDED; printf("%d aborts\n", t)
		fi;
		if
		:: txn[t].revision != 0 || keeps(abort_writes_too) -> write_parked(t)
		:: else
		fi;
		tidy()
	}
}

/* ---- Verdicts ---- */

#define newcomer txn[begun]
#define reserves(t) (txn[t].granted && (pending(t) || !keeps(abort_frees) && txn[t].stage == ENDED && txn[t].revision == 0))

/* The level just below the newcomer's revision will be from sure + down to sure + up. */
inline weigh_shares() {
	find_resolved();
	newcomer.judged_at = (keeps(judge_below_shares) -> resolved : closed);
	find(newcomer.judged_at);
	newcomer.judged_from = level(begun, value[row], version[row]);
	sure = newcomer.judged_from;
	for (i : 0 .. TXNS - 1) {
		sure = sure + (parked(i) && keeps(count_parked) -> txn[i].step : 0);
		down = down + (reserves(i) && txn[i].step < 0 && keeps(count_pending_debits) -> txn[i].step : 0);
		up = up + (reserves(i) && txn[i].step > 0 && keeps(count_pending_credits) -> txn[i].step : 0);
		waits = waits || keeps(one_kind_at_a_time) && pending(i) && txn[i].puts != newcomer.puts
	}
	skip
}

/* If the newcomer comes before a pending share, so does all that is parked. The share's own step is left out. */
#define lowest_for(t)  (sure + down + newcomer.step - (txn[t].granted && txn[t].step < 0 -> txn[t].step : 0))
#define highest_for(t) (sure + up + newcomer.step - (txn[t].granted && txn[t].step > 0 -> txn[t].step : 0))
#define breaks_grant(t)   (keeps(honour_grants) && txn[t].granted && (under(t, lowest_for(t)) || over(t, highest_for(t))))
#define breaks_refusal(t) (keeps(honour_refusals) && !txn[t].granted && !under(t, highest_for(t)) && !over(t, lowest_for(t)))

inline judge() {
	weigh_shares();
	if
	:: fits(begun, sure + up) && fits(begun, sure + down + (keeps(spend_no_pending_credit) -> 0 : up)) ->
		newcomer.granted = true;
		for (i : 0 .. TXNS - 1) {
			waits = waits || pending(i) && (breaks_grant(i) || breaks_refusal(i))
		}
		skip
	:: else ->
		waits = waits || keeps(refuse_only_if_sure) && !under(begun, sure + up) && !over(begun, sure + down)
	fi
}

inline describe(is_put, by, from, to) {
	newcomer.puts = is_put; newcomer.step = by; newcomer.low = from; newcomer.high = to
}

inline choose_transaction() {
	if
	:: with(adds) -> describe(false, -1, 0, NO_LIMIT)
	:: with(adds) -> describe(false, -2, 0, NO_LIMIT)
	:: with(adds) -> describe(false, -1, 1, NO_LIMIT)
	:: with(adds) -> describe(false, 1, 0, 3)
	:: with(overwrites) -> describe(true, 1, 0, NO_LIMIT)
	:: with(overwrites) -> describe(true, 1, 0, 3)
	fi;
	/* Its revision is that of its prepare, or a higher one from another group, or none. */
	for (r : closed + 1 .. TOP) {
		if
		:: q == 0 && unused(r) -> q = r
		:: true
		fi
	}
	skip
}

inline stamp() {
	newcomer.least = closed + 1; newcomer.revision = q;
	printf("%d overwrites: %d; step %d, to %d..%d; prepared at %d, to commit at %d\n",
		begun, newcomer.puts, newcomer.step, newcomer.low, newcomer.high, newcomer.least, q)
}

#define may_begin (begun < TXNS && closed < TOP && unused(closed + 1) && !diverged)

/*
 * A write within the group is a prepare that commits at its own revision, and is resolved at once. So is a refusal whose
 * Else only reads. Neither needs a step of its own.
 */
inline prepare() {
	stamp();
	judge();
	if
	:: waits ->
		printf("  it waits\n");
		assert(any(pending));
		describe(false, 0, 0, 0);
		newcomer.granted = false; newcomer.least = 0; newcomer.revision = 0; newcomer.judged_at = 0; newcomer.judged_from = 0
	:: else ->
		printf("  granted: %d\n", newcomer.granted);
		assert(newcomer.revision == 0 || newcomer.revision > acknowledged);
		diverged = keeps(check_row_to_judge) && has(damaged, row);
		newcomer.stage = PENDING;
		closed++; begun++
	fi;
	tidy()
}

/* ---- What clients are shown ---- */

#define folds(t) (parked(t) && keeps(reads_fold_parked) || pending(t) && txn[t].revision != 0 && keeps(reads_fold_pending))

/* A read starts from the row below every share, and leaves that in `row`. */
inline read(at) {
	find((at < resolved -> at : resolved));
	read_value = value[row]; read_version = version[row];
	for (q : 1 .. at) {
		for (i : 0 .. TXNS - 1) {
			if
			:: folds(i) && txn[i].granted && txn[i].revision <= at &&
			   (keeps(reads_fold_in_order) -> txn[i].revision : txn[i].least) == q -> take_step(i, read_value, read_version)
			:: else
			fi
		}
	}
	skip
}

#define is_true(a_value, a_version) (a_value == true_value && a_version == true_version)

/* A row that fails its sum is shown to nobody (damage.pml). */
inline check_history() {
	find_resolved();
	true_value = START; true_version = 1;
	for (r : 1 .. TOP) {
		for (i : 0 .. TXNS - 1) {
			assert(txn[i].revision != r || txn[i].granted == fits(i, level(i, true_value, true_version)));
			if
			:: writes_at(i, r) -> take_step(i, true_value, true_version)
			:: else
			fi
		}
		assert(version[r] == 0 || has(damaged, r) || is_true(value[r], version[r]));
		assert(r != answered_at || answer == true_version);
		if
		:: r <= (keeps(watch_stays_below) -> resolved : closed) -> find(r); assert(version[row] == true_version)
		:: else
		fi;
		if
		:: r <= closed -> read(r); assert(has(damaged, row) || is_true(read_value, read_version))
		:: else
		fi
	}
	skip
}

/* After a crash, any entry may be applied again over a store that has all the rows that it has now. */
inline check_replay() {
	for (i : 0 .. TXNS - 1) {
		find(txn[i].judged_at);
		assert(i >= begun || has(damaged, row) || level(i, value[row], version[row]) == txn[i].judged_from);
		if
		:: txn[i].stage == ENDED && txn[i].granted && txn[i].revision != 0 ->
			find((keeps(add_to_row_below) -> txn[i].revision - 1 : TOP));
			assert(version[txn[i].revision] == version[row] + 1)
		:: else
		fi
	}
	skip
}

inline answer_at_once(t) {
	d_step {
		!keeps(share_is_no_guard) && pending(t) && txn[t].revision > 1 && answered_at == 0;
		answered_at = txn[t].revision - 1;
		find_resolved();
		read(answered_at);
		answer = read_version;
		printf("%d is shown version %d, as the one before its own\n", t, answer);
		tidy()
	}
}

/* A client may be answered before the resolve. The group's stamps say nothing of real time, since its clock may be slow. */
inline acknowledge(t) {
	d_step {
		pending(t) && txn[t].revision > acknowledged && implies(keeps(close_before_answer), closed >= txn[t].revision);
		acknowledged = txn[t].revision;
		printf("%d is acknowledged\n", t)
	}
}

/* ---- A recovery. From the first share in doubt up to the accept, the key's history is given up. ---- */

inline doubt(t) {
	d_step {
		lost && pending(t);
		printf("%d is in doubt\n", t);
		txn[t].stage = WITHHELD;
		if
		:: keeps(doubt_writes_too) -> write_parked(t)
		:: else
		fi;
		tidy()
	}
}

/* Its grant may rest on entries that are lost, or on those of a deposed leader. So it may have been given at any level. */
inline find_unconfirmed() {
	stamp();
	printf("  it is at the end of a survivor's log\n");
	newcomer.granted = true; newcomer.stage = WITHHELD;
	closed++; begun++;
	if
	:: !keeps(withhold_unconfirmed) && q != 0 -> commit(begun - 1); write_parked(begun - 1)
	:: else
	fi;
	tidy()
}

#define applies(t) (txn[t].stage == WITHHELD && txn[t].granted && txn[t].revision != 0)

/* This leaves the key's new row in read_value and read_version, or sets `waits` if the key stays in doubt. */
inline apply_withheld() {
	for (r : 1 .. TOP) {
		for (i : 0 .. TXNS - 1) {
			if
			:: applies(i) && (keeps(apply_by_revision) -> txn[i].revision : txn[i].least) == r ->
				waits = waits || keeps(apply_within_bounds) && !fits(i, level(i, read_value, read_version));
				up++;
				if
				:: txn[i].puts && txn[i].revision < row && keeps(apply_no_older_value) ->
					read_version = read_version + keeps(apply_every_version)
				:: !txn[i].puts && !keeps(apply_the_step) -> /* the value that its row would have had */
					find(txn[i].revision);
					read_value = value[row];
					take_step(i, read_value, read_version)
				:: else -> take_step(i, read_value, read_version)
				fi
			:: else
			fi
		}
	}
	skip
}

inline accept(applying) {
	d_step {
		lost && !accepted && !any(pending);
		printf("an operator accepts the key; applying: %d\n", applying);
		accepted = true;
		find(TOP);
		read_value = value[row]; read_version = version[row];
		if
		:: applying -> apply_withheld()
		:: else
		fi;
		true_value = START; true_version = 1;
		for (r : 1 .. TOP) {
			for (i : 0 .. TXNS - 1) {
				if
				:: writes_at(i, r) && (applying || txn[i].stage != WITHHELD) -> take_step(i, true_value, true_version)
				:: else
				fi
			}
		}
		assert(waits || is_true(read_value, read_version) && read_value >= 0);
		assert(keeps(never_applies) || waits || up < 2);
		tidy()
	}
}

/* ---- Everything that can happen ---- */

init {
	d_step { value[0] = START; version[0] = 1 }
	do
	:: atomic { may_begin && !lost; choose_transaction(); d_step { prepare() } }
	:: resolve(0) :: resolve(1) :: resolve(2) :: resolve(3)
	:: d_step { begun < TXNS && closed < TOP && !unused(closed + 1); closed++ } /* another node's revision goes by */
	:: d_step { !diverged && !lost; check_history(); check_replay(); tidy() }
	:: answer_at_once(0) :: answer_at_once(1)
#if with(answers)
	:: acknowledge(0) :: acknowledge(1) :: acknowledge(2)
#endif
#if with(damage)
	:: d_step { damaged == 0; find(TOP); value[row]++; damaged = only(row); printf("row %d is damaged\n", row); tidy() }
#endif
#if with(recovery)
	:: d_step { !lost; lost = true; printf("the group loses its majority\n") }
	:: doubt(0) :: doubt(1) :: doubt(2) :: doubt(3)
	:: atomic { may_begin && lost && !accepted; choose_transaction(); d_step { find_unconfirmed() } }
	:: accept(false) :: accept(true)
#endif
	od
}
