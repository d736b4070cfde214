/*
 * A write that is permitted by one node, logged by a leader after any delay, and committed or resolved after any further delay.
 *
 * It checks that the write takes no effect after the revocation of its right has returned: a read that begins then sees it,
 * or no read ever does. The node may be silent, give the write up or restart at any step.
 *
 * The nodes' cluster times have nothing to do with each other. Each rises when it likes, and the only tie between them is
 * that a message brings its sender's. The leader's is left out: it may use any stamp above those that reads have closed.
 * That stands for any leader, so for a change of leader too. A transaction across groups is two such entries, and takes
 * the higher stamp. The system group and its voters are one process here; polls.pml has what they tell of a silent node.
 */

#include "rules.pml"

mtype = {
	leader_checks_limit,     /* No leader logs a request after the revision that it names, */
	limit_from_poll,         /* which is a term after its node last asked for a lease, */
	no_renewal_once_revoked, /* while the rules permitted it. */
	extend_by_older_rules,   /* A leader's node extends a limit only while it has not read the revocation, */
	extend_within_limit,     /* and only as far as its own. To check the rules before logging is not enough. */
	count_the_unknown,       /* A node that confirms tells the limit of a write that it has given up, */
	count_the_extended,      /* or has logged for another node, */
	count_earlier_boots,     /* or may have forgotten. */
	fence_the_silent,        /* Otherwise the fence is a term after the revocation's own cluster time. */
	readers_reach_fence,     /* The revocation waits until each node has reached the fence, and not only its own, */
	voters_reach_fence,      /* or has no lease while the voters have reached it. */
	lease_brings_time        /* A lease brings the voters' cluster time. */
}

/* Bounds: TERM, and TOP for each cluster time. */

#define SENDER 0
#define LEADER 1
#define PARTS  2

byte system_time = 1;
bool revoked, returned;
byte began;           /* the revoker's cluster time, once it has read the revocation */
bool stopped[2];      /* going by the old rules, as far as the revoker knows */
byte fence;

byte named;           /* the highest limit of any request on its way */
byte leader_limit;    /* of its node's lease on the old rules; zero if it has none */
byte extended_to;
bool leader_knows;

byte closed, logged, revision; /* how many parts have been logged, and their highest stamp */

/* A third node, which reads. */
byte reader_time = 1;
bool reader_leased, missed;

active proctype Clocks() {
	do
	:: d_step { system_time < TOP -> system_time++ }
	:: d_step { reader_time < TOP -> reader_time++ }
	od
}

active proctype Sender() {
	byte now = 1, asked_at, limit, last_write;
	bool knows, pending;
	do
	:: d_step { now < TOP -> now++ }
	:: d_step { /* a poll */
		system_time = max(system_time, now);
		last_write = (asked_at == 0 && keeps(count_earlier_boots) -> system_time + TERM : last_write);
		asked_at = now; now = system_time; knows = revoked
	}
	:: d_step { asked_at != 0 && !knows && !pending -> pending = true; limit = asked_at + TERM }
	:: d_step {
		pending ->
		if
		:: !knows || !keeps(no_renewal_once_revoked) -> limit = (keeps(limit_from_poll) -> asked_at : now) + TERM
		:: else
		fi;
		named = max(named, limit)
	}
	:: d_step { pending -> pending = false; last_write = (keeps(count_the_unknown) -> max(last_write, limit) : last_write); limit = 0 }
	:: d_step { now = 1; asked_at = 0; limit = 0; last_write = 0; knows = false; pending = false }
	:: d_step { knows && !pending && !stopped[SENDER] -> stopped[SENDER] = true; fence = max(fence, last_write) }
	od
}

active proctype LeadersNode() {
	do
	:: d_step { !revoked -> leader_limit = system_time + TERM }
	:: d_step { revoked -> leader_knows = true; leader_limit = (keeps(extend_by_older_rules) -> 0 : leader_limit) }
	:: d_step {
		leader_knows && !stopped[LEADER] -> stopped[LEADER] = true;
		fence = (keeps(count_the_extended) -> max(fence, extended_to) : fence)
	}
	od
}

inline log(stamp) {
	d_step {
		named != 0 && logged < PARTS && stamp > closed &&
			(stamp <= named || !keeps(leader_checks_limit) || stamp <= leader_limit || leader_limit != 0 && !keeps(extend_within_limit));
		extended_to = (stamp > named -> max(extended_to, stamp) : extended_to);
		logged++; revision = max(revision, stamp)
	}
}

active proctype Leader() {
	byte stamp;
	do
	:: atomic { select (stamp : 1 .. TOP); if :: log(stamp) :: true fi; stamp = 0 }
	:: d_step { logged == PARTS; assert(!missed) } /* it commits, or is resolved */
	od
}

/* A read closes its revision, and waits for the outcome of whatever has been logged at or below that. */
active proctype Reader() {
	do
	:: d_step { reader_leased = true; reader_time = (keeps(lease_brings_time) -> max(reader_time, system_time) : reader_time) }
	:: reader_leased = false
	:: d_step {
		reader_leased && returned -> closed = max(closed, reader_time);
		missed = missed || logged < PARTS || revision > reader_time
	}
	od
}

inline outlast(node) {
	d_step {
		!stopped[node] -> stopped[node] = true;
		fence = (keeps(fence_the_silent) -> max(fence, began + TERM) : fence);
		leader_limit = (node == LEADER -> 0 : leader_limit)
	}
}

active proctype Revoker() {
	d_step { revoked = true; began = system_time };
	do
	:: outlast(SENDER)
	:: outlast(LEADER)
	:: d_step {
		stopped[SENDER] && stopped[LEADER] &&
			(reader_time >= fence || !reader_leased && implies(keeps(voters_reach_fence), system_time >= fence) ||
			!keeps(readers_reach_fence) && system_time >= fence) ->
		returned = true
	}
	od
}
