/*
 * A write that is permitted by one node, and logged by a leader after any delay.
 *
 * It checks that the write is not logged after the revocation of its right has returned. The node may
 * be silent, give the write up or restart at any step. Time is the cluster time.
 */

#include "rules.pml"

mtype = {
	leader_checks_limit,     /* No leader logs a request after the revision that it names, */
	limit_from_read,         /* which is a term after its node last read the rules, */
	no_renewal_once_revoked, /* while those permitted it. */
	count_the_unknown,       /* The node confirms a revocation only once that has passed, if it has given the write up */
	count_earlier_boots,     /* or may have forgotten it. */
	outlast_in_revisions     /* With no confirmation, the revocation waits for a term. */
}

/* Bounds: TERM, and TOP for the time. */

byte now = 1;
byte revoked_at; /* or zero */
bool returned;
byte named;      /* the highest limit of any request on its way */

active proctype Time() {
	do
	:: d_step { now < TOP -> now++ }
	od
}

active proctype Node() {
	byte read_at, limit, counted_until;
	bool knows, pending;
	do
	:: d_step {
		counted_until = (read_at == 0 && keeps(count_earlier_boots) -> now + TERM : counted_until);
		read_at = now;
		knows = revoked_at != 0
	}
	:: d_step { read_at != 0 && !knows && !pending -> pending = true; limit = read_at + TERM }
	:: d_step {
		pending ->
		if
		:: !knows || !keeps(no_renewal_once_revoked) -> limit = (keeps(limit_from_read) -> read_at : now) + TERM
		:: else
		fi;
		named = max(named, limit)
	}
	:: d_step {
		pending -> pending = false;
		counted_until = (keeps(count_the_unknown) -> max(counted_until, limit) : counted_until)
	}
	:: d_step { read_at = 0; limit = 0; counted_until = 0; knows = false; pending = false }
	:: d_step { knows && !pending && now > counted_until -> returned = true }
	od
}

active proctype Revoker() {
	revoked_at = now;
	now > revoked_at + TERM || !keeps(outlast_in_revisions);
	returned = true
}

active proctype Leader() {
	assert(implies(named != 0 && (now <= named || !keeps(leader_checks_limit)), !returned))
}
