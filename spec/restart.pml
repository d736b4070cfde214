/*
 * How a voter that has restarted, perhaps from an old disk that nobody notices, comes to count again.
 *
 * The voters run Raft. Each leader appends one entry, so a log is the set of its entries' terms, and the
 * greater of two such sets, as numbers, is the better log. Candidates keep the votes, and leaders the
 * acknowledgements, that they were given before the giver forgot them. Reports are gathered one by one.
 *
 * A voter's machine may seem to have an empty disk, or the voter may have been removed, which looks the same here:
 * its disk has made promises that others may rely on, and it reports nothing. A leader's entry may
 * say that such a voter is gone.
 *
 * The first term's entry may be a joint plan that gives a learner a vote. Each node that holds it goes by it from
 * when it hears that it is committed, which the new voter may be the only one to do.
 *
 * No term may have two leaders, and every later leader must hold each committed entry.
 */

#include "rules.pml"

mtype = {
	hear_before_counting, /* A restarted voter neither votes nor acknowledges until it has heard enough: */
	hear_every_voter,     /* every other voter, */
	hear_incoming,        /* with those of a plan in the best log that no reporter knows to be committed, */
	hear_half,            /* or half of the voters, */
	hear_leader,          /* among them the leader of the highest term. */
	half_are_trusted,     /* Only those that have caught up since their own restarts count towards that half. */
	adopt_highest_term,   /* It then moves to the highest term reported, */
	no_vote_in_that_term, /* in which it may have voted already, */
	no_outdated_ack,      /* drops any acknowledgement that it has yet to send in an earlier term, */
	vote_above_floor,     /* and votes for no log that is worse than the best reported. */
	excuse_a_minority,    /* It does without a silent voter only if they and it together are no majority, */
	gone_is_committed,    /* or if a committed entry says that the voter is gone. */
	gone_is_ignored,      /* A node that has such an entry has no dealings with that voter. */
	spare_few,            /* It does without one that may be running only if that and all the old disks are no majority, */
	depose_the_spared,    /* and the rest have reported from a term above any that they had shown before. */
	refuse_old_requests   /* Who has reported to it, or is it, gives no vote to a candidacy from before its restart. */
}

/* Bounds: NODES (at most 5), TERMS, and OLD: the first so many nodes restart once, each from an old
 * disk. That is an empty one, unless IMAGES is 1. Unless ANY is 1, its_turn names each term's candidate.
 * The next MISSING nodes may be taken for empty at any time, and if GONE is 1 be removed.
 * If LATE is 1, a voter takes entries in while it is asking, and may acknowledge them at any time after that.
 * A check may do without any SILENT voters. If JOINT is 1 there are four nodes, and the plan replaces voter 2 by node 3. */

#ifndef MISSING
#define MISSING 0
#endif
#ifndef GONE
#define GONE 0
#endif
#ifndef SILENT
#define SILENT 0
#endif
#ifndef JOINT
#define JOINT 0
#endif
#ifndef LATE
#define LATE 0
#endif

#define ALL          (only(NODES) - 1)
#define missing      ((only(MISSING) - 1) << OLD)
#define size(nodes)  (count(nodes) + has(nodes, 4))
#define quorum(some) (2 * size(some) > NODES)

#define VOTERS       (JOINT -> 7 : ALL)
#define INCOMING     11
#define has_plan(log) (JOINT && has(log, 1))
#define votes(n)     (has(VOTERS, n) || v[n].disk.joint) /* as far as it knows */
#define wins(some) \
	(JOINT -> majority(some, VOTERS) && implies(me.disk.joint, majority(some, INCOMING)) : quorum(some))
#define meets(some, all) (2 * size((some) & (all)) >= size(all))

#define TRUSTED     0
#define CATCHING_UP 1
#define ASKING      2

typedef Disk { byte term; bool voted; byte log; bool joint /* it knows that the plan is committed */ }

typedef Voter {
	Disk disk;
	bool leads;
	byte backers; /* those whose votes it has as a candidate, or whose acknowledgements as a leader */
	byte predates; /* those that have restarted during its candidacy */
	byte told;     /* those that it has reported to, and itself once it has restarted */
	byte stage, floor, voted_up_to;
	byte reported, trusted, highest, led, demanded; /* while it is asking */
	bool told_gone, told_joint;
	byte owed      /* the terms in which it has taken entries in, and has yet to acknowledge them */
}

Voter v[NODES];
Disk  image[OLD];
byte  restarted;
byte  first_log[TERMS + 1]; /* of each term's leader */
byte  committed; /* the terms whose leaders have committed their own entries */
byte  gone;      /* the terms whose entries say that the missing voters are gone */
bool  plan_committed;

#define me        v[_pid]
#define counts(x) implies(keeps(hear_before_counting), x.stage != ASKING)
#define deals(o) \
	implies(keeps(gone_is_ignored), ((me.disk.log | v[o].disk.log) & gone) == 0 || !has(missing, o) && !has(missing, _pid))

inline enter(x, later) {
	if
	:: later > x.disk.term -> x.disk.term = later; x.disk.voted = false; x.leads = false; x.backers = 0; x.predates = 0
	:: else
	fi
}

inline catch_up() {
	if
	:: me.stage == CATCHING_UP && me.disk.log >= me.floor -> me.stage = TRUSTED; me.floor = 0
	:: else
	fi
}

inline vote(c) {
	d_step {
		c < NODES && c != _pid && v[c].backers != 0 && !v[c].leads && counts(me) && deals(c) &&
		(v[c].disk.term > me.disk.term || v[c].disk.term == me.disk.term && !me.disk.voted) &&
		v[c].disk.log >= me.disk.log &&
		implies(keeps(refuse_old_requests), (v[c].predates & me.told) == 0) &&
		implies(keeps(no_vote_in_that_term), v[c].disk.term > me.voted_up_to) &&
		implies(keeps(vote_above_floor), v[c].disk.log >= me.floor);
		printf("%d votes for %d in term %d\n", _pid, c, v[c].disk.term);
		enter(me, v[c].disk.term);
		me.disk.voted = true;
		v[c].backers = v[c].backers | only(_pid)
	}
}

inline follow(l) {
	d_step {
		l < NODES && l != _pid && v[l].leads && v[l].disk.term >= me.disk.term && counts(me) && deals(l);
		printf("%d acknowledges %d in term %d\n", _pid, l, v[l].disk.term);
		enter(me, v[l].disk.term);
		me.disk.log = v[l].disk.log;
		me.backers = 0; me.predates = 0;
		v[l].backers = v[l].backers | only(_pid);
		catch_up()
	}
}

inline take_in(l) {
	d_step {
		LATE && l < NODES && l != _pid && v[l].leads && v[l].disk.term >= me.disk.term && me.stage == ASKING && deals(l);
		printf("%d takes in the entries of %d in term %d\n", _pid, l, v[l].disk.term);
		enter(me, v[l].disk.term);
		me.disk.log = v[l].disk.log;
		me.owed = me.owed | only(me.disk.term)
	}
}

inline acknowledge_late(l) {
	d_step {
		LATE && l < NODES && l != _pid && v[l].leads && has(me.owed, v[l].disk.term) && counts(me) &&
		implies(keeps(no_outdated_ack), v[l].disk.term >= me.voted_up_to);
		printf("%d acknowledges %d late, in term %d\n", _pid, l, v[l].disk.term);
		me.owed = me.owed & ~only(v[l].disk.term);
		v[l].backers = v[l].backers | only(_pid)
	}
}

inline ask(o) {
	d_step {
		o < NODES && o != _pid && me.stage == ASKING && !has(me.reported, o);
		printf("%d reports to %d\n", o, _pid);
		enter(v[o], me.demanded);
		me.reported = me.reported | only(o);
		v[o].told = v[o].told | only(_pid);
		me.trusted = me.trusted | (implies(keeps(half_are_trusted), v[o].stage == TRUSTED) -> only(o) : 0);
		me.told_gone = me.told_gone || (v[o].disk.log & gone & (keeps(gone_is_committed) -> committed : 255)) != 0;
		me.told_joint = me.told_joint || v[o].disk.joint;
		me.floor = (votes(o) -> max(me.floor, v[o].disk.log) : me.floor);
		me.highest = (votes(o) -> max(me.highest, v[o].disk.term) : me.highest);
		me.led = (v[o].leads -> max(me.led, v[o].disk.term) : me.led)
	}
}

#define excused (me.told_gone || implies(keeps(excuse_a_minority), !quorum(missing | only(_pid))) -> missing : 0)
#define knows_joint (me.disk.joint || me.told_joint)
#define witnesses   (knows_joint || keeps(hear_incoming) && has_plan(me.floor) -> ALL : VOTERS)
#define heard_all \
	(keeps(hear_every_voter) -> (witnesses & ~(me.reported | excused | only(_pid))) == 0 : quorum(me.reported | only(_pid)))
#define unheard    ((knows_joint -> ALL : VOTERS) & ~me.reported & ~only(_pid))
#define heard_most ((SILENT > 0 || JOINT) && size(unheard) <= SILENT + !keeps(spare_few))
#define spared     (heard_most && implies(keeps(depose_the_spared), me.demanded != 0))
#define vouched \
	(implies(keeps(hear_half), meets(me.trusted, VOTERS) && implies(knows_joint, meets(me.trusted, INCOMING))) && \
	 implies(keeps(hear_leader), me.led != 0 && me.led == me.highest))

/* With a joint plan, the old disk or a voter that stays may lead first, then the new voter, and then the outgoing one. */
#define its_turn (JOINT -> (me.disk.term == 0 -> _pid < 2 : _pid == (me.disk.term == 1 -> 3 : 2)) : _pid == NODES - 1 - me.disk.term)

active [NODES] proctype Node() {
	byte i;
	do
	:: d_step {
		me.stage == TRUSTED && me.disk.term < TERMS && votes(_pid) && (ANY || its_turn);
		enter(me, me.disk.term + 1);
		me.disk.voted = true;
		me.backers = only(_pid)
	}
	:: d_step {
		!me.leads && wins(me.backers);
		printf("%d leads term %d\n", _pid, me.disk.term);
		assert(first_log[me.disk.term] == 0);
		me.disk.log = me.disk.log | only(me.disk.term);
		first_log[me.disk.term] = me.disk.log;
		me.leads = true; me.predates = 0;
		me.backers = only(_pid);
		assert((committed & (only(me.disk.term) - 1) & ~me.disk.log) == 0)
	}
	:: d_step {
		GONE && me.leads && me.backers == only(_pid) && !has(missing, _pid) && !has(gone, me.disk.term);
		printf("%d logs that the missing are gone\n", _pid);
		gone = gone | only(me.disk.term)
	}
	:: d_step {
		me.leads && wins(me.backers);
		printf("%d commits in term %d\n", _pid, me.disk.term);
		committed = committed | only(me.disk.term);
		plan_committed = plan_committed || has_plan(me.disk.log);
		for (i : 1 .. TERMS) {
			assert(i <= me.disk.term || first_log[i] == 0 || (me.disk.log & ~first_log[i]) == 0)
		}
		i = 0
	}
	:: d_step {
		plan_committed && has_plan(me.disk.log) && !me.disk.joint;
		printf("%d hears that the plan is committed\n", _pid);
		me.disk.joint = true
	}
	:: vote(0) :: vote(1) :: vote(2) :: vote(3) :: vote(4)
	:: follow(0) :: follow(1) :: follow(2) :: follow(3) :: follow(4)
	:: take_in(0) :: take_in(1) :: take_in(2) :: take_in(3) :: take_in(4)
	:: acknowledge_late(0) :: acknowledge_late(1) :: acknowledge_late(2) :: acknowledge_late(3) :: acknowledge_late(4)
	:: ask(0) :: ask(1) :: ask(2) :: ask(3) :: ask(4)
	:: d_step {
		me.stage == ASKING && heard_most && me.demanded == 0 && me.highest < TERMS;
		printf("%d asks again, for term %d\n", _pid, me.highest + 1);
		me.demanded = me.highest + 1; me.reported = 0
	}
	:: d_step {
		me.stage == ASKING && (heard_all || vouched || spared);
		printf("%d has heard enough\n", _pid);
		i = (keeps(adopt_highest_term) -> me.highest : 0);
		enter(me, i);
		me.stage = CATCHING_UP;
		me.voted_up_to = me.highest;
		i = 0; me.reported = 0; me.trusted = 0; me.highest = 0; me.led = 0; me.demanded = 0; me.told_gone = false; me.told_joint = false;
		catch_up()
	}
	:: d_step {
		_pid < OLD && IMAGES && !has(restarted, _pid);
		image[_pid].term = me.disk.term; image[_pid].voted = me.disk.voted; image[_pid].log = me.disk.log;
		image[_pid].joint = me.disk.joint
	}
	:: d_step {
		_pid < OLD && !has(restarted, _pid);
		printf("%d restarts from an old disk\n", _pid);
		restarted = restarted | only(_pid);
		for (i : 0 .. NODES - 1) {
			if
			:: v[i].backers != 0 && !v[i].leads -> v[i].predates = v[i].predates | only(_pid)
			:: else
			fi
		}
		i = 0;
		me.disk.term = image[_pid].term; me.disk.voted = image[_pid].voted; me.disk.log = image[_pid].log;
		me.disk.joint = image[_pid].joint; image[_pid].joint = false;
		image[_pid].term = 0; image[_pid].voted = false; image[_pid].log = 0;
		me.leads = false; me.backers = 0; me.predates = 0; me.told = only(_pid); me.stage = ASKING
	}
	od
}
