/*
 * A lease on the users and roles that is taken by polling the system group's voters, and what they tell of a silent node.
 *
 * It checks that once a revocation has returned, the node has no lease on older rules, and has given no write a limit
 * above the one that the revocation counts on. It also checks that no poll which begins after the commit renews the old rules,
 * as auth.pml assumes.
 *
 * Three voters log and apply one revocation, each when it likes. A voter may restart, and then has its log but must apply
 * it again. That also stands for a change of the voters, after which the records begin afresh. The node's queries take any
 * time. Its cluster time is the number of its polls, which the voters hear only from those.
 */

#include "rules.pml"

mtype = {
	poll_a_majority,       /* A node takes a lease on the answers of a majority, */
	pending_is_doubt,      /* and keeps its copy only if none has a change in its log. */
	read_after_answers,    /* If one has applied a later change than the node has read, it reads again. */
	catch_up_after_boot,   /* A voter that has restarted answers only once it has applied its log. */
	ask_a_majority,        /* A revocation asks a majority when they last answered the node, */
	only_the_applied,      /* of those that have applied it. */
	records_begin_at_boot, /* A voter that has restarted may have answered the node until then, */
	boot_hears_clocks      /* and may have heard any cluster time that it has reached since. */
}

/* Bounds: TERM, in ticks; POLLS; BOOTS. */

#define ALL 7

byte logged, applied, caught_up = ALL; /* sets of voters */
#define committed majority(logged, ALL)
byte ago[3], highest[3];
byte boots;

/* The node. */
byte polls, ask_age, answered, lease_left, limit;
bool polling, asked_late, eager, doubt, saw_applied;

/* The revocation. */
byte told, wait_left, bound;

#define less(a) ((a) > 0 -> (a) - 1 : 0)
#define more(a) ((a) < TERM -> (a) + 1 : (a))

active proctype Time() {
	do
	:: d_step {
		ago[0] = more(ago[0]); ago[1] = more(ago[1]); ago[2] = more(ago[2]);
		ask_age = (polling -> more(ask_age) : 0); lease_left = less(lease_left); wait_left = less(wait_left)
	}
	od
}

active [3] proctype Voter() {
#define ME (_pid - 1)
	do
	:: logged = logged | only(ME)
	:: d_step { committed && has(logged, ME) -> applied = applied | only(ME); caught_up = caught_up | only(ME) }
	:: d_step {
		boots < BOOTS -> boots++; applied = applied & ~only(ME);
		caught_up = (has(logged, ME) && keeps(catch_up_after_boot) -> caught_up & ~only(ME) : caught_up);
		ago[ME] = (keeps(records_begin_at_boot) -> 0 : TERM);
		highest[ME] = (keeps(boot_hears_clocks) -> highest[ME] : 0)
	}
	:: d_step { /* it answers the node, whose query says how long ago it first asked */
		polling && !has(answered, ME) && has(caught_up, ME) ->
		answered = answered | only(ME); ago[ME] = (ask_age < ago[ME] -> ask_age : ago[ME]); highest[ME] = polls;
		saw_applied = saw_applied || has(applied, ME);
		doubt = doubt || has(logged, ME) && keeps(pending_is_doubt)
	}
	:: d_step { /* it answers the revocation */
		committed && !has(told, ME) && implies(keeps(only_the_applied), has(applied, ME)) ->
		told = told | only(ME); wait_left = max(wait_left, TERM - ago[ME]); bound = max(bound, highest[ME])
	}
	od
}

/* It has the old rules. Once it has read the new ones it is of no more interest. */
active proctype Node() {
	do
	:: d_step { !polling && polls < POLLS -> polling = true; polls++; asked_late = committed }
	:: d_step { polling && answered == 0 && !committed -> eager = true } /* it reads meanwhile */
	:: d_step {
		polling && (majority(answered, ALL) || answered != 0 && !keeps(poll_a_majority)) ->
		if
		:: committed && (eager -> saw_applied && keeps(read_after_answers) : saw_applied || doubt) -> polls = POLLS
		:: else -> assert(!asked_late); lease_left = max(lease_left, TERM - ask_age); limit = polls
		fi;
		polling = false; asked_late = false; eager = false; doubt = false; saw_applied = false; answered = 0; ask_age = 0
	}
	od
}

active proctype Revoker() {
	(majority(told, ALL) || told != 0 && !keeps(ask_a_majority)) && wait_left == 0;
	assert(lease_left == 0 && limit <= bound)
}
