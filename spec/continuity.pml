/*
 * How nodes that a recovery has given up come to serve nothing, though no survivor can tell them.
 *
 * Three nodes, each a site, are given up by a fourth and a fifth. They pause and restart, and answers are late. While
 * the recovery runs, no node of the three hears from both the others: that is the operator's word. Afterwards they may.
 *
 * Once the recovery has ended, none of them may count towards a majority of a group of which they are the voters, and
 * a survivor is a learner. A further lost node has restarted with no survivor among its peers, and so has a new
 * lease to share. In a cluster of one site the three are a group's voters, and the further node may have run on among
 * others that have no replica. If their answers renewed its lease, that would be an old one.
 *
 * A machine that is found with an old disk without a break, from before a node lapsed, has run no recovery to its end. To
 * the model that is a peer which answers, since both are sightings from before the fence.
 *
 * The survivors' machines may also be found with old disks later. That also excuses them from the checks of a replica that has
 * restarted, which then counts. This is left out, since it does not hold: see journal/bug-given-up-nodes-serve.md.
 *
 * A lease or a sighting is from before the end of the recovery, or else recent. Two times on the same side of that are
 * taken to be in whichever order allows more, and every node to have seen every other take part before it.
 */

#include "rules.pml"

mtype = {
	continuity_runs_out,    /* A node that has no continuity takes no part. */
	renew_by_majority,      /* It is renewed only by a majority of the sites, */
	renew_before_the_end,   /* and only before it has run out. */
	regain_by_every_peer,   /* Otherwise it takes every member, */
	old_disk_may_survive,   /* even one whose disk is found old, unless that has been so all along, */
	answers_grow_old,       /* by answers to recent heartbeats, */
	share_what_is_left,     /* or a peer that shares what it has left, */
	share_from_ask,         /* counted from when it was asked, */
	share_reaches_back,     /* if that began before the node's own ended, */
	seen_taking_part,       /* or the peer has seen the node take part, */
	seen_during_lease,      /* since its lease began, */
	seen_from_ask,          /* counted from when it asked. */
	tell_only_seen,         /* A share names others that have been seen so, */
	told_with_share,        /* which is believed only if the share is taken. */
	few_peers_no_share,     /* In one site, the answers of a node's few peers give it nothing to share. */
	confirmations_expire,   /* A node that boots is on probation for as long, but not by old confirmations. */
	lapsed_do_not_vouch,    /* Its replica counts on the word of one that takes part, or of every other replica. */
	outlast_continuity      /* The recovery lasts longer than any of that. */
}

/* Bounds: LEASE, in ticks; BOOTS, in all. An answer is recent in the tick in which it was asked for. */

#define NODES 3

typedef Node {
	byte left, probation; /* in ticks */
	bool recent;          /* its lease or its probation began after the fence */
	bool checking;        /* it has booted, and has yet to pass its rollback check */
	byte seen;            /* the others that it knows to have taken part recently */
	bool trusted;         /* its replica counts */
	byte accepted         /* for how much longer the survivors' confirmation of this boot counts */
}

Node node[NODES];
byte boots;
bool fenced, ended;
byte waited; /* since the fence */

/* One answer may be under way for any time. */
bool late, late_from_all, late_recent;
byte late_to, late_share, late_age;
bool late_saw;  /* the giver has seen the receiver take part */
byte late_away; /* and these */

#define takes_part(i) (!node[i].checking && (node[i].left > 0 || node[i].probation > 0 || !keeps(continuity_runs_out)))
#define offer(i)      node[i].left
#define less(a, b)    ((a) > (b) -> (a) - (b) : 0)
#define may_gather    (!fenced || ended)
#define me            node[_pid]
#define other(k)      ((_pid + k) % NODES)
#define EVERYBODY     7
#define saw(i)        (node[i].recent && keeps(seen_during_lease) -> node[i].seen : EVERYBODY)

byte seen_by_further; /* the further node's seen */

inline ask(k) {
	d_step {
		!late && offer(other(k)) > 0;
		late = true; late_to = _pid; late_share = (keeps(share_what_is_left) -> offer(other(k)) : LEASE);
		late_recent = node[other(k)].recent;
		late_saw = has(saw(other(k)), _pid);
		late_away = (keeps(tell_only_seen) -> saw(other(k)) : EVERYBODY) & only(other(3 - k))
	}
}

/* An answer that is slow is dated as if it had come at once, so it need not be under way. */
#define seems_ready(i) (takes_part(i) || !keeps(seen_taking_part) || !keeps(seen_from_ask) && !node[i].recent)

inline see(k) {
	d_step {
		ended && seems_ready(other(k)) && !has(me.seen, other(k));
		printf("node %d sees node %d take part\n", _pid, other(k));
		me.seen = me.seen | only(other(k))
	}
}

inline vouch(k) {
	d_step {
		takes_part(_pid) && !me.trusted && node[other(k)].trusted && implies(keeps(lapsed_do_not_vouch), takes_part(other(k)));
		printf("node %d vouches for node %d\n", other(k), _pid);
		me.trusted = true
	}
}

active [NODES] proctype Lost() {
	d_step { me.left = LEASE; me.trusted = true };
	do
	:: d_step {
		may_gather || !keeps(renew_by_majority);
		printf("a majority answers node %d\n", _pid);
		me.left = (me.left > 0 || me.probation > 0 || !keeps(renew_before_the_end) -> LEASE : 0)
	}
	:: d_step { !fenced || ended && !keeps(regain_by_every_peer); me.left = LEASE }
	:: d_step {
		may_gather && !me.checking && !keeps(old_disk_may_survive);
		printf("node %d finds the survivors' disks old, and all its other peers answer\n", _pid);
		me.left = LEASE
	}
	:: d_step { !fenced && !late; late = true; late_to = _pid; late_from_all = true }
	:: d_step { ended && seems_ready(_pid); seen_by_further = seen_by_further | only(_pid) }
	:: d_step {
		ended && !late;
		late = true; late_to = _pid; late_share = LEASE; late_recent = keeps(few_peers_no_share);
		late_saw = has(seen_by_further, _pid); late_away = seen_by_further & ~only(_pid)
	}
	:: see(1)
	:: see(2)
	:: ask(1)
	:: ask(2)
	:: d_step {
		late && late_to == _pid;
		printf("node %d gets an answer after %d ticks\n", _pid, late_age);
		if
		:: late_from_all && (late_age == 0 || !keeps(answers_grow_old)) -> me.left = LEASE
		:: late_recent && !me.recent && me.left == 0 && me.probation == 0 && !late_saw && keeps(share_reaches_back) ->
			late_share = 0
		:: else ->
			late_share = less(late_share, (keeps(share_from_ask) -> late_age : 0));
			me.recent = me.recent || late_recent && late_share > 0 && me.left == 0;
			me.left = max(me.left, late_share)
		fi;
		/* What it is told is dated at the start of the share, which drift may put as late as now. */
		me.seen = me.seen | (ended && implies(keeps(told_with_share), late_share > 0) -> late_away : 0);
		late_saw = false; late_away = 0;
		late = false; late_from_all = false; late_recent = false; late_to = 0; late_share = 0; late_age = 0
	}
	:: d_step {
		boots < BOOTS;
		printf("node %d boots\n", _pid);
		boots++; me.left = 0; me.probation = 0; me.checking = true; me.trusted = false; me.accepted = 0;
		me.recent = false; me.seen = 0;
		if
		:: late && late_to == _pid -> late_from_all = false; late_share = 0 /* an answer names the boot */
		:: else
		fi
	}
	:: d_step { !fenced && !me.trusted; me.accepted = LEASE }
	:: d_step {
		me.checking && may_gather;
		printf("node %d passes its check\n", _pid);
		me.checking = false; me.probation = LEASE; me.recent = fenced
	}
	:: d_step { takes_part(_pid) && !me.trusted && me.accepted > 0; me.trusted = true }
	:: vouch(1)
	:: vouch(2)
	od
}

#define counts(i) (takes_part(i) && node[i].trusted)

inline age(n) {
	n.left = less(n.left, 1);
	n.probation = less(n.probation, 1);
	n.accepted = less(n.accepted, (n.checking && keeps(confirmations_expire) -> 1 : 0))
}

active proctype Survivors() {
	node[0].trusted && node[1].trusted && node[2].trusted;
	do
	:: d_step {
		printf("a tick\n");
		age(node[0]); age(node[1]); age(node[2]);
		late_age = (late && late_age < LEASE -> late_age + 1 : late_age);
		waited = (fenced && waited < LEASE -> waited + 1 : waited)
	}
	:: d_step { !fenced; printf("the survivors fence the others\n"); fenced = true }
	:: d_step { fenced && !ended && waited >= LEASE - !keeps(outlast_continuity); printf("the recovery ends\n"); ended = true }
	:: d_step { ended; assert(!counts(0) && !counts(1) && !counts(2)) }
	od
}
