/*
 * What a recovery does to a transaction across groups.
 *
 * Each group is a single step, as in commit.pml. Some groups lose their majority, and are left with any earlier state.
 * The others carry on. A recovery surveys them all, and rebuilds the lost ones one at a time. It may be interrupted, and
 * its next run takes those that it has rebuilt for groups that have lost nothing.
 *
 * With HOME, only the record of group 0 lists the groups. The others have a cover, which may name more.
 *
 * No group may serve its keys without the transaction, if another serves them with it, or if any read has shown it.
 * No transaction that was refused is applied.
 *
 * A lost group may be left with the prepare at the end of a log, unconfirmed, whatever its true log did. If the transaction
 * has been shown, each part that a survivor had is applied or withheld. An operator may have the withheld parts applied
 * only if every group has one, and that serves no group's keys without a part that they may have lost. withheld.pml has the entries of a log that are no part of such a transaction.
 */

#include "rules.pml"

mtype = {
	forget_when_all_resolved, /* A group forgets a commit, or the outcome "in doubt", only once all have resolved it, */
	forgetting_ties,          /* and then keeps a tie to its other keys. */
	concede_commits,          /* If a survivor knows of the commit, each rebuilt group is told, */
	hold_lost_parts,          /* and one that lacks its part holds its keys. */
	hold_tied_keys,           /* So does one whose keys have a tie above all that it has kept. */
	doubt_tied_locks,         /* Otherwise the outcome of a lock is in doubt if its keys have a tie, */
	doubt_lost_votes,         /* or if each missing prepare record may have been lost. */
	doubt_is_final,           /* A later run keeps that outcome, even if no lock is left. */
	hold_lost_votes,          /* A rebuilt group then holds the keys that have no record, */
	answer_in_doubt,          /* and gives that outcome to whoever asks. */
	hold_doubted_locks,       /* A group that resolves a lock with it holds the keys. */
	doubt_unconfirmed_parts,  /* An unconfirmed prepare counts as a lock in all this, but never as a vote. */
	withhold_parts,           /* Its group withholds it, unless the transaction cannot have committed. */
	apply_only_whole,         /* The outcome says that the parts may be applied only if none is missing. */
	apply_keeps_lacking,      /* Applying them leaves in doubt the keys that are held for a part which is not withheld. */
	cover_stands_for_list,    /* If the list is lost, any group in the cover may have lost a record, */
	relist_every_record       /* and the list that the home is given has all those that still have one. */
}

/* Bounds: GROUPS (2 or 3), HOME (0 or 1). */

#define EVERY_GROUP ((1 << GROUPS) - 1)

mtype:record = { PREPARED, REFUSED, DONE, IN_DOUBT, FORGOTTEN }
#define NO_RECORD 0

mtype:record record[3];
mtype:record outcome; /* that the last survey has chosen, if any */

/* These are sets of groups. */
byte prepared;       /* before the loss; any such reply may be used until the recovery has waited them out */
byte applied, tied, held;
byte past;           /* they have closed the transaction's revision */
byte lost, down;
byte lacking;        /* the last survey found that they must hold their keys */
byte listed;         /* it took them for the transaction's groups */
byte list[3] = EVERY_GROUP; /* that a group's record has, if it has one */
byte listing = (HOME -> 1 : EVERY_GROUP); /* their records have a list */
byte relisted;       /* theirs was made by a survey */
byte unconfirmed;    /* a surviving log of theirs ends with the prepare */
byte withheld;       /* they keep their part for the operator */
byte unmendable;     /* they hold their keys for some other reason too */
byte bare;           /* they have forgotten all but the outcome, which the coordinator may yet ask for */

bool shown;          /* a read has shown the transaction */
bool remembered;     /* some replica has that in memory */
bool refused;        /* its client may have been told so */
bool surveyed, list_lost;
bool whole;          /* a survey has found that the withheld parts may be applied */

#define with(r)  ((record[0] == r) | (record[1] == r) << 1 | (record[2] == r) << 2)
#define working  (EVERY_GROUP & ~down)
#define locked   with(PREPARED)
#define resolved (working & ~locked & ~with(NO_RECORD))
#define says(r)  ((with(r) & working) != 0)
#define all_said_prepared (!surveyed && prepared == EVERY_GROUP || (locked & working) == EVERY_GROUP)
#define add_me(set)    set = set | only(g)
#define remove_me(set) set = set & ~only(g)

#define served_without (working & ~held & ~locked & ~applied)

/* The groups that would serve their keys without it, if the operator now had the withheld parts applied. */
#define reopened_without (working & held & ~unmendable & ~locked & ~applied & ~withheld)

#define list_of(g)   (has(listing, g) -> list[g] : list[0])
#define home_is_done (has(working, 0) && (record[0] == FORGOTTEN || record[0] == REFUSED || has(bare, 0)))
#define may_forget   ((list_of(g) & ~resolved) == 0 || !has(listing, g) && home_is_done || !keeps(forget_when_all_resolved))

inline give(r) {
	if
	:: record[g] == PREPARED && r == DONE -> add_me(applied); add_me(past); shown = true
	:: record[g] == PREPARED && r == IN_DOUBT && keeps(hold_doubted_locks) -> add_me(held); add_me(withheld)
	:: else
	fi;
	record[g] = r
}

inline concede(r) {
	give(r);
	remove_me(bare);
	list[g] = listed;
	listing = (g == 0 || !list_lost -> listing | only(g) : listing & ~only(g));
	relisted = (list_lost -> relisted | only(g) : relisted)
}

proctype group(byte g) {
	do
	:: atomic { !has(down, g) ->
		if
		:: record[g] == NO_RECORD && !has(lost, g) -> record[g] = PREPARED; add_me(prepared)
		:: record[g] == NO_RECORD -> record[g] = REFUSED; refused = refused || !has(lost, g)
		:: record[g] == PREPARED && all_said_prepared -> shown = true; remembered = true
		:: record[g] == PREPARED && (all_said_prepared || remembered || says(DONE)) -> give(DONE)
		:: record[g] == PREPARED && says(IN_DOUBT) -> give(IN_DOUBT)
		:: record[g] == PREPARED && (says(REFUSED) || says(FORGOTTEN)) -> give(REFUSED)
		:: (record[g] == DONE || record[g] == IN_DOUBT) && (may_forget || has(bare, g)) ->
			if
			:: record[g] = FORGOTTEN; remove_me(bare)
			:: add_me(bare)
			fi;
			tied = (keeps(forgetting_ties) -> tied | only(g) : tied)
		:: record[g] == REFUSED -> record[g] = FORGOTTEN
		:: !surveyed -> /* it loses its majority, and its best survivor may be behind */
			add_me(lost); add_me(down);
			if
			:: skip
			:: has(applied, g) -> record[g] = DONE; remove_me(tied); remove_me(bare)
			:: has(prepared, g) ->
				record[g] = PREPARED; remove_me(applied); remove_me(tied); remove_me(bare);
				if :: add_me(past) :: remove_me(past) fi
			:: record[g] = NO_RECORD; remove_me(applied); remove_me(tied); remove_me(bare); remove_me(past);
				if :: add_me(unconfirmed) :: skip fi
			fi;
			/* A transaction of which no survivor has a trace is lost like any other write. */
			shown = shown && (applied | locked | unconfirmed) != 0;
			remembered = remembered && working != 0
		fi
	}
	:: atomic { has(down, g) && surveyed -> /* it is rebuilt */
		if
		:: outcome == DONE && keeps(concede_commits) && has(listed, g) -> concede(DONE)
		:: outcome == IN_DOUBT && keeps(answer_in_doubt) && has(listed, g) -> concede(IN_DOUBT)
		:: else
		fi;
		withheld = (outcome != NO_RECORD && keeps(withhold_parts) -> withheld | unconfirmed & only(g) : withheld);
		held = held | (lacking | withheld) & only(g);
		unmendable = (keeps(apply_keeps_lacking) -> unmendable | lacking & only(g) : unmendable);
		remove_me(down)
	}
	od
}

#define pending    (keeps(doubt_unconfirmed_parts) -> unconfirmed & down : 0)
#define recorded   (locked | pending | with(DONE) | with(IN_DOUBT))
#define may_lack   (with(DONE) != 0 -> down & ~past : down)
#define new_list   (1 | (keeps(relist_every_record) -> recorded : 0) | (keeps(cover_stands_for_list) -> may_lack : 0))
#define missing    (listed & ~locked)
#define undecided  ((locked | pending) != 0 && missing != 0 && !says(REFUSED))
#define votes_lost ((missing & working) == 0 && keeps(doubt_lost_votes))

proctype recovery() {
	do
	:: atomic { down != 0 ->
		surveyed = true;
		outcome = NO_RECORD;
		list_lost = HOME && (recorded & listing & ~relisted & ~bare) == 0;
		listed = ((recorded & ~bare) == 0 -> 0 : (list_lost -> new_list : EVERY_GROUP));
		lacking = (tied != 0 && keeps(hold_tied_keys) -> down & ~past : 0);
		if
		:: with(DONE) != 0 ->
			outcome = DONE;
			lacking = (keeps(hold_lost_parts) -> lacking | down & missing & ~past : lacking)
		:: with(DONE) == 0 && (with(IN_DOUBT) != 0 && keeps(doubt_is_final) ||
		   undecided && (tied != 0 && keeps(doubt_tied_locks) || votes_lost)) ->
			outcome = IN_DOUBT;
			whole = whole || with(IN_DOUBT) == 0 && !list_lost && ((missing & ~pending) == 0 || !keeps(apply_only_whole));
			lacking = (keeps(hold_lost_votes) -> lacking | down & missing & ~pending : lacking)
		:: else
		fi
	}
	:: remembered = false /* a restart */
	:: assert(served_without == 0 || (applied & working & ~held) == 0 && !shown)
	:: assert(reopened_without == 0 || applied == 0 && !shown)
	:: assert(!refused || applied == 0)
	:: assert(!shown || (unconfirmed & working & ~withheld) == 0)
	:: assert(!whole || (locked | applied | unconfirmed & down | withheld) == EVERY_GROUP)
	od
}

init {
	byte g;
	atomic {
		for (g : 0 .. GROUPS - 1) {
			run group(g)
		}
		run recovery()
	}
}
