/*
 * Away notes (see away.pml), while groups split and merge.
 *
 * A left and a right group have the same three voters. The left one may merge the right, and may split off an heir, in
 * either order. Each log is one sequence, since away.pml has the terms, the stays and the late acknowledgements. Node OLD
 * leads every group, so each entry is committed on its word and one other's. Several may be in flight. Any group may note
 * that node AWAY is away, wrongly: that node runs on. A merge does not wait for it, which allows more than the store does.
 *
 * Node OLD then restarts with the disk that it began with. Whenever it counts in a group, it must know of all that the
 * group has committed.
 */

#include "rules.pml"

mtype = {
	split_keeps_notes,    /* A group's own notes outlast its split, */
	merge_keeps_notes,    /* and its merge. */
	merge_takes_no_notes, /* It takes none from the group that it merges. */
	note_of_that_group,   /* A check does without a voter only by a note in that same group's plan. */
	heir_is_checked,      /* An heir has a check of its own, though its parent has passed. */
	trust_after_all,      /* The node counts unchecked in a group that it lacks only once all that it has have passed. */

	never_inherits        /* This is no rule. Without it, a run must be found in which an heir passes by a note that it was born with. */
}

/* Bounds: ENTRIES, in the left log. The right log has one fewer, and the heir's two fewer. */

#define LEFT  0
#define RIGHT 1
#define HEIR  2

#define OLD   0
#define OTHER 1
#define AWAY  2

typedef Group {
	bool born;
	byte last, committed;
	byte noted;   /* the entries after which the applied plan has the note; 0 is the group's birth */
	bool ignores; /* its leader has the note in the newest plan of its log */
	byte held[3];

	/* Of node OLD's check. */
	byte reported, floor;
	bool shown_note, passed
}

Group group[3];
byte  split_at, merge_at; /* in the left group's log */
bool  frozen;             /* the right group's last entry is a freeze */
bool  restarted;

#define it    group[g]
#define left  group[LEFT]
#define right group[RIGHT]
#define heir  group[HEIR]

#define may_append  (!restarted && it.born && it.last < ENTRIES - g && !(g == RIGHT && frozen))
#define reached(index, at) (at != 0 && index >= at)

inline append(has_note) {
	it.noted = it.noted | (has_note) << (it.last + 1);
	it.last++
}

#define still_noted has(it.noted, it.last)

inline follow(n) {
	d_step {
		!restarted && it.held[n] < it.last && !(n == AWAY && it.ignores);
		it.held[n]++;
		printf("group %d: node %d takes entry %d\n", g, n, it.held[n])
	}
}

/* Node OLD has the heir again once it has applied the split, which it does before the left group's check ends. */
#define has_heir (heir.born && left.passed && reached(left.floor, split_at))
#define on_disk  (g != HEIR || has_heir)
#define excused  (it.shown_note || !keeps(note_of_that_group) && (left.shown_note || right.shown_note))
#define trusted  (keeps(trust_after_all) -> left.passed && right.passed && !has_heir : right.passed)
#define counts   (it.passed || g == HEIR && (has_heir -> !keeps(heir_is_checked) : trusted))

/* A reporter may know any of its committed entries to be so. */
inline ask(n, known) {
	d_step {
		restarted && on_disk && !it.passed && !has(it.reported, n) && known <= it.held[n] && known <= it.committed;
		printf("group %d: node %d reports a log of %d, with %d committed\n", g, n, it.held[n], known);
		it.reported = it.reported | only(n);
		it.floor = max(it.floor, it.held[n]);
		it.shown_note = it.shown_note || has(it.noted, known)
	}
}

active [3] proctype Log() {
	byte g = _pid;
	d_step { left.born = true; right.born = true }
	do
	:: d_step { may_append; append(still_noted); printf("group %d: entry %d is a write\n", g, it.last) }
	:: d_step { may_append && !it.ignores; append(true); it.ignores = true; printf("group %d: entry %d is a note\n", g, it.last) }
	:: d_step { may_append && g == RIGHT; append(still_noted); frozen = true; printf("group %d: entry %d is a freeze\n", g, it.last) }
	:: d_step {
		may_append && g == LEFT && split_at == 0;
		append(still_noted && keeps(split_keeps_notes));
		it.ignores = it.ignores && keeps(split_keeps_notes);
		split_at = it.last;
		printf("group %d: entry %d is a split\n", g, it.last)
	}
	:: d_step { /* the right group's state is taken when the entry is applied, so no leader has its notes before that */
		may_append && g == LEFT && merge_at == 0 && frozen && right.committed == right.last;
		append(still_noted && keeps(merge_keeps_notes) || has(right.noted, right.last) && !keeps(merge_takes_no_notes));
		it.ignores = it.ignores && keeps(merge_keeps_notes);
		merge_at = it.last;
		printf("group %d: entry %d is a merge\n", g, it.last)
	}
	:: follow(OTHER) :: follow(AWAY)
	:: d_step {
		!restarted && (it.held[OTHER] > it.committed || it.held[AWAY] > it.committed && !it.ignores);
		it.committed++;
		printf("group %d: entry %d is committed\n", g, it.committed);
		it.ignores = it.ignores || g == LEFT && it.committed == merge_at && still_noted && it.last == merge_at;
		if
		:: g == LEFT && it.committed == split_at -> heir.born = true; heir.noted = has(it.noted, split_at); heir.ignores = heir.noted
		:: else
		fi
	}

	:: d_step { g == LEFT && !restarted; restarted = true; printf("node %d restarts\n", OLD) }
	:: ask(OTHER, 0) :: ask(OTHER, 1) :: ask(OTHER, 2) :: ask(OTHER, 3) :: ask(AWAY, 0)
	:: d_step {
		!it.passed && has(it.reported, OTHER) && (has(it.reported, AWAY) || excused);
		printf("group %d: node %d has heard enough, and catches up to %d\n", g, OLD, it.floor);
		assert(keeps(never_inherits) || !(g == HEIR && has(it.noted, 0) && !has(it.reported, AWAY)));
		it.passed = true; it.reported = 0;
		it.shown_note = it.shown_note && !keeps(note_of_that_group)
	}
	:: assert(!counts || it.floor >= it.committed)
	od
}
