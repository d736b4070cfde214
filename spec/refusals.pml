/*
 * A session that has been reported ended never holds a lease again, though a minority of the grantors have come back with
 * old disks, and have forgotten their refusals. Such a disk may name none of the group's replicas, so here it recovers
 * nothing. lease.pml has the rules for time, so a grant lasts only while its grantor would repeat it.
 *
 * Node 0 is the holder. Any other may be a leader that evicts it.
 */

#include "rules.pml"

mtype = {
	evictor_refuses_first, /* A leader refuses a session before it asks others to. */
	suspect_later_boots,   /* The holder counts a grant from a boot that it has met during the session */
	ask_again,             /* only if it has asked again since, */
	ask_every_replica,     /* and not one of the replicas has refused it, */
	boots_ran_together     /* in boots that were all running at one moment. */
}

/* Bounds: NODES (at most 5), OLD (how many of them may have old disks), and RESTARTS (in all). */

#define ALL     ((1 << NODES) - 1)
#define size(s) (count(s) + has(s, 4))

bit  ended;
byte restarts, old;
byte refused;
byte evictor, told; /* the leader, and who have told it that they refuse */
byte suspected;     /* by the holder, */
byte vouched[5];    /* and for each of those, who have not refused it since */

#define enough(v)  (keeps(ask_every_replica) -> (vouched[v] | 1) == ALL : 2 * size(vouched[v] | 1) > NODES)
#define counted(v) (v < NODES && !has(refused, v) && implies(has(suspected, v), enough(v)))
#define holds      (2 * (1 + counted(1) + counted(2) + counted(3) + counted(4)) > NODES)

inline restart() {
	restarts++;
	told = (evictor == v -> 0 : told); evictor = (evictor == v -> 0 : evictor);
	suspected = (keeps(suspect_later_boots) -> suspected | only(v) : suspected);
	for (i : 1 .. NODES - 1) { vouched[i] = (keeps(boots_ran_together) && !enough(i) -> 0 : vouched[i]) }
	i = 0;
	vouched[v] = (keeps(ask_again) -> 0 : ALL)
}

active proctype Holder() { assert(!(ended && holds)) }

active [NODES - 1] proctype Grantor() {
	byte v = _pid, i;
	do
	:: d_step {
		evictor = v; told = 0;
		refused = (keeps(evictor_refuses_first) -> refused | only(v) : refused);
		printf("%d begins to evict\n", v)
	}
	:: d_step {
		evictor != 0;
		refused = refused | only(v); told = told | only(v);
		ended = ended || 2 * size(told) >= NODES;
		printf("%d says that it refuses; ended: %d\n", v, ended)
	}
	:: d_step {
		!has(refused, v);
		for (i : 1 .. NODES - 1) { vouched[i] = (has(suspected, i) -> vouched[i] | only(v) : 0) }
		i = 0;
		printf("%d tells the holder that it does not refuse\n", v)
	}
	:: d_step { restarts < RESTARTS; restart(); printf("%d restarts\n", v) }
	:: d_step {
		restarts < RESTARTS && size(old | only(v)) <= OLD;
		restart(); old = old | only(v); refused = refused & ~only(v);
		printf("%d restarts on an old disk\n", v)
	}
	od
}
