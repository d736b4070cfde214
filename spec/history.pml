/*
 * Every voter has all retained history, as one node lives through changes of its vote, a merge and snapshots.
 *
 * A lean snapshot leaves out retained history, so its receiver has a gap. The leader here is as careless as stale
 * acknowledgements could make it: it promotes the node, demotes it, merges, and has any snapshot sent, at any time. A
 * snapshot may be of any earlier entry, and may come from a replica that has a gap itself. Only the node's own checks remain.
 *
 * The node must never hold an entry under a plan in which it votes while it lacks history of that entry's keys. An entry
 * is committed by a majority of the voters, so the history is then on as many disks as the entry is.
 */

#include "rules.pml"

mtype = {
	gap_is_passed_on,       /* A snapshot from a replica with a gap counts as lean. */
	no_lean_for_voter,      /* A node refuses a lean snapshot whose plan gives it a vote, */
	no_lean_behind_log,     /* or that its log goes on from, */
	no_lean_when_frozen,    /* or of a group that is frozen for a merge. */
	gap_refuses_promotion,  /* A replica with a gap does not log its promotion, */
	logged_merge_is_gap,    /* nor does one that has logged a merge with a replica that has a gap. */
	voter_refuses_merge,    /* A voter does not log such a merge, */
	merge_keeps_gap         /* and a learner that applies one has a gap. */
}

/* Bounds: ENTRIES in the left group's log. The right group's has one, the freeze. Index 0 is where both start. */

byte last;               /* of the left group's log */
bool votes[ENTRIES + 1]; /* whether the node is a voter, incoming or outgoing, after each entry */
byte merge_at;

typedef Replica {
	byte held, applied; /* how far its log and its state reach */
	bool lacks;         /* its store is without some retained revision */
	bool gap            /* and its state says so */
}

Replica left, right;

#define merged(index) (merge_at != 0 && (index) >= merge_at)
#define merging(index) (merged(index) && !merged(left.applied))
#define next (left.held + 1)

#define has_gap (left.gap || keeps(logged_merge_is_gap) && merging(left.held) && right.gap)
#define refuses_next \
	(keeps(gap_refuses_promotion) && votes[next] && !votes[left.held] && has_gap || \
	 keeps(voter_refuses_merge) && next == merge_at && votes[next] && right.gap)

inline check() {
	for (i : left.applied .. left.held) {
		assert(!votes[i] || !left.lacks && !(merging(i) && right.lacks))
	}
	i = 0
}

/* A snapshot replaces the state, even of a replica whose log has its entry: one that has a gap, or has diverged. */
inline install(r) {
	r.applied = index; r.held = max(r.held, index); r.lacks = lacking; r.gap = lean;
	printf("  it is installed\n")
}

active proctype Node() {
	byte i, index;
	bool lacking, lean;
	if
	:: votes[0] = true
	:: skip
	fi;
	do
	:: d_step {
		last < ENTRIES;
		last++; votes[last] = !votes[last - 1];
		printf("entry %d: the node's vote becomes %d\n", last, votes[last])
	}
	:: d_step { /* merge.pml shows that every replica has the freeze by then */
		last < ENTRIES && merge_at == 0 && right.held == 1;
		last++; votes[last] = votes[last - 1]; merge_at = last;
		printf("entry %d: the merge\n", last)
	}
	:: d_step { right.held == 0; right.held = 1; printf("the node logs the freeze\n") }
	:: d_step { left.held < last && !refuses_next; left.held++; printf("the node logs entry %d\n", left.held); check() }
	:: d_step {
		left.applied < left.held;
		left.applied++;
		left.lacks = left.lacks || left.applied == merge_at && right.lacks;
		left.gap = left.gap || left.applied == merge_at && right.gap && keeps(merge_keeps_gap);
		printf("the node applies entry %d\n", left.applied);
		check()
	}
	:: atomic {
		if
		:: lacking = false; lean = false
		:: lacking = true; lean = true
		:: lacking = true; lean = keeps(gap_is_passed_on)
		fi;
		if
		:: select(index : left.applied .. last);
			printf("a snapshot of the left group at entry %d, lacking history: %d\n", index, lacking);
			if
			:: lean && (keeps(no_lean_for_voter) && votes[index] || keeps(no_lean_behind_log) && left.held > index)
			:: else -> install(left)
			fi
		:: !merged(left.applied) -> select(index : right.applied .. 1);
			printf("a snapshot of the right group at entry %d, lacking history: %d\n", index, lacking);
			if
			:: lean && (keeps(no_lean_when_frozen) && index == 1 || keeps(no_lean_behind_log) && right.held > index)
			:: else -> install(right)
			fi
		fi;
		index = 0; lacking = false; lean = false;
		check()
	}
	od
}
