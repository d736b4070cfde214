/*
 * The rollback check does without a voter that is away. This extends restart.pml, for
 * three voters. forgotten.pml has the rules for ceilings.
 *
 * The voters run Raft. Each leader appends one entry, so a log is the set of its entries' terms, and the greater of two
 * such sets, as numbers, is the better log. Candidates keep the votes, and leaders the acknowledgements, that they were
 * given before the giver forgot them. Node OLD restarts once, from any earlier copy of its disk, and no peer notices.
 *
 * A leader's entry may note that node AWAY is away, at any time and wrongly: that node runs on, and takes entries.
 * Quorums keep their size.
 * In a data group the note names the node's stay, a number that the system group raises when the node returns.
 * In the system group (SYSTEM=1) a later entry says that it is back.
 *
 * No term may have two leaders, and every later leader must hold each committed entry.
 */

#include "rules.pml"

mtype = {
	note_is_committed, /* A check does without a voter only if a committed entry notes it away, */
	same_stay,         /* for the very stay that the system group now has, */
	read_after_boot,   /* by a quorum read that began after this boot. */
	hear_the_rest,     /* Every voter that is not away must still report. */
	away_is_ignored,   /* A node whose log has a note counts neither the votes nor the acknowledgements of that voter, */
	until_next_stay,   /* until it learns of a later stay. Hearing from the voter is not enough. */
	away_does_not_stand, /* Nor does that voter stand for election, if its own log has the note. */
	back_is_committed, /* In the system group, the voter is ignored until its return has been committed without it, */
	reports_show_back, /* and a return in any reporter's log ends the excuse, even if not known to be committed. */

	/* These two are no rules. Without either, a run must be found in which the design does its work: */
	never_serves_beside_the_away, /* the restarted voter commits, and the one that is away has never reported; */
	never_returns_without_old     /* the one that was away commits again, with no help from node OLD. */
}

/* Bounds: TERMS, SYSTEM (1 for the system group), and two stays. */

#define quorum(some) majority(some, 7)

#define OLD  0
#define AWAY 2

#define TRUSTED     0
#define CATCHING_UP 1
#define ASKING      2

typedef Disk { byte term; bool voted; byte log; bit stay /* of node AWAY, as last read */ }

typedef Voter {
	Disk disk;
	bool leads;
	byte backers; /* those whose votes it has as a candidate, or whose acknowledgements as a leader */
	bool predates; /* node OLD has restarted during its candidacy */
	bool told      /* it has reported to node OLD, or is that and has restarted */
}

Voter v[3];
byte  first_log[TERMS + 1]; /* of each term's leader */
byte  decided;              /* the terms whose leaders have committed their own entries */
byte  committed;            /* those, and the entries before them */

bit  stay;     /* of node AWAY, in the system group */
byte notes[2]; /* for each stay, the terms whose entries note it away */
byte backs;    /* if SYSTEM, those whose entries say that it is back */
bool heard;    /* it has been heard from again */

/* Of node OLD. */
Disk image;
bool restarted, has_read;
byte stage, floor, voted_up_to;
byte reported, highest;
byte shown, sure; /* the notes and returns that reports have shown, and have shown to be committed */

#define me         v[_pid]
#define asking     (_pid == OLD && stage == ASKING)
#define any_note   (notes[0] | notes[1])
#define remarkable (any_note | backs)
#define unsent     (me.leads && me.backers == only(_pid) && _pid != AWAY && !has(remarkable, me.disk.term))

/* Terms are bits, so the greater of two disjoint sets has the later entry. */
#define ignores(x) (keeps(away_is_ignored) && (SYSTEM -> \
	(x.disk.log & any_note) > (x.disk.log & backs & (keeps(back_is_committed) -> committed : 255)) : \
	(x.disk.log & (x.disk.stay -> notes[1] : any_note)) != 0 && !heard))
#define counted (_pid != AWAY && ignores(me) -> me.backers & ~only(AWAY) : me.backers)

#define relied (keeps(note_is_committed) -> sure : shown)
#define excused (SYSTEM -> \
	(relied & any_note) > ((keeps(reports_show_back) -> shown : sure) & backs) : \
	implies(keeps(read_after_boot), has_read) && (relied & (keeps(same_stay) -> notes[me.disk.stay] : any_note)) != 0)
#define heard_enough (implies(keeps(hear_the_rest), has(reported, 1)) && excused || reported == only(1) + only(2))

inline enter(x, later) {
	if
	:: later > x.disk.term -> x.disk.term = later; x.disk.voted = false; x.leads = false; x.backers = 0; x.predates = false
	:: else
	fi
}

inline catch_up() {
	if
	:: _pid == OLD && stage == CATCHING_UP && me.disk.log >= floor -> stage = TRUSTED; floor = 0
	:: else
	fi
}

inline vote(c) {
	d_step {
		c != _pid && v[c].backers != 0 && !v[c].leads && !asking &&
		(v[c].disk.term > me.disk.term || v[c].disk.term == me.disk.term && !me.disk.voted) &&
		v[c].disk.log >= me.disk.log && !(v[c].predates && me.told) &&
		implies(_pid == OLD, v[c].disk.term > voted_up_to && v[c].disk.log >= floor);
		printf("%d votes for %d in term %d\n", _pid, c, v[c].disk.term);
		enter(me, v[c].disk.term);
		me.disk.voted = true;
		v[c].backers = v[c].backers | only(_pid)
	}
}

inline follow(l) {
	d_step {
		l != _pid && v[l].leads && v[l].disk.term >= me.disk.term && !asking;
		printf("%d acknowledges %d in term %d\n", _pid, l, v[l].disk.term);
		enter(me, v[l].disk.term);
		me.disk.log = v[l].disk.log;
		me.backers = 0; me.predates = false;
		v[l].backers = v[l].backers | only(_pid);
		catch_up()
	}
}

/* The reporter does not know that the entries in `unsure` are committed. */
inline ask(o, unsure) {
	d_step {
		asking && !has(reported, o);
		printf("%d reports\n", o);
		reported = reported | only(o);
		v[o].told = true;
		shown = shown | v[o].disk.log & remarkable;
		sure = sure | v[o].disk.log & remarkable & committed & ~unsure;
		floor = max(floor, v[o].disk.log);
		highest = max(highest, v[o].disk.term)
	}
}

active [3] proctype Node() {
	byte i;
	do
	:: d_step {
		implies(_pid == OLD, stage == TRUSTED) && me.disk.term < TERMS &&
		implies(_pid == AWAY && keeps(away_does_not_stand), !ignores(me));
		enter(me, me.disk.term + 1);
		me.disk.voted = true;
		me.backers = only(_pid)
	}
	:: d_step {
		!me.leads && quorum(counted);
		printf("%d leads term %d\n", _pid, me.disk.term);
		assert(first_log[me.disk.term] == 0);
		me.disk.log = me.disk.log | only(me.disk.term);
		first_log[me.disk.term] = me.disk.log;
		me.leads = true; me.predates = false;
		me.backers = only(_pid);
		assert((decided & (only(me.disk.term) - 1) & ~me.disk.log) == 0)
	}
	:: d_step {
		me.leads && quorum(counted);
		printf("%d commits in term %d\n", _pid, me.disk.term);
		assert(keeps(never_serves_beside_the_away) || !(restarted && _pid == OLD && !v[AWAY].told));
		assert(keeps(never_returns_without_old) || !((committed & any_note) != 0 && has(counted, AWAY) && v[OLD].disk.term < me.disk.term));
		decided = decided | only(me.disk.term);
		committed = committed | me.disk.log;
		for (i : 1 .. TERMS) {
			assert(i <= me.disk.term || first_log[i] == 0 || (me.disk.log & ~first_log[i]) == 0)
		}
		i = 0
	}
	:: vote(0) :: vote(1) :: vote(2)
	:: follow(0) :: follow(1) :: follow(2)
	:: ask(1, 0) :: ask(2, 0) :: ask(1, backs) :: ask(2, backs)
	:: d_step {
		unsent;
		printf("%d notes that %d is away, in stay %d\n", _pid, AWAY, me.disk.stay);
		notes[me.disk.stay] = notes[me.disk.stay] | only(me.disk.term)
	}
	:: d_step {
		SYSTEM && unsent && (me.disk.log & any_note) != 0;
		printf("%d notes that %d is back\n", _pid, AWAY);
		backs = backs | only(me.disk.term)
	}
	:: d_step {
		!SYSTEM && _pid == AWAY && stay == 0;
		printf("the system group commits a new stay\n");
		stay = 1
	}
	:: d_step {
		!keeps(until_next_stay) && _pid == AWAY && !heard;
		printf("%d is heard from again\n", AWAY);
		heard = true
	}
	:: d_step {
		!SYSTEM && (me.disk.stay != stay || asking && !has_read);
		printf("%d reads stay %d\n", _pid, stay);
		me.disk.stay = stay;
		has_read = has_read || asking
	}
	:: d_step {
		asking && heard_enough;
		printf("%d has heard enough\n", _pid);
		enter(me, highest);
		stage = CATCHING_UP;
		voted_up_to = highest;
		reported = 0; highest = 0; shown = 0; sure = 0; has_read = false;
		catch_up()
	}
	:: d_step {
		_pid == OLD && !restarted;
		printf("the disk of %d is copied\n", OLD);
		image.term = me.disk.term; image.voted = me.disk.voted; image.log = me.disk.log; image.stay = me.disk.stay
	}
	:: d_step {
		_pid == OLD && !restarted;
		printf("%d restarts from that copy\n", OLD);
		restarted = true;
		v[1].predates = v[1].backers != 0 && !v[1].leads;
		v[2].predates = v[2].backers != 0 && !v[2].leads;
		me.disk.term = image.term; me.disk.voted = image.voted; me.disk.log = image.log; me.disk.stay = image.stay;
		image.term = 0; image.voted = false; image.log = 0; image.stay = 0;
		me.leads = false; me.backers = 0; me.predates = false; me.told = true; stage = ASKING;
		shown = me.disk.log & remarkable; sure = shown & committed
	}
	od
}
