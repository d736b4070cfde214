/*
 * How a voter of three that has stopped cleanly comes to count again, while another is away.
 *
 * Raft and the check after a restart are as in restart.pml. But here a voter may leave its last word, which is its term
 * and its log, with another. Voters boot again and again, from their disks or from copies taken at any time, such as
 * just after a clean stop. Nobody notices a copy. Only one voter at a time has yet to catch up from one.
 *
 * A recovery may give up any voter, which runs on. A boot on a disk that was never a copy then does without its report. And a leader's
 * entry may add voters, whose reports are enough for anybody once it is committed.
 *
 * No term may have two leaders, and every later leader must hold each committed entry.
 */

#include "rules.pml"

mtype = {
	silent_after_word,    /* A voter does nothing after its last word, */
	word_when_trusted,    /* which it leaves only if it has passed its own check, */
	one_confidant,        /* and with one other voter. */
	next_boot_only,       /* That repeats it only to the first boot that it meets afterwards, */
	same_voters,          /* and only if neither's log shows a change of voters. */
	word_sets_floor,      /* The word then stands in for the third voter's report of its log, */
	word_sets_term,       /* and of its term. */
	disk_names_confidant, /* A boot takes no part until the confidant that its disk names has met it, */
	word_expires          /* or for longer than a word is kept. */
}

/* Bounds: TERMS; BOOTS, in all, of the first RESTARTING nodes. Recoveries need LOST=1, and more voters GROWS=1. */

#define NODES 3
#define ALL   7

#define TRUSTED     0
#define CATCHING_UP 1
#define ASKING      2
#define STOPPED     3

typedef Disk { byte term; bool voted; byte log; byte confidants }

typedef Voter {
	Disk disk;
	bool leads;
	byte backers;
	byte stage, floor, voted_up_to;
	byte reported, highest, met; /* while it is asking */
	bool heard_word;
	bool old;                    /* it has yet to catch up from a copy */
	/* The word that it holds, and how many boots of the giver it has met since. */
	bool holds;
	byte giver, word_term, word_log, boots_met
}

Voter v[NODES];
Disk  image;
byte  imaged; /* whose copy that is */
byte  boots;
byte  put_back; /* those that have ever booted from a copy */
byte  first_log[TERMS + 1];
byte  committed;
byte  grown; /* the terms whose entries add voters */

#define me        v[_pid]
#define counts(x) (x.stage <= CATCHING_UP)
#define other(k)  ((_pid + k) % NODES)

inline enter(x, later) {
	if
	:: later > x.disk.term -> x.disk.term = later; x.disk.voted = false; x.leads = false; x.backers = 0
	:: else
	fi
}

inline catch_up() {
	if
	:: me.stage == CATCHING_UP && me.disk.log >= me.floor -> me.stage = TRUSTED; me.floor = 0; me.old = false
	:: else
	fi
}

inline forget(x) { x.holds = false; x.giver = 0; x.word_term = 0; x.word_log = 0; x.boots_met = 0 }

inline stop_asking() { me.reported = 0; me.highest = 0; me.met = 0; me.heard_word = false }

inline vote(c) {
	d_step {
		v[c].backers != 0 && !v[c].leads && counts(me) &&
		(v[c].disk.term > me.disk.term || v[c].disk.term == me.disk.term && !me.disk.voted) &&
		v[c].disk.log >= me.disk.log && v[c].disk.term > me.voted_up_to && v[c].disk.log >= me.floor;
		printf("%d votes for %d in term %d\n", _pid, c, v[c].disk.term);
		enter(me, v[c].disk.term);
		me.disk.voted = true;
		v[c].backers = v[c].backers | only(_pid)
	}
}

inline follow(l) {
	d_step {
		v[l].leads && v[l].disk.term >= me.disk.term && counts(me);
		printf("%d acknowledges %d in term %d\n", _pid, l, v[l].disk.term);
		enter(me, v[l].disk.term);
		me.disk.log = v[l].disk.log;
		me.backers = 0;
		v[l].backers = v[l].backers | only(_pid);
		catch_up()
	}
}

inline meet(o) {
	d_step {
		me.stage == ASKING && v[o].stage != STOPPED && !has(me.met, o);
		printf("%d meets this boot of %d\n", o, _pid);
		me.met = me.met | only(o);
		if
		:: v[o].holds && v[o].giver == _pid && v[o].boots_met == 1 && keeps(next_boot_only) -> forget(v[o])
		:: else -> v[o].boots_met = (v[o].holds && v[o].giver == _pid -> 1 : v[o].boots_met)
		fi
	}
}

inline ask(o) {
	d_step {
		me.stage == ASKING && v[o].stage != STOPPED && has(me.met, o) && !has(me.reported, o);
		printf("%d reports to %d\n", o, _pid);
		me.reported = me.reported | only(o);
		me.floor = max(me.floor, v[o].disk.log);
		me.highest = max(me.highest, v[o].disk.term);
		if
		:: v[o].holds && v[o].giver == _pid && implies(keeps(same_voters), (v[o].disk.log & grown) == 0) && v[o].stage == TRUSTED ->
			printf("  and repeats its last word\n");
			me.heard_word = true;
			me.floor = (keeps(word_sets_floor) -> max(me.floor, v[o].word_log) : me.floor);
			me.highest = (keeps(word_sets_term) -> max(me.highest, v[o].word_term) : me.highest)
		:: else
		fi
	}
}

inline confide(o) {
	me.disk.confidants = me.disk.confidants | only(o);
	v[o].holds = true; v[o].giver = _pid; v[o].word_term = me.disk.term; v[o].word_log = me.disk.log; v[o].boots_met = 0
}

inline part(k) {
	d_step {
		_pid < RESTARTING && boots < BOOTS && v[other(k)].stage != STOPPED && (me.disk.log & grown) == 0 &&
		(k == 1 || boots > 0 || RESTARTING > 1) && /* the other two are alike at first */
		(me.stage == TRUSTED || me.stage != STOPPED && !keeps(word_when_trusted));
		printf("%d leaves its last word with %d\n", _pid, other(k));
		confide(other(k));
		if
		:: !keeps(one_confidant) -> confide(other(3 - k))
		:: else
		fi;
		if
		:: keeps(silent_after_word) -> me.stage = STOPPED; me.leads = false; me.backers = 0; me.voted_up_to = 0; forget(me)
		:: else
		fi
	}
}

inline boot() {
	boots++;
	me.leads = false; me.backers = 0; me.floor = 0; me.voted_up_to = 0; me.stage = ASKING;
	stop_asking();
	forget(me);
	if
	:: boots == BOOTS -> imaged = 0; image.term = 0; image.voted = false; image.log = 0; image.confidants = 0
	:: else
	fi
}

inline rejoin() {
	enter(me, me.highest);
	me.stage = CATCHING_UP; me.voted_up_to = me.highest; me.disk.confidants = 0;
	stop_asking();
	catch_up()
}

#define may_rejoin (me.stage == ASKING && implies(keeps(disk_names_confidant), (me.disk.confidants & ~me.met) == 0))

active [NODES] proctype Node() {
	byte i;
	do
	:: d_step {
		me.stage == TRUSTED && me.disk.term < TERMS;
		enter(me, me.disk.term + 1);
		me.disk.voted = true;
		me.backers = only(_pid)
	}
	:: d_step {
		!me.leads && majority(me.backers, ALL);
		printf("%d leads term %d\n", _pid, me.disk.term);
		assert(first_log[me.disk.term] == 0);
		me.disk.log = me.disk.log | only(me.disk.term);
		first_log[me.disk.term] = me.disk.log;
		me.leads = true;
		me.backers = only(_pid);
		assert((committed & (only(me.disk.term) - 1) & ~me.disk.log) == 0)
	}
	:: d_step {
		GROWS && me.leads && me.backers == only(_pid) && grown == 0;
		printf("%d logs more voters\n", _pid);
		grown = only(me.disk.term)
	}
	:: d_step {
		me.leads && majority(me.backers, ALL);
		printf("%d commits in term %d\n", _pid, me.disk.term);
		committed = committed | only(me.disk.term);
		for (i : 1 .. TERMS) {
			assert(i <= me.disk.term || first_log[i] == 0 || (me.disk.log & ~first_log[i]) == 0)
		}
		i = 0
	}
	:: vote(other(1))   :: vote(other(2))
	:: follow(other(1)) :: follow(other(2))
	:: meet(other(1))   :: meet(other(2))
	:: ask(other(1))    :: ask(other(2))
	:: part(1)          :: part(2)
	:: d_step { may_rejoin && (count(me.reported) == 2 || me.heard_word); printf("%d has heard enough\n", _pid); rejoin() }
	:: d_step {
		LOST && may_rejoin && !has(put_back, _pid) && me.reported != 0;
		printf("%d does without a voter that a recovery has given up\n", _pid);
		rejoin()
	}
	:: d_step {
		may_rejoin && (grown & committed) != 0;
		printf("%d hears enough from the new voters\n", _pid);
		for (i : 0 .. NODES - 1) {
			me.floor = max(me.floor, v[i].disk.log); me.highest = max(me.highest, v[i].disk.term)
		}
		i = 0;
		rejoin()
	}
	:: d_step {
		me.stage == ASKING && me.disk.confidants != 0;
		printf("%d has waited for longer than a word is kept\n", _pid);
		me.disk.confidants = 0;
		for (i : 0 .. NODES - 1) {
			if
			:: v[i].holds && v[i].giver == _pid && keeps(word_expires) -> forget(v[i])
			:: else
			fi
		}
		i = 0
	}
	:: d_step {
		_pid < RESTARTING && boots < BOOTS && !me.old;
		imaged = _pid;
		image.term = me.disk.term; image.voted = me.disk.voted; image.log = me.disk.log; image.confidants = me.disk.confidants
	}
	:: d_step { _pid < RESTARTING && boots < BOOTS; printf("%d boots\n", _pid); boot() }
	:: d_step {
		_pid == imaged && boots < BOOTS && !v[other(1)].old && !v[other(2)].old;
		printf("%d boots from a copy\n", _pid);
		me.disk.term = image.term; me.disk.voted = image.voted; me.disk.log = image.log; me.disk.confidants = image.confidants;
		me.old = RESTARTING > 1; put_back = put_back | LOST << _pid;
		boot()
	}
	od
}
