/*
 * A merge of two neighbours, and a split of the result, as one node lives through them.
 *
 * The right group freezes, and offers itself. The left group's log then either merges it, taking its
 * state from each node's own replica, or declines it, so that it may thaw. Each log is what Raft makes
 * it: one sequence, of which a prefix is stable. The node may lag in either, lead the left group,
 * take snapshots, give up replicas and crash. It may also have been no replica of one group, or of either,
 * at the time, and be catching up with an old log.
 *
 * The keys must never have two owners, the merge must carry over every write, and a node that has
 * acknowledged a merge or a split must be able to carry it out.
 */

#include "rules.pml"

mtype = {
	frozen_takes_no_writes, /* A frozen group changes nothing, */
	offer_stable_freeze,    /* and offers itself once the freeze is stable */
	offer_when_all_hold,    /* and every replica has it. */
	merge_same_replicas,    /* The left group merges only a neighbour on the same nodes, */
	no_merge_after_decline, /* and not one that it has declined, */
	no_decline_after_merge, /* nor the other way about. */
	thaw_after_decline,     /* The right group thaws only after a stable decline */
	decline_names_freeze,   /* of that same freeze. */
	ack_needs_freeze,       /* A replica takes a merge into its log only if its node has the freeze, */
	conclude_to_freeze,     /* and applies the right group's log that far first. */
	keep_for_left,          /* The right replica stays while the left one may yet merge it, */
	keep_for_replaced,      /* or while a crash could bring back a left one that may, */
	keep_for_snapshot,      /* or while a snapshot that may is being installed. */
	split_before_snapshot   /* A replica applies a split that it has, before a snapshot takes the keys away. */
}

/* Bounds: ENTRIES, in each log. Index 0 is the state that both start from.
 * With EARLY, a freeze may be declined before it is stable. */

typedef Log { byte last, stable }

typedef Replica {
	bool named;        /* by the group's plan, at the time of the merge */
	bool shelved = true;
	byte held, applied /* how far its log and its state reach */
}

Log  left_log, right_log;
Replica left, right;

/* The right group after each of its entries. */
byte frozen_at[ENTRIES + 1];
byte value[ENTRIES + 1];

byte offered;              /* the set of freezes ever offered; an offer may arrive at any time */
byte declined[ENTRIES + 1]; /* the newest freeze declined, after each entry of the left log */
byte merge_at, merged_freeze, split_at;

byte installing; /* the index of the left group's snapshot, while the left replica is out of use */
bool cast;       /* it has been chosen which plans name the node */

#define after(index, at) (at != 0 && (index) >= at)
#define frozen           frozen_at[right_log.last]

#define append_right(what, freeze, change) \
	frozen_at[right_log.last + 1] = freeze; \
	value[right_log.last + 1] = value[right_log.last] + change; \
	right_log.last++; \
	printf("right %d: ", right_log.last); \
	printf(what)

#define append_left(what, freeze) \
	declined[left_log.last + 1] = max(declined[left_log.last], freeze); \
	left_log.last++; \
	printf("left %d: ", left_log.last); \
	printf(what)

#define right_has_room (right_log.last < ENTRIES)

active proctype RightLeader() {
	cast;
	do
	:: d_step {
		right_has_room && implies(keeps(frozen_takes_no_writes), !frozen);
		append_right("a write\n", frozen, 1)
	}
	:: d_step { right_has_room && !frozen; append_right("a freeze\n", right_log.last + 1, 0) }
	:: d_step {
		frozen && implies(keeps(offer_stable_freeze), right_log.stable >= frozen) &&
		implies(keeps(offer_when_all_hold) && right.named, right.held >= frozen);

		offered = offered | only(frozen)
	}
	:: d_step {
		right_has_room && frozen && right_log.stable >= frozen &&
		declined[(keeps(thaw_after_decline) -> left_log.stable : left_log.last)] >=
			(keeps(decline_names_freeze) -> frozen : 1);

		append_right("a thaw\n", 0, 0)
	}
	:: d_step { right_log.stable < right_log.last; right_log.stable++ }
	:: d_step { /* a new leader drops what was not committed */
		right_log.stable < right_log.last;
		frozen = 0;
		value[right_log.last] = 0;
		right_log.last--;
		right.held = (right.held > right_log.last -> right_log.last : right.held)
	}
	od
}

#define left_has_room (left_log.last < ENTRIES)

inline merge(freeze) {
	atomic {
		freeze <= ENTRIES && has(offered, freeze) && left_has_room && merge_at == 0 &&
		implies(keeps(no_merge_after_decline), declined[left_log.last] < freeze) &&
		implies(keeps(merge_same_replicas), left.named == right.named);

		append_left("the merge\n", 0);
		merge_at = left_log.last;
		merged_freeze = freeze;
		if
		:: left.named && left.shelved && left.held + 1 == merge_at -> left.held++; printf("the node leads\n")
		:: true
		fi
	}
}

inline decline(freeze) {
	d_step {
		left_has_room && freeze > declined[left_log.last] && implies(keeps(no_decline_after_merge), merge_at == 0);

		append_left("a decline\n", freeze)
	}
}

active proctype LeftLeader() {
	cast;
	do
	:: merge(1)
	:: merge(2)
	:: merge(3)
	:: merge(4)
	:: merge(5)
	:: decline(frozen_at[right_log.stable])
	:: decline(EARLY * frozen) /* even one that is not stable, and may never be */
	:: d_step {
		left_has_room && after(left_log.stable, merge_at) && split_at == 0;
		append_left("the split\n", 0);
		split_at = left_log.last
	}
	:: d_step { left_has_room; append_left("a write\n", 0) }
	:: d_step { left_log.stable < left_log.last; left_log.stable++ }
	:: d_step {
		left_log.stable < left_log.last;
		printf("left %d is truncated\n", left_log.last);
		if
		:: merge_at == left_log.last -> merge_at = 0; merged_freeze = 0
		:: split_at == left_log.last -> split_at = 0
		:: else
		fi;
		declined[left_log.last] = 0;
		left_log.last--;
		left.held = (left.held > left_log.last -> left_log.last : left.held)
	}
	od
}

#define has_freeze (right.shelved && right.held >= merged_freeze)

inline apply_left() {
	left.applied++;
	if
	:: left.applied == merge_at ->
		assert(value[(keeps(conclude_to_freeze) -> merged_freeze : right.applied)] == value[right_log.stable]);
		right.shelved = false
	:: else
	fi
}

/* A snapshot of the left group between the merge and the split replaces the right replica too. */
#define is_wide(index) (after(index, merge_at) && !after(index, split_at))
#define owes_split     (after(left.held, split_at) && left.applied < split_at)

inline vacate() {
	left.shelved = false;
	installing = left_log.stable;
	printf("the node begins to install left %d\n", installing)
}

inline installed() {
	left.held = installing;
	left.applied = installing;
	right.shelved = right.shelved && !is_wide(installing);
	left.shelved = true;
	installing = 0;
	printf("the snapshot is in\n")
}

#define may_merge(index) (!after(index, merge_at))
#define right_is_wanted \
	(left.shelved && may_merge(left.applied) && keeps(keep_for_left) || \
	 installing != 0 && (is_wide(installing) || may_merge(left.applied) && keeps(keep_for_replaced) || \
	                     may_merge(installing) && keeps(keep_for_snapshot)))

active proctype Node() {
	atomic {
		if :: left.named = true :: true fi;
		if :: right.named = true :: true fi;
		cast = true
	}
	do
	:: d_step {
		right.shelved && right.held < right_log.last && (right.named || !frozen_at[right.held + 1]);
		right.held++
	}
	:: d_step { right.shelved && right.applied < right.held && right.applied < right_log.stable; right.applied++ }
	:: d_step {
		left.shelved && left.held < left_log.last &&
		implies(keeps(ack_needs_freeze) && left.held + 1 == merge_at, has_freeze);

		left.held++;
		printf("the node acknowledges left %d\n", left.held)
	}
	:: d_step { left.shelved && left.applied < left.held && left.applied < left_log.stable; apply_left() }
	:: d_step {
		left.shelved && left.held < left_log.stable && implies(keeps(split_before_snapshot), !owes_split);
		vacate()
	}
	:: d_step { installing != 0; installed() }
	:: d_step { installing != 0; installing = 0; left.shelved = true; printf("the node crashes\n") }
	:: d_step { /* on news of the keys' later owner, or to make room for a snapshot of it */
		right.shelved && after(left_log.stable, merge_at) && !right_is_wanted;
		right.shelved = false;
		printf("the node gives up the right replica\n")
	}
	od
}

#define merged     after(left_log.stable, merge_at)
#define one_owner  implies(merged, frozen_at[right_log.stable] == merged_freeze)
#define can_merge  implies(left.shelved && after(left.held, merge_at) && left.applied < merge_at, has_freeze)

active proctype Watch() {
	do
	:: assert(one_owner)
	:: assert(can_merge)
	:: assert(implies(installing != 0, !owes_split))
	od
}
