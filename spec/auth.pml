/*
 * A node's lease on its copy of the users and roles.
 *
 * It checks that a request which begins after a change has returned is not judged by older rules,
 * and that no answer is given by rules older than a revocation that had returned when the keys were
 * read. The node may be cut off or paused at any step, restart from any old disk, join late and be
 * removed. The system group is one linearizable register; polls.pml has its voters, and the shorter wait that they allow.
 *
 * Version 0 has Auth off, and a long lease. Version 1 turns it on, and later ones grant or revoke.
 * A change's caller may give up at any step. Every time is kept as the ticks left until it.
 */

#include "rules.pml"

mtype = {
	permit_under_lease,   /* A node permits only under a lease, */
	lease_from_ask,       /* which counts from when it asked for the read, */
	either_clock,         /* ends by either of its clocks, */
	boot_without_lease,   /* and does not outlive a restart. */
	read_before_refusing, /* It reads the rules again before it refuses, */
	check_after_reading,  /* and checks its lease again before it answers. */
	list_after_commit,    /* A revocation lists the members once it has committed, */
	await_the_removed,    /* with those that have been removed, */
	confirm_by_new_read,  /* and waits until each has begun and finished a read, */
	outlast_with_margin,  /* or else for a lease and a margin for drift. */
	outlast_open_lease    /* That is the long lease, until some change has waited for it. */
}

/* Bounds: VERSIONS; SHORT and LONG, the terms in ticks. The node's clock may lose one tick in any LONG + 1. */

#define term_of(v) ((v) == 0 -> LONG : SHORT)
#define NEW     0
#define MEMBER  1
#define REMOVED 2

/* The system group. */
byte version, standing;
bool enabling;

/* What has returned: the last change, and the last revocation. */
byte changed, revoked;

/* The node. */
byte copy, lease_left, steady_left;
byte step, answer; /* of its read: 0 for none, 1 once asked, 2 once answered */
byte ask_age;      /* on its own clock */
bool called, fresh, confirmed;

/* The node that makes the changes. */
byte commit_age;

inline run_down(timer) { timer = (timer > 0 -> timer - 1 : 0) }
inline grow(age)       { age = (age <= LONG -> age + 1 : age) }
inline node_ticks()    { run_down(lease_left); grow(ask_age) }
inline others_tick()   { grow(commit_age); run_down(steady_left) }

active proctype Time() {
	do
	:: d_step { node_ticks(); others_tick() }
	:: d_step { node_ticks() }
	:: d_step { steady_left == 0; others_tick(); steady_left = LONG + 1 }
	:: d_step { !keeps(either_clock); others_tick() } /* a freeze, which only the wall clock shows */
	od
}

active proctype Operator() {
	standing = MEMBER;
	standing = REMOVED
}

active proctype Node() {
	do
	:: d_step { standing != NEW; step = 1; ask_age = 0; fresh = called }
	:: d_step { step == 1; step = 2; answer = version }
	:: d_step {
		step == 2;
		ask_age = (keeps(lease_from_ask) -> ask_age : 0);
		step = 0; copy = answer; lease_left = max(term_of(copy), ask_age) - ask_age;
		confirmed = confirmed || (keeps(confirm_by_new_read) -> fresh : called)
	   }
	:: atomic { /* a restart */
		step = 0;
		select (copy : 0 .. copy);
		lease_left = (keeps(boot_without_lease) -> 0 : lease_left)
	   }
	od
}

/* A request that finds no lease, or is about to be refused, goes by a read that began after it did. That is current,
 * and is left out. */
active proctype Client() {
	bool admitted;
	do
	:: d_step { standing != NEW && implies(keeps(permit_under_lease), lease_left > 0); assert(copy >= revoked); admitted = true }
	:: d_step { admitted && implies(keeps(check_after_reading), lease_left > 0); assert(copy >= revoked); admitted = false }
	:: d_step { !keeps(read_before_refusing) && lease_left > 0; assert(copy >= changed) }
	od
}

#define WAIT ((enabling && keeps(outlast_open_lease) -> LONG : SHORT) + keeps(outlast_with_margin))

active proctype Root() {
	byte listed;
end:
	do
	:: d_step { 0 < version && version < VERSIONS; version++; changed = version } /* a grant */
	:: d_step { version < VERSIONS; listed = standing };
	   d_step { enabling = enabling || version == 0; version++; commit_age = 0 };
	   d_step { listed = (keeps(list_after_commit) -> standing : listed); called = listed == MEMBER };
	   atomic {
		if
		:: confirmed || commit_age >= WAIT || listed == NEW ||
		   listed == REMOVED && !keeps(await_the_removed) ->
			changed = version; revoked = version; enabling = false
		:: true /* the caller gives up */
		fi;
		called = false; fresh = false; confirmed = false
	   }
	od
}
