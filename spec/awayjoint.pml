/*
 * Away notes (see away.pml), while the voters change through joint plans.
 *
 * There are four nodes, and any three may be the voters. The log is one sequence, with one entry in flight, since away.pml
 * has the terms and the dead branches. Any voter that has the committed entries may append the next, and the other nodes
 * need not have heard that it leads. An entry is committed under the plan before it. So a node that holds an entry knows
 * that the one before is committed, and perhaps no more.
 *
 * Node OLD restarts once, with any earlier log, and a leader may go on counting what it acknowledged before. A plan may
 * note that node AWAY is away, wrongly: that node runs on.
 *
 * Once node OLD has heard enough, it must know of each entry that is ever committed on the strength of its earlier boot.
 */

#include "rules.pml"

mtype = {
	hear_voters,           /* A check hears the voters of the latest plan that is known to be committed, */
	hear_outgoing,         /* its outgoing voters, */
	hear_uncommitted,      /* and the voters of any later plan in a reporter's log. */
	excuse_by_latest_plan, /* It does without a voter only if that latest committed plan has the note. */
	note_outlasts_joint,   /* A note stays for as long as its node is among the voters or the outgoing voters, */
	stay_read_after_boot,  /* or until its stay has risen, which the check finds out by a read after its boot. */

	never_excuses_outgoing /* This is no rule. Without it, a run must be found in which a check does without an outgoing voter. */
}

/* Bounds: ENTRIES, and NOTES: 0 for a group that never has one, and 2 if node AWAY takes entries while it is noted, and its stay may rise. */

#define OLD      0
#define AWAY     3
#define EVERYONE 15

typedef Plan { byte voters, outgoing; bool noted }

Plan plan[ENTRIES + 1]; /* after each entry */
byte last, committed;
byte leader;  /* that appended the entry in flight */
byte backers; /* those whose acknowledgements of it that leader has */
byte held[4];
byte relied;  /* the last entry that would not have been committed without node OLD */

/* Of node OLD's check. */
bool restarted, passed;
byte reported;
byte floor, latest; /* the longest log shown, and the last entry shown to be committed */
bool ever_noted;
bool read_risen;

bool risen; /* the stay of node AWAY */

#define members(e)       (plan[e].voters | plan[e].outgoing)
#define quorum(some, e)  (majority(some, plan[e].voters) && (plan[e].outgoing == 0 || majority(some, plan[e].outgoing)))
#define ignored(n)       (n == AWAY && plan[last].noted && !risen)
#define runs(n)          (!(n == OLD && restarted))
#define takes_part(n)    (!ignored(n) && runs(n))
#define counted          (ignored(AWAY) -> backers & ~only(AWAY) : backers)
#define next             plan[last + 1]

inline choose_voters(three) {
	if
	:: three = EVERYONE - only(0) :: three = EVERYONE - only(1) :: three = EVERYONE - only(2) :: three = EVERYONE - only(3)
	fi
}

#define may_drop_note (keeps(note_outlasts_joint) -> !has(members(last) | members(last + 1), AWAY) : !has(next.voters, AWAY))

inline append(n) {
	atomic {
		last == committed && last < ENTRIES && has(members(last), n) && held[n] == last && takes_part(n);
		next.voters = plan[last].voters; next.noted = plan[last].noted;
		if
		:: plan[last].outgoing == 0 -> choose_voters(next.voters); next.outgoing = (next.voters == plan[last].voters -> 0 : plan[last].voters)
		:: plan[last].outgoing != 0 -> next.outgoing = plan[last].outgoing
		:: plan[last].outgoing != 0 /* it leaves the joint plan */
		fi;
		if
		:: NOTES && n != AWAY && has(members(last), AWAY) -> next.noted = true
		:: may_drop_note || risen -> next.noted = false
		:: true
		fi;
		last++; leader = n; backers = only(n); held[n] = last;
		printf("%d appends %d: voters 0x%x, outgoing 0x%x, noted: %d\n", n, last, plan[last].voters, plan[last].outgoing, plan[last].noted)
	}
}

inline follow(n) {
	d_step {
		held[n] < last && runs(n) && (NOTES == 2 || !ignored(n));
		printf("%d takes the entries up to %d\n", n, last);
		held[n] = last;
		backers = (committed < last -> backers | only(n) : 0)
	}
}

#define wanted \
	((keeps(hear_voters) -> plan[latest].voters : 0) | (keeps(hear_outgoing) -> plan[latest].outgoing : 0) | \
	 (keeps(hear_uncommitted) && floor > latest -> plan[floor].voters : 0))
#define excused ((!read_risen && (keeps(excuse_by_latest_plan) -> plan[latest].noted : ever_noted)) << AWAY)

inline take_in(log, known) {
	floor = max(floor, log);
	latest = max(latest, known);
	ever_noted = ever_noted || !keeps(excuse_by_latest_plan) && plan[known].noted
}

/* A reporter that lags by one does not know that its last entry is committed. */
inline ask(n, lag) {
	d_step {
		restarted && !passed && has(wanted & ~reported, n) && held[n] >= lag && held[n] - lag <= committed;
		printf("%d reports a log of %d, with %d committed\n", n, held[n], held[n] - lag);
		reported = reported | only(n);
		take_in(held[n], held[n] - lag)
	}
}

inline restart(lag) {
	d_step {
		held[OLD] >= lag && held[OLD] - lag <= committed;
		printf("%d restarts with a log of %d, with %d committed\n", OLD, held[OLD], held[OLD] - lag);
		restarted = true; reported = only(OLD); read_risen = risen && keeps(stay_read_after_boot);
		take_in(held[OLD], held[OLD] - lag);
		held[OLD] = 0
	}
}

init {
	atomic {
		choose_voters(plan[0].voters);
		if
		:: plan[0].noted = NOTES > 0
		:: true
		fi;
		printf("the first voters are 0x%x, noted: %d\n", plan[0].voters, plan[0].noted)
	}
	do
	:: d_step { NOTES == 2 && plan[last].noted && !risen; risen = true; printf("the stay of %d rises\n", AWAY) }
	:: append(0) :: append(1) :: append(2) :: append(3)
	:: follow(0) :: follow(1) :: follow(2) :: follow(3)
	:: d_step {
		committed < last && quorum(counted, committed) && takes_part(leader);
		printf("%d commits %d, with 0x%x\n", leader, last, backers);
		relied = (quorum(counted & ~only(OLD), committed) -> relied : last);
		committed = last; backers = 0; leader = 0;
		assert(!passed || floor >= relied)
	}
	:: atomic {
		!restarted;
		do
		:: held[OLD] > 0 -> held[OLD]--
		:: true -> break
		od;
		if
		:: restart(0) :: restart(1)
		fi
	}
	:: ask(1, 0) :: ask(2, 0) :: ask(3, 0) :: ask(1, 1) :: ask(2, 1) :: ask(3, 1)
	:: d_step {
		restarted && !passed && (wanted & ~reported & ~excused) == 0;
		printf("%d has heard enough, and will catch up to %d\n", OLD, floor);
		assert(floor >= relied);
		assert(keeps(never_excuses_outgoing) || !has(plan[latest].outgoing & ~plan[latest].voters & ~reported, AWAY));
		passed = true; reported = 0; latest = 0; ever_noted = false
	}
	od
}
