/*
 * The one-round commit across groups.
 *
 * A coordinator makes attempts at one transaction. Each group is a single step, as its log makes it.
 * Anyone who meets a lock may finish that attempt. A message may arrive at any time after it was
 * sent, and more than once. Group 0 is the home, and may be the only one whose record lists the others.
 *
 * A commit may be carried by a leader's next entry, which may never be applied, or only after a split has
 * taken some of its keys. The leader's receipts are how a coordinator learns that every group has resolved it.
 *
 * Every group must end an attempt the same way, the transaction must take effect at most once, and
 * the client must be told the truth.
 */

#include "rules.pml"

mtype = {
	commit_needs_every_prepare,  /* An attempt commits only if every group has prepared. */
	record_is_final,             /* A group never changes its prepare record, */
	force_refusal,               /* and logs a refusal before it says that it has none. */
	speak_for_own_keys,          /* It says nothing of keys that a split has taken from it. */
	resolve_once,                /* It acts on an outcome only while it holds the locks. */
	retry_after_refusal,         /* The coordinator tries again only after a refusal, */
	floor_waits_for_coordinator, /* and raises its floor only past attempts that it is done with. */
	floor_rejects,               /* A group refuses what is below the floor and unknown to it, */
	forget_below_floor,          /* and forgets a record only below the floor, */
	forget_when_all_resolved,    /* and that of a commit only once every group has resolved, */
	outlast_the_home,            /* which it may infer only from the home's having forgotten it. */
	receipt_after_applying,      /* A leader gives a receipt for a commit only once it is applied, */
	receipt_for_own_keys,        /* and only if its group still has all the keys that were named. */
	only_the_list_proves         /* A lock and its home's record are not enough to commit it. */
}

/* Bounds: GROUPS (2 or 3), ATTEMPTS. */

#define EVERY_GROUP ((1 << GROUPS) - 1)

mtype:record = { PREPARED, REFUSED }
#define NO_RECORD 0

/* All but record[] are sets of groups. */
typedef Attempt {
	mtype:record record[GROUPS];
	byte locked;
	byte said_prepared, said_refused; /* every reply ever sent */
	byte committed, aborted;          /* where the locks were released, and how */
	byte receipts                     /* every receipt for its commit ever sent */
}

Attempt attempt[ATTEMPTS];
byte    begun = 1;       /* how many attempts the coordinator has made */
bool    waiting = true;  /* for the outcome of the last of them */
byte    floor[GROUPS];   /* the coordinator waits for no attempt below this, as each group has heard */
byte    applied[GROUPS]; /* how often the transaction has taken effect */

#define may_commit(a) \
	(keeps(commit_needs_every_prepare) -> attempt[a].said_prepared == EVERY_GROUP : attempt[a].said_prepared != 0)
#define home_suffices(a) (!keeps(only_the_list_proves) && has(attempt[a].said_prepared, 0))
#define may_abort(a) (attempt[a].said_refused != 0)

#define add_me(set)    set = set | only(g)
#define remove_me(set) set = set & ~only(g)

#define it          attempt[a]
#define below_floor (a < floor[g])

inline reply() {
	if
	:: it.record[g] == PREPARED -> add_me(it.said_prepared)
	:: else -> add_me(it.said_refused)
	fi
}

inline prepare() {
	atomic {
		a < begun;
		if
		:: implies(keeps(record_is_final), it.record[g] == NO_RECORD) &&
		   implies(keeps(floor_rejects), !below_floor) ->
			if
			:: it.record[g] = PREPARED; add_me(it.locked)
			:: it.record[g] = REFUSED /* it met another transaction's lock */
			fi
		:: else
		fi;
		reply()
	}
}

/* Somebody who met one of the attempt's locks, however long ago, asks for this group's record. */
inline inquire() {
	d_step {
		it.said_prepared != 0;
		if
		:: it.record[g] == NO_RECORD && !below_floor && keeps(force_refusal) -> it.record[g] = REFUSED
		:: else
		fi;
		reply()
	}
}

/* A question that was meant for two groups, when they were one, finds no record on the other's keys. */
inline inquire_before_split() {
	d_step { !keeps(speak_for_own_keys) && it.said_prepared != 0 && below_floor; add_me(it.said_refused) }
}

#define can_resolve (has(it.locked, g) || !keeps(resolve_once) && it.record[g] == PREPARED)

inline resolve(outcome, effect) {
	remove_me(it.locked);
	add_me(outcome);
	applied[g] = applied[g] + effect;
	assert(applied[g] <= 1);
	assert(it.committed == 0 || it.aborted == 0)
}

/* An entry applies a commit that it carries, or one of its own. The receipt may arrive at any later time. */
inline commit() {
	resolve(it.committed, 1);
	add_me(it.receipts)
}

/* A leader has taken a commit in hand, for an entry that another leader's may replace. */
inline early_receipt() {
	d_step { !keeps(receipt_after_applying) && may_commit(a); add_me(it.receipts) }
}

/* A commit that was meant for this group and the next, when they were one, is applied after their split. */
inline receipt_across_split() {
	d_step { !keeps(receipt_for_own_keys) && has(it.committed, g); it.receipts = it.receipts | only((g + 1) % GROUPS) }
}

/* The floor comes with the coordinator's later requests. A restart puts it past all the attempts. */
inline raise_floor() {
	d_step {
		floor[g] == a && a < begun && implies(keeps(floor_waits_for_coordinator), a + 1 < begun || !waiting);
		floor[g]++
	}
}

#define home_has_forgotten \
	(g != 0 && (keeps(outlast_the_home) -> has(it.said_refused, 0) : has(it.committed, 0)))

/* A missing record reads as a refusal, so only a commit need be kept for the other groups' sake. */
inline forget() {
	d_step {
		it.record[g] != NO_RECORD && !has(it.locked, g) &&
		implies(keeps(forget_below_floor), below_floor) &&
		implies(keeps(forget_when_all_resolved) && has(it.committed, g), it.receipts == EVERY_GROUP || home_has_forgotten);

		it.record[g] = NO_RECORD
	}
}

active [GROUPS * ATTEMPTS] proctype Participant() {
	byte g = _pid % GROUPS, a = _pid / GROUPS;
	do
	:: prepare()
	:: inquire()
	:: inquire_before_split()
	:: d_step { (may_commit(a) || home_suffices(a)) && can_resolve -> commit() }
	:: early_receipt()
	:: receipt_across_split()
	:: d_step { may_abort(a) && can_resolve -> resolve(it.aborted, 0) }
	:: raise_floor()
	:: forget()
	od
}

#define last      attempt[begun - 1]
#define may_retry implies(keeps(retry_after_refusal), may_abort(begun - 1))

bool told_committed, told_not_applied;

active proctype Coordinator() {
	do
	:: d_step { waiting && may_commit(begun - 1); waiting = false; told_committed = true }
	:: d_step { waiting && may_abort(begun - 1); waiting = false; told_not_applied = true }
	:: d_step { waiting && begun < ATTEMPTS && may_retry; begun++ }
	:: waiting = false /* it times out or dies, and the outcome is unknown */

	:: assert(implies(told_committed, last.aborted == 0) && implies(told_not_applied, applied[0] == 0))
	od
}
