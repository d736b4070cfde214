/*
 * A successor never takes a low bound for a session that closes a high revision, though a minority of the voters have
 * come back with old disks, and so have forgotten their grants. ceiling.pml has the rest of the rules for one voter.
 *
 * A ceiling is one bit. Voter 0 is the holder, and the session is of its first boot. Its request can be granted at any
 * later time. A refusal is never forgotten: peers give those back. No clock appears.
 *
 * AWAY=1 adds away notes (see away.pml). The holder logs a plan that notes the last voter as away, and then one that has it
 * back. That voter runs on, and its grants keep arriving. The successor has either or neither entry. With AWAY=2 the
 * note is about the holder itself, as when that has returned and been elected. Each set of voters of a joint plan is judged alone.
 */

#include "rules.pml"

mtype = {
	doubt_after_boot,    /* What a voter says after a restart does not count towards the half, */
	holder_tells,        /* until the holder has told it what it has asked for, */
	sure_of_that_boot,   /* in the boot that has the session; */
	hear_every_peer,     /* or until every peer has told it the most that it has granted, */
	hear_them_twice,     /* after every peer has answered once, */
	peers_are_voters,    /* and the successor finds all the voters among those peers. An old disk may name none. */
	doubtful_need_all,   /* Otherwise it takes the word of every voter, */
	silent_within_slack, /* but for some that are no majority with the old disks. They may be running, and one may be the holder. */

	note_in_last_plan,   /* It also does without a voter that the last plan in its log notes as away. No other note will do. */
	note_above_closed,   /* That entry is stamped above all that the holder has closed. */
	stop_at_the_note,    /* The holder counts none of that voter's grants from when it appends the entry, */
	resume_at_commit,    /* until a plan that has the voter back is committed. */

	never_does_without   /* This is no rule. Without it, a run must be found in which a note is what gives the successor a bound. */
}

/* Bounds: NODES, OLD (how many of them may have old disks), and RESTARTS (in all). */

#ifndef AWAY
#define AWAY 0
#endif

#define ALL      ((1 << NODES) - 1)
#define size(s)  (count(s) + has(s, 4))
#define FIRST    (!has(restarted, 0)) /* the holder is in its first boot */

bit  asked, closed;
byte restarts, restarted, old;
byte high;      /* the voters that know of a high ceiling; a sound disk keeps that */
byte grants;    /* those whose high grant has been sent, or who count their own */
byte refused, doubtful, met;
byte once[NODES], twice[NODES]; /* who has answered each voter's boot */
byte said_low, sure_low;

/* The holder's plans are numbered: 0 counts every voter, NOTE leaves one out, and RETURN counts it again. */
#define NOTE   1
#define RETURN 2
#define ABSENT (AWAY == 2 -> only(0) : only(NODES - 1))

byte appended, decided; /* the last plan that the holder has appended, and that is committed */
bit  stamped_high;      /* the note */
bool elected;
byte inherited;         /* the last plan in the successor's log */

#define left_out (appended == NOTE && (keeps(stop_at_the_note) || decided == NOTE) || \
	appended == RETURN && decided < RETURN && keeps(resume_at_commit))
#define counted  (left_out -> grants & ~ABSENT : grants)
/* A successor that has a note with a high stamp takes no low bound, whoever reports. */
#define excused  (elected && (inherited == NOTE || !keeps(note_in_last_plan)) && !(inherited >= NOTE && stamped_high))
#define spoken   (excused -> said_low | ABSENT : said_low)

/* Any voter that has not spoken may have been found with an empty disk, which may be sound and only unmounted, or be silent. */
#define spared       (2 * (NODES - size(spoken) + OLD - !keeps(silent_within_slack)) <= NODES)
#define bound_is_low (2 * size(sure_low) >= NODES || (keeps(doubtful_need_all) -> spared : 2 * size(said_low) >= NODES))

inline hear(p) {
	d_step {
		has(doubtful, v) && p != v && p < NODES;
		if
		:: has(high, p) || p == 0 && FIRST && asked && keeps(holder_tells) -> high = high | only(v)
		:: else
		fi;
		if
		:: p == 0 && (FIRST || !keeps(sure_of_that_boot)) -> met = met | only(v)
		:: else
		fi;
		if
		:: once[v] == ALL || !keeps(hear_them_twice) -> twice[v] = twice[v] | only(p)
		:: else
		fi;
		once[v] = once[v] | only(p);
		printf("voter %d hears from %d\n", v, p)
	}
}

inline restart() {
	restarts++; restarted = restarted | only(v); met = met & ~only(v);
	doubtful = (keeps(doubt_after_boot) -> doubtful | only(v) : doubtful);
	once[v] = only(v); twice[v] = only(v)
}

active [NODES] proctype Voter() {
	byte v = _pid;
	do
	:: d_step {
		asked && !has(refused, v) && !has(grants, v) && (v != 0 || FIRST);
		grants = grants | only(v); high = high | only(v);
		printf("voter %d grants a high ceiling\n", v)
	}
	:: d_step { restarts < RESTARTS; restart(); printf("voter %d restarts\n", v) }
	:: d_step {
		restarts < RESTARTS && size(old | only(v)) <= OLD;
		restart(); old = old | only(v); high = high & ~only(v);
		printf("voter %d restarts on an old disk\n", v)
	}
	:: hear(0)
	:: hear(1)
	:: hear(2)
	:: hear(3)
	:: hear(4)
	:: d_step {
		has(doubtful, v) && (twice[v] == ALL || !keeps(hear_every_peer) || has(old, v) && !keeps(peers_are_voters));
		doubtful = doubtful & ~only(v); once[v] = 0; twice[v] = 0;
		printf("voter %d is sure\n", v)
	}
	:: d_step {
		refused = refused | only(v);
		if
		:: has(high, v)
		:: else ->
			said_low = said_low | only(v);
			sure_low = (has(doubtful & ~met, v) -> sure_low : sure_low | only(v))
		fi;
		printf("voter %d reports; high: %d\n", v, has(high, v));
		assert(!(closed && bound_is_low))
	}
	od
}

active proctype Holder() {
	d_step { FIRST; asked = 1; printf("the holder asks for a high ceiling\n") }
	d_step {
		FIRST && 2 * size(counted) > NODES;
		closed = 1;
		printf("the holder closes a high revision\n");
		assert(!bound_is_low)
	}
}

#if AWAY
inline elect(last) {
	d_step {
		!elected && decided <= last && last <= appended;
		elected = true; inherited = last;
		printf("a successor is elected, with plan %d\n", last);
		assert(!(closed && bound_is_low));
		assert(keeps(never_does_without) || !(bound_is_low && sure_low == 0 && (said_low & ABSENT) == 0))
	}
}

active proctype Log() {
	do
	:: d_step {
		FIRST && appended == decided && appended < RETURN;
		appended++;
		stamped_high = (appended == NOTE -> closed && keeps(note_above_closed) : stamped_high);
		printf("the holder appends plan %d\n", appended)
	}
	:: d_step { FIRST && !elected && decided < appended; decided++; printf("plan %d is committed\n", decided) }
	:: elect(0)
	:: elect(NOTE)
	:: elect(RETURN)
	od
}
#endif
