/*
 * One node, and some keys that a policy may bar from its site. At first they share a group with others, which it may hold.
 *
 * It checks that the node is given no replica of the keys while they are barred, and that it never counts them as erased
 * while they are left on its disk without a replica. The policy is the one that the group's leader knows.
 */

#include "rules.pml"

mtype = {
	add_by_every_key,    /* A replica is added only where every key of its group may be. */
	clear_forgets_done,  /* Keys whose replica comes or goes stop counting as erased, */
	clear_forgets_begun  /* and an erasure that is under way does not count for them. */
}

/* Bounds: CHANGES of the policy. */

bool barred = true, split, held, on_disk, erased, begun;

inline clear() {
	erased = erased && !keeps(clear_forgets_done);
	begun = begun && !keeps(clear_forgets_begun)
}

active proctype Eraser() {
end:
	do
	:: d_step { barred && !held && !erased; begun = true };
	   on_disk = held;
	   erased = erased || begun
	od
}

active proctype Cluster() {
	byte changes;
end:
	do
	:: d_step { changes < CHANGES; changes++; barred = !barred }
	:: d_step { !split; split = true }
	:: d_step {
		!held && (!barred || !split && !keeps(add_by_every_key));
		assert(!barred);
		clear(); held = true; on_disk = true
	   }
	:: d_step { held; clear(); held = false }
	:: d_step { erased && !held && on_disk; assert(false) }
	od
}
