/*
 * An old build never gets what a new version adds, from a peer or from its disk, though operators swap binaries in
 * either direction at any time, nodes join, and a disk is replaced by a copy from before the upgrade.
 *
 * There are two versions, so each is a bit. Nodes hear of the system group's records late. A packet that a third node
 * passes on is sent twice. The news that the version is active spreads like anything else that needs it.
 *
 * A disk that is set back during the finalization itself may take new data before its floor is raised again. For that
 * case the model checks only that no peer sends any to an old build.
 */

#include "rules.pml"

mtype = {
	disk_refuses_old,        /* An old build refuses a directory whose floor has been raised. */
	activate_after_floors,   /* A version is activated only once every member has recorded that floor, */
	record_after_sync,       /* which it does once the floor is durable. */
	joiner_takes_target,     /* A node that joins has the cluster's target as its floor. */
	handshake_checks_floor,  /* A node accepts no build below its floor, */
	send_checks_floor,       /* and sends to none on a connection that is open already. */
	listener_takes_floor     /* A listener raises its floor to the dialler's. */
}

/* Bounds: NODES, of which the last may join later, and OLD (how often a disk may be set back). */

#define link(a, b) has(open[a], b)

bit  target, active_now;
byte members = (1 << (NODES - 1)) - 1;
byte newer;       /* runs the new build */
byte floor;       /* its directory's floor is raised */
byte recorded;    /* its record says so */
byte holds;       /* has, and may send, something that needs the new version */
byte open[NODES]; /* those that each has dialled */
byte copies;
bit  untimely;    /* a disk was set back while the upgrade was being finalized */

inline restart() {
	for (i : 0 .. NODES - 1) { open[i] = open[i] & ~only(n) }
	open[n] = 0; i = 0
}

inline talk(p) {
	if
	:: d_step { /* dial */
		p != n && p < NODES && has(members, p) && !link(n, p) &&
		(!keeps(handshake_checks_floor) || implies(has(floor, n), has(newer, p)) && implies(has(floor, p), has(newer, n)));
		open[n] = open[n] | only(p);
		if
		:: has(floor, n) && has(newer, p) ->
			floor = (keeps(listener_takes_floor) -> floor | only(p) : floor)
		:: else
		fi
	}
	:: d_step { /* send */
		link(n, p) && has(holds, n) && (!keeps(send_checks_floor) || implies(has(floor, n), has(newer, p)));
		assert(has(newer, p));
		holds = holds | only(p)
	}
	fi
}

active [NODES] proctype node() {
	byte n = _pid, i;
end_outside:
	if
	:: has(members, n)
	:: d_step { !has(members, n) && implies(keeps(joiner_takes_target), !target); members = members | only(n) }
	:: d_step {
		!has(members, n); members = members | only(n); newer = newer | only(n);
		floor = (target && keeps(joiner_takes_target) -> floor | only(n) : floor)
	}
	fi;
end:
	do
	:: d_step { !has(newer, n); newer = newer | only(n); restart() }
	:: d_step { has(newer, n) && implies(keeps(disk_refuses_old), !has(floor, n)); newer = newer & ~only(n); restart() }
	:: d_step { copies < OLD; copies++; untimely = target && !active_now; floor = floor & ~only(n); holds = holds & ~only(n); restart() }
	/* The members' recorded builds may be out of date, so safety must not rest on the check that they are all new. */
	:: d_step { has(newer, n) && !target; target = 1 }
	:: d_step { has(newer, n) && target && !has(floor, n); floor = floor | only(n) }
	:: d_step { has(newer, n) && target && implies(keeps(record_after_sync), has(floor, n)); recorded = recorded | only(n) }
	:: d_step {
		target && !active_now && has(newer, n) && implies(keeps(activate_after_floors), recorded == members);
		active_now = 1; holds = only(n)
	}
	:: talk(0)
	:: talk(1)
	:: talk(2)
	:: assert((holds & ~newer) == 0 || untimely)
	od
}
