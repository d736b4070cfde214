/*
 * The system group's voters never vouch for a warm boot if a copy of its disk has held a membership lease, or has counted in
 * the system group. Nor does a replica of that group resume by the rules of warm.pml, though two disks move amid changes of voters.
 *
 * Nodes 0 and 1 each move to a copy of their disks, and back. Plans are numbered as in warm.pml. A node runs on one machine
 * at a time, and what others know of it meanwhile only shrinks, so each poll of some nodes is one step here.
 */

#include "rules.pml"

mtype = {
	query_forgets,         /* A voter durably forgets any other lineage of a node before it answers its query. */
	majority_knows,        /* A boot is vouched for if a majority knows its lineage, */
	every_generation,      /* in each generation since its disk was whole, up to the newest that any has logged. */
	not_alone,             /* It is never the only voter of one. */
	testify_once_resumed,  /* A lineage that a voter has only inherited counts once its own replica has resumed. */
	witness_counted_since  /* A witness that does not count yet has a record of no earlier generation than the asker's. */
}

/* Bounds: NODES (at most 6), PLANS: the number of the last, and MOVED (1 or 2). V0, V1 and V2 are each generation's voters.
 * If ALONE is 1, those that move may be a majority. The system group may then split, so only vouching is judged. */

#ifndef ALONE
#define ALONE 0
#endif

#define size(nodes)       (count(nodes) + has(nodes, 4) + has(nodes, 5))
#define most(some, all)   (2 * size((some) & (all)) > size(all))
#define blocks(some, all) (2 * size((some) & (all)) >= size(all))
#define voters(g)         ((g) == 0 -> V0 : ((g) == 1 -> V1 : V2))
#define older(plan)       voters((plan) / 2)
#define newer(plan)       voters(((plan) + 1) / 2)
#define quorum(some, p)   (most(some, older(p)) && most(some, newer(p)))

byte committed, logged[NODES];
byte counts = only(NODES) - 1;
byte knows[2] = only(NODES) - 1;  /* the running boots that know the first lineage of each node that moves */
byte on_copy, back, inherits, overtaken, overtaken_here;
byte left_logged[2], left_knows;  /* on their first disks, */
byte from[2], to[2];              /* whose records have these committed and newest plans */

#define other (1 - m)
#define ME    only(m)

inline take_part() {
	counts = counts | ME;
	overtaken = overtaken | (on_copy & ME); overtaken_here = overtaken_here | (on_copy & ME)
}

inline newest_of(nodes) {
	top = 0;
	for (i : 0 .. NODES - 1) { top = (has(nodes, i) -> max(top, logged[i]) : top) }
}

inline commit_plan() {
	committed++;
	for (i : 0 .. NODES - 1) {
		logged[i] = (has(s, i) -> committed : logged[i]);
		if
		:: i < MOVED && has(s & counts & ~on_copy, i) -> from[i] = committed - lag; to[i] = committed
		:: else
		fi
	}
	printf("plan %d is logged by %d\n", committed, s)
}

inline move() {
	left_logged[m] = logged[m]; logged[m] = logged[m] * lag; left_knows = left_knows | (knows[other] & ME);
	knows[other] = knows[other] & ~(has(on_copy | back, other) -> ME : 0);
	on_copy = on_copy | ME; counts = counts & ~ME;
	printf("%d moves to a copy\n", m)
}

inline move_back() {
	logged[m] = left_logged[m]; left_logged[m] = 0;
	knows[other] = knows[other] & ~ME | left_knows & ME; left_knows = left_knows & ~ME;
	on_copy = on_copy & ~ME; counts = counts & ~ME; back = back | ME; inherits = inherits | ME;
	printf("%d moves back\n", m)
}

inline full_check() {
	newest_of(s);
	top = max(top, lag) - lag; a = s & counts;
	if
	:: ((older(top) | newer(top)) & ~s) == 0 || blocks(a, older(top)) && blocks(a, newer(top)) ->
		printf("%d passes the full check, by %d\n", m, s);
		knows[m] = knows[m] & ~(has(on_copy, m) -> s & ~ME : 0);
		knows[other] = knows[other] & ~(back & ME); inherits = inherits & ~ME;
		newest_of(s); logged[m] = top;
		take_part()
	:: else
	fi
}

inline resume() {
	a = 0; top = to[m];
	for (i : 0 .. NODES - 1) {
		if
		:: has(s & (counts | back), i) && logged[i] / 2 == from[m] / 2 + 1 -> top = logged[i] / 2 * 2
		:: else
		fi;
		if
		:: has(s & knows[m], i) && logged[i] / 2 <= from[m] / 2 + 1 &&
		   (has(counts, i) || has(back, i) && implies(keeps(witness_counted_since), from[i % 2] / 2 >= from[m] / 2)) ->
			a = a | only(i)
		:: else
		fi
	}
	a = a & (older(from[m]) | newer(top) | ME);
	a = a & ~((a & ~knows[other]) != 0 -> only(other) & ~counts : 0);
	if
	:: has(a, m) && most(a, older(from[m])) && most(a, newer(top)) ->
		printf("%d resumes, by %d\n", m, a);
		assert(!has(overtaken_here, m));
		inherits = inherits & ~ME; take_part()
	:: else
	fi
}

inline vouch() {
	newest_of(s);
	a = s & knows[m] & ~(keeps(testify_once_resumed) -> inherits : 0) | ME;
	ok = quorum(s & counts | ME, top);
	for (i : (keeps(every_generation) -> from[m] : top) / 2 .. (top + 1) / 2) {
		ok = ok && implies(keeps(majority_knows), most(a, voters(i))) && implies(keeps(not_alone), voters(i) != ME)
	}
	if
	:: ok ->
		printf("%d is vouched for, by %d\n", m, s);
		assert(!has(overtaken, m));
		inherits = inherits & ~ME; take_part()
	:: else
	fi
}

/* Node m deals with the nodes s. If lag is 1, it does not know that the newest plan among them is committed. */
active proctype World() {
	byte m, s, lag, step, i, a, top;
	bool ok;
	do
	:: atomic {
		select(m : 0 .. MOVED - 1);
		if
		:: m == 0 && committed < PLANS -> step = 0; select(lag : 0 .. 1)
		:: !has(back, m) -> step = 1; select(lag : 0 .. 1)
		:: !has(counts, m) -> step = 2; select(lag : 0 .. 1)
		:: has(on_copy & ~overtaken, m) -> step = 3
		:: has(back & ~counts, m) -> select(step : 4 .. 5)
		fi;
		if
		:: step == 1
		:: else -> select(s : 1 .. only(NODES) - 1)
		fi;
		d_step {
			if
			:: step == 0 && quorum(s & counts, committed) -> commit_plan()
			:: step == 1 && !has(on_copy | back, m) -> move()
			:: step == 1 && has(on_copy, m) -> move_back()
			:: step == 2 && has(s & ~counts, m) -> full_check()
			:: step == 3 && has(on_copy, m) && (s & ~counts) == 0 && quorum(s, committed) ->
				printf("the copy of %d has a lease from %d\n", m, s);
				knows[m] = knows[m] & ~(keeps(query_forgets) -> s & ~ME : 0); overtaken = overtaken | ME
			:: step == 4 && !ALONE && has(s & back & ~counts, m) -> resume()
			:: step == 5 && has(s & back & ~counts, m) -> vouch()
			:: else
			fi;
			m = 0; s = 0; lag = 0; step = 0; i = 0; a = 0; top = 0; ok = 0
		}
	}
	od
}
