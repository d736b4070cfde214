/*
 * Recoveries that find the system group without its majority, and so found new stores.
 *
 * Each run takes any set of nodes for the survivors: the others may only be cut off. Runs overlap, and stop at any step.
 * Any store that has a system group goes on writing to whichever of its nodes it reaches. A disk may be put back to an
 * earlier state, which ends a run on that node, and comes later than any order that was made from a survey before it.
 *
 * No cluster ID may have two system groups, and no store may hold what an older store wrote after it was founded.
 */

#include "rules.pml"

mtype = {
	rebuild_in_new_store, /* A run rebuilds the system group only under another cluster ID, */
	id_is_of_this_run,    /* which no survivor had when the run began, */
	id_is_of_these_nodes, /* which was drawn for exactly these survivors, */
	never_go_back,        /* which none of them has left since, */
	all_leave_first,      /* and which they all have. */
	close_before_rebuild, /* Each has by then closed its earlier IDs. */
	share_an_open_id,     /* Nodes take part in one run only if they share an ID that none of them has closed, */
	leave_as_surveyed     /* and a node leaves only if its open IDs are still as they were surveyed. */
}

/* Bounds: NODES, RUNS (in all; two at a time), IDS (counting the first store's, which is 0), OLD (disks put back). */

typedef Disk {
	byte cluster;
	byte leaving;       /* its earlier IDs that it has not closed */
	/* Only the checks read these two sets of IDs. */
	byte part_of;       /* the stores that were founded from this disk */
	byte foreign_to;    /* those since whose founding it has taken a write from a store that they left */
}

typedef Run {
	byte survivors; /* none, if it is not running */
	byte seen;      /* the IDs of its first survey */
	byte earlier;   /* the IDs that had a system group then; for the checks */
	byte to;        /* the nodes that have yet to be sent this order: */
	byte cluster;
	bool closes;
	byte surveyed[NODES]
}

Disk disk[NODES], image;
Run runs[2];
byte founders[IDS], former[IDS];
byte rebuilt = 1; /* the IDs that have a system group */
byte ids = 1, begun, put_back;
byte imaged = NODES;
byte i, present, unclosed, shared, target, parts, foreign; /* zero between steps */

#define R runs[r]
#define open_ids(n) (disk[n].leaving | only(disk[n].cluster))
#define each_survivor(step) for (i : 0 .. NODES - 1) { if :: has(R.survivors, i) -> step :: else fi }

inline copy(to_, from) {
	to_.cluster = from.cluster; to_.leaving = from.leaving;
	to_.part_of = from.part_of; to_.foreign_to = from.foreign_to
}

inline order(r, id, closing) {
	R.to = R.survivors; R.cluster = id; R.closes = closing;
	each_survivor(R.surveyed[i] = open_ids(i))
}

inline drop_order(r) { R.to = 0; R.cluster = 0; R.closes = false; each_survivor(R.surveyed[i] = 0); i = 0 }

inline finish(r) { drop_order(r); R.survivors = 0; R.seen = 0; R.earlier = 0 }

inline rebuild(r) {
	printf("run %d rebuilds the system group of %d on nodes 0x%x\n", r, target, R.survivors);
	/* Of overlapping runs with the same survivors, the replica lets only one take effect. */
	assert(!has(R.earlier, target) && implies(has(rebuilt, target), founders[target] == R.survivors));
	assert((parts & foreign) == 0);
	rebuilt = rebuilt | only(target);
	founders[target] = R.survivors;
	each_survivor(disk[i].part_of = parts | only(target));
	finish(r)
}

#define will_do(id) (id != 0 && \
	implies(keeps(never_go_back), !has(unclosed, id)) && \
	implies(keeps(id_is_of_this_run), !has(R.seen, id)) && \
	implies(keeps(id_is_of_these_nodes), founders[id] == R.survivors))

inline survey(r) {
	shared = 255; target = IDS;
	each_survivor(
		present = present | only(disk[i].cluster); unclosed = unclosed | disk[i].leaving; shared = shared & open_ids(i);
		parts = parts | disk[i].part_of; foreign = foreign | disk[i].foreign_to;
		target = (target == IDS -> disk[i].cluster : target)); /* the first survivor's */
	if
	:: keeps(share_an_open_id) && !shared -> finish(r)
	:: else ->
		if
		:: keeps(rebuild_in_new_store) && !will_do(target) ->
			if
			:: ids == IDS -> finish(r)
			:: else ->
				printf("run %d draws %d for nodes 0x%x\n", r, ids, R.survivors);
				founders[ids] = R.survivors;
				each_survivor(former[ids] = former[ids] | only(disk[i].cluster) | former[disk[i].cluster]);
				order(r, ids, false);
				ids++
			fi
		:: else ->
			if
			:: keeps(all_leave_first) && present != only(target) -> order(r, target, false)
			:: keeps(close_before_rebuild) && present == only(target) && unclosed -> order(r, target, true)
			:: else -> rebuild(r)
			fi
		fi
	fi
}

inline deliver(r, n) {
	if
	:: R.closes && disk[n].cluster == R.cluster ->
		printf("node %d closes 0x%x\n", n, disk[n].leaving);
		disk[n].leaving = 0
	:: !R.closes && disk[n].cluster != R.cluster && implies(keeps(leave_as_surveyed), R.surveyed[n] == open_ids(n)) ->
		printf("node %d leaves %d for %d\n", n, disk[n].cluster, R.cluster);
		disk[n].leaving = open_ids(n); disk[n].cluster = R.cluster;
		assert(!has(disk[n].foreign_to, R.cluster))
	:: else
	fi;
	R.to = R.to & ~only(n); R.surveyed[n] = 0;
	if :: R.to == 0 -> drop_order(r) :: else fi
}

inline begin(r, nodes) {
	printf("run %d begins with nodes 0x%x\n", r, nodes);
	begun++; R.survivors = nodes; R.earlier = rebuilt;
	each_survivor(R.seen = R.seen | open_ids(i))
}

/* A run is on the last of its survivors. */
inline notice_put_back(r) {
	if
	:: R.survivors >> imaged == 1 -> finish(r)
	:: else -> drop_order(r)
	fi
}

active [2] proctype operator() {
	byte nodes;
	do
	:: atomic {
		!runs[_pid].survivors && begun < RUNS ->
		nodes = 1;
		do :: nodes < only(NODES) - 1 -> nodes++ :: break od;
		skip;
		d_step { begin(_pid, nodes); nodes = 0; i = 0 }
	}
	:: d_step {
		runs[_pid].survivors && !runs[_pid].to ->
		survey(_pid);
		i = 0; present = 0; unclosed = 0; shared = 0; target = 0; parts = 0; foreign = 0
	}
	:: d_step { runs[_pid].survivors -> finish(_pid) }
	od
}

#define me (_pid - 2)

active [NODES] proctype node() {
	do
	:: d_step { has(runs[0].to, me) -> deliver(0, me) }
	:: d_step { has(runs[1].to, me) -> deliver(1, me) }
	:: d_step {
		has(rebuilt, disk[me].cluster) ->
		printf("node %d takes a write of %d\n", me, disk[me].cluster);
		for (i : 1 .. IDS - 1) {
			disk[me].foreign_to = disk[me].foreign_to | (has(rebuilt, i) & has(former[i], disk[me].cluster)) << i
		};
		i = 0
	}
	:: d_step { imaged == NODES && put_back < OLD -> imaged = me; copy(image, disk[me]) }
	:: d_step {
		imaged == me && put_back < OLD ->
		printf("node %d goes back to %d\n", me, image.cluster);
		put_back++; copy(disk[me], image); notice_put_back(0); notice_put_back(1);
		imaged = NODES; image.cluster = 0; image.leaving = 0; image.part_of = 0; image.foreign_to = 0
	}
	od
}
