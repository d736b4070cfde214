/*
 * A warm restart (see warm.pml) beside voters that are away (see away.pml).
 *
 * Node 0 stops, and a copy of its disk boots on another machine. The voters that report to the copy forget node 0's lineage,
 * but its check does without those that are away, and they still know it. Node 0 then restarts on its first machine.
 *
 * The log is one sequence, with one entry in flight, since away.pml has the terms. Any entry may note any of the other
 * voters as away, or drop the note of one whose stay has risen. Each has two stays.
 *
 * Node 0 must never resume once the copy has counted.
 */

#include "rules.pml"

mtype = {
	noted_is_no_witness, /* A warm restart does not count the word of a voter that its own log notes as away, */
	known_at_boot,       /* Unless the reporters meet every majority, a check uses only the notes that were committed on its disk. */

	never_resumes_beside_the_away /* This is no rule. Without it, a run must be found in which node 0 resumes despite a note. */
}

/* Bounds: NODES (at most 5), and ENTRIES. */

#define ALL         ((1 << NODES) - 1)
#define size(nodes) (count(nodes) + has(nodes, 4))
#define most(nodes) (2 * size(nodes) > NODES)

#define FIRST    0 /* node 0 runs on its first machine */
#define CHECKING 1 /* the copy has booted */
#define COUNTING 2

byte noted[ENTRIES + 1]; /* after each entry */
byte last, committed, backers;
byte risen;              /* the voters whose stays have ended */

byte stage;
byte held;               /* by the disk on the first machine */
byte knowing = ALL;      /* the voters that know its lineage */
byte read;               /* the stays that the copy has read */
byte recalled;           /* the notes of the last committed plan on its disk */

#define ignored(e) (noted[e] & ~risen)
#define counted    (backers & ~ignored(last))
#define barred     (noted[max(held, 1) - 1] | noted[held])
#define away       (noted[committed] & ~read)
#define excused    (2 * size(ALL & ~only(0) & ~away) >= NODES || !keeps(known_at_boot) -> away : away & recalled)

active [NODES] proctype Voter() {
	do
	:: d_step {
		committed < last && !has(backers, _pid) && (_pid != 0 || stage != CHECKING);
		printf("%d acknowledges %d\n", _pid, last);
		backers = backers | only(_pid);
		held = (_pid == 0 && stage == FIRST -> last : held)
	}
	:: d_step {
		_pid != 0 && last == committed && last < ENTRIES && !has(noted[last] | risen, _pid);
		last++; noted[last] = noted[last - 1] | only(_pid);
		printf("entry %d notes %d\n", last, _pid)
	}
	:: d_step {
		last == committed && last < ENTRIES && has(noted[last] & risen, _pid);
		last++; noted[last] = noted[last - 1] & ~only(_pid);
		printf("entry %d drops the note about %d\n", last, _pid)
	}
	:: d_step { has(noted[last] & ~risen, _pid); risen = risen | only(_pid); printf("the stay of %d rises\n", _pid) }
	:: d_step {
		_pid != 0 && stage == CHECKING && has(knowing, _pid);
		knowing = knowing & ~only(_pid);
		printf("%d reports to the copy\n", _pid)
	}
	od
}

active proctype Moves() {
	do
	:: d_step { committed < last && most(counted); committed = last; backers = 0; printf("entry %d is committed\n", last) }
	:: d_step { stage == FIRST; recalled = noted[(held < committed -> held : committed)]; printf("the disk is copied\n") }
	:: d_step { stage == FIRST; stage = CHECKING; read = risen; printf("the copy boots\n") }
	:: d_step { stage == CHECKING && read != risen; read = risen }
	:: d_step {
		stage == CHECKING && (knowing & ~only(0) & ~excused) == 0;
		stage = COUNTING;
		printf("the copy passes its check\n")
	}
	:: d_step {
		most(knowing & ~(keeps(noted_is_no_witness) -> barred : 0));
		assert(stage != COUNTING);
		assert(keeps(never_resumes_beside_the_away) || noted[held] == 0)
	}
	od
}
