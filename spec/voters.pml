/*
 * Raft itself, with the two liberties that we take: voters change as each node learns that
 * their plan is committed, and any replica may find an entry committed from direct acks.
 *
 * It checks what the other models assume: a term has one leader, committed entries never conflict,
 * and every later leader holds them. An election, and the gathering of acks, are single steps.
 */

#include "rules.pml"

mtype = {
	change_through_joint,   /* Voters change through a joint plan, */
	one_plan_in_flight,     /* and a leader proposes one only when those in its log are committed */
	own_term_before_plan,   /* and so is an entry of its own term. */
	commit_with_entries,    /* Entries are synced with the commit index that they came with. */
	direct_of_that_term,    /* A replica finds an entry committed only if it is of the acks' term, */
	direct_acks_one_term,   /* they are all of that term, */
	direct_by_majority,     /* they come from a majority of its voters, */
	direct_not_while_joint, /* its plan is not joint, */
	direct_same_plan        /* and no plan comes between the entry and what the replica knows committed. */
}

/* Bounds: ENTRIES, TERMS, NODES (3 or 4), CHANGES (how many plans any one log may hold). */

#include "joint.pml"

typedef Plan {
	byte   epoch;
	Config config;
	byte   made_by; /* the entry that made this plan */
	byte   after    /* the newest plan that its proposer knew to be committed */
}

inline copy_plan(to, from) {
	to.epoch = from.epoch;
	copy_config(to.config, from.config);
	to.made_by = from.made_by;
	to.after = from.after
}

#include "log.pml"

byte log[4], term[4];
byte settled[4];      /* the entry that made the newest plan that each node knows to be committed */
byte leading = 1;     /* the set of nodes that lead their terms; node 0 starts as leader of term 0 */
byte won = 1;         /* the set of terms that have had a leader */
byte committed;       /* the furthest entry that anybody has found committed */
byte committed_in[4]; /* the furthest entry found committed from acks of each term */

#define me        _pid
#define my_config plan_after(settled[me]).config
#define my_voters (my_config.voters | my_config.outgoing)

#define settle(e) follow(settled[me], plan_after(e).made_by)

/* ---- Elections ---- */

#define up_to_date(a, b) \
	(entry[a].term > entry[b].term || entry[a].term == entry[b].term && entry[a].index >= entry[b].index)
#define would_vote(n) (n < NODES && term[n] < t && up_to_date(log[me], log[n]))

#define wins \
	(has(ballots, me) && (ballots & ~(my_voters & nodes_that(would_vote))) == 0 && quorum(ballots, my_config))

inline count_ballots() {
	if
	:: wins ->
		printf("nodes 0x%x elect node %d for term %d, with e%d\n", ballots, me, t, log[me]);
		assert(!has(won, t));
		for (i : 0 .. TERMS - 1) {
			assert(implies(i < t, holds(log[me], committed_in[i])))
		}
		for (i : 0 .. NODES - 1) {
			term[i] = (has(ballots, i) -> t : term[i])
		}
		leading = leading & ~ballots | only(me);
		won = won | only(t);
		leader_log[t] = log[me]
	:: else
	fi;
	t = 0; ballots = 0; i = 0
}

inline campaign() {
	atomic {
		term[me] + 1 < TERMS && has(my_voters, me);
		select (t : 1 .. TERMS - 1);
		select (ballots : 1 .. EVERYONE);
		d_step { count_ballots() }
	}
}

/* ---- Leading ---- */

#define no_plan_in_flight (plan_after(log[me]).made_by == settled[me])
#define may_change \
	(plan_after(log[me]).epoch < CHANGES && implies(keeps(one_plan_in_flight), no_plan_in_flight) && \
	 implies(keeps(own_term_before_plan), entry[committed_in[term[me]]].term == term[me]))

inline change_voters() {
	proposed.plan.epoch++;
	proposed.plan.made_by = newest_entry;
	proposed.plan.after = settled[me];
	change_config(proposed.plan.config)
}

inline propose_anything() {
	atomic {
		has(leading, me) && room_in_log;
		if
		:: propose(term[me])
		:: may_change ->
			propose(term[me]);
			change_voters()
		fi;
		log[me] = newest_entry
	}
}

inline found_committed(in_term, e) {
	printf("node %d finds e%d committed in term %d\n", me, e, in_term);
	assert(holds(e, committed) || holds(committed, e));
	for (i : 0 .. TERMS - 1) {
		assert(implies(i > in_term && has(won, i), holds(leader_log[i], e)))
	}
	i = 0;
	follow(committed, e);
	follow(committed_in[in_term], e)
}

#define ack(n, t, e) ((n < NODES && term[n] == t && holds(log[n], e)) << n)
#define acks(t, e)   (ack(0, t, e) | ack(1, t, e) | ack(2, t, e) | ack(3, t, e))

inline commit(e) {
	d_step {
		has(leading, me) && exists(e) && entry[e].term == term[me] && holds(log[me], e) &&
		quorum(acks(term[me], e), my_config);

		found_committed(term[me], e)
	}
}

/* ---- Following ---- */

inline receive_in(from_term, e) {
	d_step {
		has(won, from_term) && term[me] <= from_term && !(has(leading, me) && term[me] == from_term) &&
		exists(e) && holds(leader_log[from_term], e);

		term[me] = from_term;
		leading = leading & ~only(me);
		follow(log[me], e);
		settle((keeps(commit_with_entries) -> plan_after(e).after : ROOT));
		printf("node %d takes e%d in term %d\n", me, e, from_term)
	}
}

#define receive(e) receive_in(0, e) :: receive_in(1, e) :: receive_in(2, e) :: receive_in(3, e)

/* Some time after finding it out, or hearing it from a leader or from another leaderless replica. */
inline learn_commit(e) {
	d_step { exists(e) && holds(committed, e) && holds(log[me], e); settle(e) }
}

#define copied_acks(e) \
	(keeps(direct_acks_one_term) -> acks(term[me], e) : acks(0, e) | acks(1, e) | acks(2, e) | acks(3, e))

inline commit_directly(e) {
	d_step {
		exists(e) && holds(log[me], e) &&
		implies(keeps(direct_not_while_joint), my_config.outgoing == 0) &&
		implies(keeps(direct_of_that_term), entry[e].term == term[me]) &&
		implies(keeps(direct_same_plan), plan_after(e).made_by == settled[me]) &&
		(keeps(direct_by_majority) -> majority(copied_acks(e), my_config.voters) : count(copied_acks(e)) > 0);

		found_committed(term[me], e)
	}
}

/* ---- Everything that can happen ---- */

active [NODES] proctype Node() {
	byte t, ballots, i;
	do
	:: campaign()
	:: propose_anything()
	:: ANY_ENTRY(commit)
	:: ANY_ENTRY(receive)
	:: ANY_ENTRY(learn_commit)
	:: ANY_ENTRY(commit_directly)
	od
}
