/*
 * The elections of a group that is born of a split, on nodes that may not have a replica of it.
 *
 * Each node gets its replica in its own time, or never: one that catches up by snapshot skips the
 * split. It may be without its replica later too, having given it up or while a snapshot replaces it.
 * The first leader, which the split names, leads the first term without asking for votes.
 *
 * A node knows here that it never had a replica. One whose disk may be old does not, so it first makes the check of
 * restart.pml, with the same excuses, until it has accounted for every key, and after that if this boot has never had
 * the group's first key.
 *
 * No term may have two leaders, and every leader must hold what was committed before it.
 */

#include "rules.pml"

mtype = {
	only_if_never_had_replica, /* A node without a replica votes as an empty log would, if it never had one. */
	absent_votes_once,         /* It votes once in a term, */
	absent_term_rises,         /* and never in an earlier one. */
	absent_vote_durable,       /* The vote is on its disk before it is sent, */
	replica_inherits_vote,     /* and binds the replica that it gets later. */
	first_term_reserved,       /* Nobody but the first leader is ever a candidate in the first term, */
	first_term_durable         /* and the first leader has that term on its disk before it leads. */
}

/* Bounds: ENTRIES, TERMS (counting term 0, in which the group is born). */

typedef Plan { bit unused } /* the voters never change: see voters.pml */
#define copy_plan(to, from) skip

#include "log.pml"

#define NODES      3
#define EVERY_NODE 7
#define FIRST_LEADER       0
#define FIRST_TERM 1
#define NOBODY     NODES

mtype:replica = { NEVER, PRESENT, AWAY }

typedef Node {
	mtype:replica replica = NEVER;
	byte term;
	byte vote = NOBODY;
	byte log;
	byte votes /* the set of nodes that have voted for it in its term */
}

Node node[NODES];
byte led;                /* the set of terms that have had a leader */
byte acked[ENTRIES + 1]; /* the nodes that acknowledged each entry in its own term */

#define me         node[n]
#define standing(c) (node[c].votes != 0)

#define as_new(a, b) \
	(entry[a].term > entry[b].term || entry[a].term == entry[b].term && entry[a].index >= entry[b].index)

#define enter_term(t, choice) me.term = t; me.vote = choice; me.votes = 0

inline lead() {
	printf("node %d leads term %d, with e%d\n", n, me.term, me.log);
	assert(!has(led, me.term));
	led = led | only(me.term);
	leader_log[me.term] = me.log;
	me.votes = 0
}

/* A node applies the split, or is sent a snapshot. Only the former can make it the first leader. */
inline get_replica(inherits) {
	d_step {
		me.replica == NEVER;
		printf("node %d gets its replica\n", n);
		me.replica = PRESENT;
		if
		:: !keeps(replica_inherits_vote) -> enter_term(0, NOBODY)
		:: else
		fi;
		if
		:: me.term == 0 && inherits -> enter_term(FIRST_TERM, n); lead()
		:: me.term == 0 && !inherits && keeps(first_term_reserved) -> me.term = FIRST_TERM
		:: else
		fi
	}
}

inline campaign() {
	d_step {
		me.replica == PRESENT && me.term + 1 < TERMS;
		enter_term(me.term + 1, n);
		me.votes = only(n)
	}
}

#define free_to_vote(c) \
	(node[c].term > me.term || node[c].term == me.term && me.vote == NOBODY)
#define votes_absent(c) \
	((me.replica == NEVER || me.replica == AWAY && !keeps(only_if_never_had_replica)) && \
	 (node[c].term > me.term || node[c].term == me.term && !keeps(absent_votes_once) || \
	  node[c].term < me.term && !keeps(absent_term_rises)))

inline vote_for(c) {
	d_step {
		c != n && standing(c) &&
		(me.replica == PRESENT && free_to_vote(c) && as_new(node[c].log, me.log) || votes_absent(c));

		printf("node %d votes for node %d in term %d\n", n, c, node[c].term);
		enter_term(node[c].term, c);
		node[c].votes = node[c].votes | only(n)
	}
}

/* A leader appends to its own log as any other node does. */
inline append(e) {
	d_step {
		e != ROOT && exists(e) && me.replica == PRESENT && entry[e].term >= me.term && !has(acked[e], n);
		printf("node %d acknowledges e%d\n", n, e);
		if
		:: entry[e].term > me.term -> enter_term(entry[e].term, NOBODY)
		:: else -> me.votes = 0
		fi;
		follow(me.log, e);
		acked[e] = acked[e] | only(n)
	}
}

inline crash() {
	d_step {
		me.replica == NEVER && !keeps(absent_vote_durable) ||
		n == FIRST_LEADER && me.term == FIRST_TERM && me.log == ROOT && !keeps(first_term_durable);

		printf("node %d crashes, and forgets its term\n", n);
		me.replica = NEVER; /* the split is applied again */
		enter_term(0, NOBODY)
	}
}

active [NODES] proctype Voter() {
	byte n = _pid;
	do
	:: get_replica(n == FIRST_LEADER)
	:: get_replica(false)
	:: d_step { me.replica == PRESENT; me.replica = AWAY; me.votes = 0; printf("node %d is without its replica\n", n) }
	:: d_step { me.replica == AWAY; me.replica = PRESENT }
	:: campaign()
	:: vote_for(0)
	:: vote_for(1)
	:: vote_for(2)
	:: d_step { majority(me.votes, EVERY_NODE); lead() }
	:: ANY_ENTRY(append)
	:: crash()
	od
}

#define lacks(t, e) (t > entry[e].term && has(led, t) && !holds(leader_log[t], e))
#define kept(e)     assert(!exists(e) || !majority(acked[e], EVERY_NODE) || !lacks(2, e) && !lacks(3, e))

active proctype Leaders() {
	do
	:: d_step { has(led, 1) && room_in_log; propose(1) }
	:: d_step { has(led, 2) && room_in_log; propose(2) }
	:: d_step { has(led, 3) && room_in_log; propose(3) }
	:: ANY_ENTRY(kept)
	od
}
