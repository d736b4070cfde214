/*
 * A restore of two keys, one in each of two groups, among clients. Two runs of it overlap, and each may open or abandon it.
 * Any request may arrive again at any later time. Once, a recovery may take a group back to an earlier state.
 *
 * It checks that no client sees one restored key without the other, that no client's put or deletion is undone, and that no
 * key is cordoned once a run has ended. After a recovery, a run that says it has opened the keys whole has done so.
 */

#include "rules.pml"

mtype = {
	only_if_empty,      /* A group cordons its keys only if they are empty, */
	only_if_unlocked,   /* and no transaction has locked them. */
	bar_writes,         /* No client then writes them, */
	bar_reads,          /* or reads them. */
	load_while_loading, /* A load is taken only until the group has voted. */
	vote_once,          /* A vote is final, */
	vote_if_absent,     /* and is also given by a group that has no cordon yet. */
	hear_every_vote,    /* The keys are opened only if every group is full, and otherwise wiped. */
	remember_ended,     /* A cordon that has ended is not raised again. */
	spoil_in_recovery,  /* A recovery voids a cordon that was loading, */
	vote_names_base,    /* and one that it has lost, and that is raised again, is not full for a run from before. */
	doubt_unless_full,  /* A group that is told to open, and is not full, puts its keys in doubt. */
	opened_prevails,    /* Nothing is wiped if some group has opened. */
	confirm_ending      /* A recovery may lose a vote, so a run also hears how each group has ended. */
}

/* Bounds: RUNS. */

#define absent  0
#define loading 1
#define full    2
#define void    3
#define opened  4
#define wiped   5
#define doubted 6

#define put    1 /* by a client */
#define loaded 2

typedef Group {
	byte stage, key;
	bool locked;
	bool touched; /* A client has replaced or deleted the loaded key. */
	bool newer    /* It was cordoned after the recovery. */
}

Group group[2], saved;
byte victim = 2, decided; /* the group that has been saved; the endings that have been sent */
bool recovered, loads, over;

#define stands(g) (loading <= group[g].stage && group[g].stage <= void)
#define served(g) (!stands(g) || !keeps(bar_reads))
#define lacks(g)  (group[g].key != loaded && !group[g].touched)

inline copy(to, from) {
	to.stage = from.stage; to.key = from.key; to.locked = from.locked; to.touched = from.touched; to.newer = from.newer
}

inline write(g, value) { group[g].touched = group[g].touched || group[g].key == loaded; group[g].key = value }

inline load(g) {
	assert(group[g].key != put && !group[g].touched);
	group[g].key = loaded
}

inline finish(g, ending) {
	if
	:: stands(g) && ending == wiped -> assert(group[g].key != put); group[g].key = 0
	:: else
	fi;
	if
	:: stands(g) && ending == opened && group[g].stage != full && keeps(doubt_unless_full) -> group[g].stage = doubted
	:: else -> group[g].stage = (!stands(g) -> group[g].stage : (keeps(remember_ended) -> ending : absent))
	fi
}

/* All that reaches a group with nobody waiting for the answer. */
active [2] proctype Arrivals() {
end:
	do
	:: d_step {
		group[_pid].stage == absent && implies(keeps(only_if_empty), !group[_pid].key) &&
			implies(keeps(only_if_unlocked), !group[_pid].locked);
		assert(!over || recovered);
		group[_pid].stage = loading; group[_pid].newer = recovered
	   }
	:: d_step { loads && (group[_pid].stage == loading || !keeps(load_while_loading)); load(_pid) }
	:: d_step { has(decided, opened); finish(_pid, opened) }
	:: d_step { has(decided, wiped); finish(_pid, wiped) }
	:: d_step { !stands(_pid) || !keeps(bar_writes); group[_pid].locked = true }
	:: d_step { group[_pid].locked; group[_pid].locked = false; write(_pid, put) }
	:: d_step { !stands(_pid) && !group[_pid].locked; write(_pid, 0) }
	:: d_step { served(0) && served(1) && group[_pid].key == loaded; assert(!lacks(1 - _pid) || recovered) }
	:: d_step { victim == 2; victim = _pid; copy(saved, group[_pid]) }
	:: d_step {
		victim == _pid && !recovered;
		recovered = true; copy(group[_pid], saved);
		if
		:: group[_pid].stage == loading && keeps(spoil_in_recovery) -> group[_pid].stage = void
		:: else
		fi
	   }
	od
}

inline confirm(g) { votes = votes | (keeps(confirm_ending) -> only(group[g].stage) : 0) }

active [RUNS] proctype Run() {
	byte g, vote = void, votes, ending;
	bool base, afterwards;

	/* It may give up at any step. */
	do
	:: d_step { g < 2 && group[g].stage == loading; base = base || group[g].newer; g++; loads = loads || g == 2 }
	:: d_step { 2 <= g && g < 4 && group[g - 2].stage == loading && group[g - 2].newer <= base; load(g - 2); g++ }
	:: d_step { g == 4; vote = full; g++ }
	:: atomic { g = 0; afterwards = recovered; break }
	od;
	do
	:: d_step {
		g < 2;
		if
		:: group[g].stage == loading || stands(g) && !keeps(vote_once) ->
			group[g].stage = (group[g].newer > base && keeps(vote_names_base) -> void : vote)
		:: group[g].stage == absent && keeps(vote_if_absent) -> group[g].stage = wiped
		:: else
		fi;
		votes = votes | only(group[g].stage);
		g = (keeps(hear_every_vote) -> g + 1 : 2)
	   }
	:: atomic { g == 2 -> break }
	od;
	atomic {
		ending = ((has(votes, opened) || has(votes, doubted)) && keeps(opened_prevails) || !(votes & ~(only(full) | only(opened))) -> opened : wiped);
		assert(implies(ending == wiped, !has(votes, opened)));
		decided = decided | only(ending)
	}
	d_step { finish(0, ending); confirm(0) }
	d_step {
		finish(1, ending); confirm(1);
		over = true;
		if
		:: ending == opened && !(votes & ~(only(full) | only(opened))) && afterwards == recovered -> assert(!lacks(0) && !lacks(1))
		:: else
		fi
	}
}
