/*
 * The lease between two nodes, with clocks.
 *
 * It checks the one fact that readers.pml needs: once a session has been reported ended, by the
 * grantor or by the holder itself, the holder never counts a grant for it. Either node may restart.
 *
 * A message may arrive at any time, and more than once, until a newer one takes its slot. Every
 * time is kept as the ticks left until it, so runs of any length are covered.
 */

#include "rules.pml"

mtype = {
	count_from_ask,       /* The holder counts from when it asked, */
	drift_margin,         /* less a margin for drift, */
	clock_runs_in_pause,  /* on two clocks that never both stop, */
	either_clock_ends,    /* by whichever has run further, */
	grant_names_term,     /* for the term that the grantor chose, */
	grant_names_boot,     /* and only if it has not restarted since. */
	grant_names_refusal,  /* A grant says which sessions it leaves out, */
	keep_highest_refusal, /* and an older grant cannot bring them back. */
	session_durable,      /* The holder announces a new session only once that is durable. */
	keep_longest_grant,   /* A short grant does not cut an earlier one short. */
	refusal_durable,      /* The grantor reports an end only once its refusal is durable, */
	wait_out_grants,      /* and its last grant for the session has run out, */
	restart_assumes_grant /* taking it that it granted just before it restarted. */
}

/* Bounds: SESSIONS; LEASE, the longest term, in ticks; and SHORTER, by which another is less.
 * The holder's clock may lose one tick in any LEASE. Its wall clock may gain any number. */

#define TRUSTED (LEASE - keeps(drift_margin))

typedef Grant {
	byte left; /* on the holder's clock */
	byte above /* it covers the sessions above this */
}

/* The network. */
byte  ask_left; /* what a grant for the ask in flight would be worth */
Grant grant[2];
byte  ended;    /* sessions up to this have been reported ended */

/* The holder. */
byte  session = 1, session_on_disk = 1;
Grant held;
byte  steady_left; /* until its clock may lose a tick again */

/* The grantor. */
byte refused, refused_on_disk; /* it has refused the sessions up to this */
byte granted_left;             /* of its last grant */
byte refused_left;             /* of its last grant that covered a refused session */

inline run_down(timer) {
	timer = (timer > 0 -> timer - 1 : 0)
}

inline holder_ticks() {
	run_down(held.left);
	if
	:: keeps(count_from_ask) -> run_down(ask_left); run_down(grant[0].left); run_down(grant[1].left)
	:: else
	fi
}

inline grantor_ticks() {
	run_down(granted_left);
	run_down(refused_left);
	run_down(steady_left)
}

active proctype Time() {
	do
	:: d_step { holder_ticks(); grantor_ticks() }
	:: d_step { holder_ticks() }
	:: d_step { /* a freeze, which only the wall clock shows */
		if
		:: keeps(either_clock_ends) -> holder_ticks()
		:: else
		fi;
		grantor_ticks()
	   }
	:: d_step { steady_left == 0 || !keeps(clock_runs_in_pause); grantor_ticks(); steady_left = LEASE }
	od
}

inline receive_grant(g) {
	d_step {
		held.left = max(held.left, g.left);
		held.above = (keeps(keep_highest_refusal) -> max(held.above, g.above) : g.above)
	}
}

/* On a clock that has started again, an old ask's time may seem to be any time. */
#define AFTER_RESTART (keeps(grant_names_boot) -> 0 : TRUSTED)

inline restart_holder() {
	d_step {
		session_on_disk < SESSIONS;
		session_on_disk++;
		session = session_on_disk;
		held.left = 0; held.above = 0;
		ask_left = AFTER_RESTART; grant[0].left = AFTER_RESTART; grant[1].left = AFTER_RESTART
	}
}

active proctype Holder() {
	do
	:: ask_left = TRUSTED
	:: receive_grant(grant[0])
	:: receive_grant(grant[1])
	:: restart_holder()

	/* It ends its session, syncs, and says so. */
	:: d_step { session < SESSIONS; session++ }
	:: session_on_disk = session
	:: ended = max(ended, (keeps(session_durable) -> session_on_disk : session) - 1)

	:: assert(implies(held.left > 0 && session > held.above, session > ended))
	od
}

/* The term is shorter than the longest by some ticks. */
inline receive_ask(g, shorter) {
	d_step {
		g.left = (keeps(grant_names_term) -> max(ask_left, shorter) - shorter : ask_left);
		g.above = (keeps(grant_names_refusal) -> refused : 0);
		granted_left = max((keeps(keep_longest_grant) -> granted_left : 0), LEASE - shorter)
	}
}

inline restart_grantor() {
	d_step {
		refused = refused_on_disk;
		granted_left = (keeps(restart_assumes_grant) -> LEASE : 0);
		refused_left = granted_left
	}
}

active proctype Grantor() {
	do
	:: receive_ask(grant[0], 0)
	:: receive_ask(grant[1], 0)
	:: receive_ask(grant[0], SHORTER)
	:: receive_ask(grant[1], SHORTER)
	:: restart_grantor()

	/* It refuses a session, syncs, waits, and says so. */
	:: d_step { refused < SESSIONS; refused++; refused_left = granted_left }
	:: refused_on_disk = refused
	:: d_step {
		implies(keeps(wait_out_grants), refused_left == 0);
		ended = max(ended, (keeps(refusal_durable) -> refused_on_disk : refused))
	   }
	od
}
