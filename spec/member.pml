/*
 * The membership lease: once a recovery has outlasted its fence, whoever holds a lease knows of that fence.
 *
 * A node that is fenced then holds none, and a survivor that boots from a disk without the fence ignores the fenced.
 *
 * Four nodes are the system group's replicas. Its log gains a fence, and a change of voters from {0, 1, 2} to {0, 3}
 * through a joint plan, in any order. Only entries that will commit are modelled, since any other only withholds an
 * answer. A voter may lose the end of its log, and its rollback check (restart.pml) then restores what was committed.
 *
 * A fifth node polls them. It restarts, from a disk that has no fence, and is frozen with its monotonic clock stopped.
 * One answer may be under way for any time.
 */

#include "rules.pml"

mtype = {
	majority_answers,    /* A lease takes the answers of a majority of the voters, */
	newest_plan,         /* of the newest plan that any answer has, */
	both_majorities,     /* and of its outgoing voters. */
	no_pending_fence,    /* A voter does not answer while its log has a fence that it has not applied, */
	no_pending_plan,     /* or a plan, */
	voter_checked,       /* or before its rollback check has passed. */
	adopt_fence,         /* The node takes on the fence in any answer. */
	count_from_ask,      /* The lease runs from when it asked, */
	oldest_answer,       /* for the oldest answer of that majority, */
	either_clock,        /* by whichever of its clocks has run further. */
	restart_ends_lease,  /* A restart ends it, */
	answer_names_boot,   /* and an answer counts only in the boot that asked. */
	commit_before_wait,  /* A recovery commits its fence, */
	outlast_lease        /* and then waits for as long as a lease lasts. */
}

/* Bounds: LEASE, in ticks; OLD, the voters' restarts from old disks. */

#define NODES   4
#define ENTRIES 3
#define BEFORE  7 /* {0, 1, 2} */
#define AFTER   9 /* {0, 3} */

/* Entries count from 1. One is the fence, and the others are the joint plan and the last, which have epochs 1 and 2. */
byte fence_at;
#define fenced_by(n) ((n) >= fence_at)
#define epoch_at(n)  ((n) - fenced_by(n))
#define voters(e)    ((e) == 0 -> BEFORE : AFTER)

byte logged[NODES], committed;
byte owed[NODES]; /* the committed entries that it had before it restarted */
byte restarts, waited;
bool outlasted;

/* The node that polls. Each time is what is left of it, in ticks. */
byte left, answer[NODES], epoch;
bool knows;

/* The answer under way. */
bool sent, sent_fence, sent_to_earlier_boot;
byte sent_by, sent_left, sent_epoch;

#define quorum(some, e) (majority(some, voters(e)) && implies((e) == 1, majority(some, BEFORE)))
#define has_next(i)     (logged[i] > committed)
#define lasts(i)        (answer[i] > (keeps(oldest_answer) -> left : 0))
#define longer(i)       (answer[i] > left)
#define less(a)         ((a) > 0 -> (a) - 1 : 0)

inline report(applied) {
	d_step {
		!sent && applied <= logged[_pid] && applied <= committed && implies(keeps(voter_checked), owed[_pid] == 0) &&
			implies(keeps(no_pending_fence), fenced_by(logged[_pid]) == fenced_by(applied)) &&
			implies(keeps(no_pending_plan), epoch_at(logged[_pid]) == epoch_at(applied));
		printf("voter %d answers, having applied %d entries\n", _pid, applied);
		sent = true; sent_by = _pid; sent_left = LEASE;
		sent_fence = fenced_by(applied); sent_epoch = epoch_at(applied)
	}
}

active [NODES] proctype Voter() {
	fence_at > 0;
	do
	:: d_step { logged[_pid] <= committed && logged[_pid] < ENTRIES; logged[_pid]++ }
	:: d_step {
		restarts < OLD && logged[_pid] > 0;
		printf("voter %d restarts from an old disk\n", _pid);
		restarts++; owed[_pid] = (logged[_pid] < committed -> logged[_pid] : committed);
		logged[_pid] = 0
	}
	:: d_step { owed[_pid] > 0 && logged[_pid] >= owed[_pid]; owed[_pid] = 0 }
	:: report(0)
	:: report(1)
	:: report(2)
	:: report(3)
	od
}

inline clear() {
	sent = false; sent_fence = false; sent_to_earlier_boot = false; sent_by = 0; sent_left = 0; sent_epoch = 0
}

active proctype Member() {
	do
	:: d_step {
		sent;
		printf("the answer of voter %d arrives\n", sent_by);
		if
		:: sent_to_earlier_boot && keeps(answer_names_boot)
		:: else ->
			/* Another boot's clock may have read anything. */
			answer[sent_by] = (keeps(count_from_ask) && !sent_to_earlier_boot -> max(answer[sent_by], sent_left) : LEASE);
			epoch = (keeps(newest_plan) -> max(epoch, sent_epoch) : epoch);
			knows = knows || sent_fence && keeps(adopt_fence)
		fi;
		clear()
	}
	:: d_step {
		nodes_that(longer) != 0 && (quorum(nodes_that(lasts), epoch) || !keeps(majority_answers) ||
			!keeps(both_majorities) && majority(nodes_that(lasts), voters(epoch)));
		left++
	}
	:: d_step {
		printf("the member restarts\n");
		left = (keeps(restart_ends_lease) -> 0 : left); knows = false; epoch = 0; sent_to_earlier_boot = sent;
		answer[0] = 0; answer[1] = 0; answer[2] = 0; answer[3] = 0
	}
	od
}

inline tick() {
	waited = (waited < LEASE && (fenced_by(committed) || !keeps(commit_before_wait)) -> waited + 1 : waited)
}

active proctype World() {
	if
	:: fence_at = 1
	:: fence_at = 2
	:: fence_at = 3
	fi;
	do
	:: d_step { committed < ENTRIES && quorum(nodes_that(has_next), epoch_at(committed)); committed++ }
	:: d_step {
		printf("a tick\n");
		tick(); left = less(left); sent_left = less(sent_left);
		answer[0] = less(answer[0]); answer[1] = less(answer[1]); answer[2] = less(answer[2]); answer[3] = less(answer[3])
	}
	:: d_step { !keeps(either_clock); printf("a tick, with the member frozen\n"); tick() }
	:: d_step { !outlasted && waited >= LEASE - !keeps(outlast_lease); printf("the recovery goes ahead\n"); outlasted = true }
	:: d_step { outlasted; assert(implies(left > 0, knows)) }
	od
}
