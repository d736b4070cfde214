/*
 * One node, and some keys that a policy may bar from its site. At first they share a group with others, which it may hold.
 *
 * It checks that the node is given no replica of the keys while they are barred, nor their writes in an old log, and that it
 * never counts them as erased while they are left on its disk without a replica. The policy is the one that the group's leader knows.
 */

#include "rules.pml"

mtype = {
	add_by_every_key,    /* A replica is added only where every key of its group may be. */
	check_old_entries,   /* One that is added again gets a snapshot, if the entries that it lacks have barred keys. */
	clear_forgets_done,  /* Keys whose replica comes or goes stop counting as erased, */
	clear_forgets_begun  /* and an erasure that is under way does not count for them. */
}

/* Bounds: CHANGES of the policy. */

bool barred = true, split, held, on_disk, erased, begun;
bool missed; /* The log of the other keys has a write to these, from before the split, which the node lacks. */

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
	:: d_step { !split && !held; missed = true }
	:: d_step { !split; split = true }
	:: d_step { /* It is added to the group of the other keys, and catches up from the log. */
		split && missed && (!barred || !keeps(check_old_entries));
		assert(!barred);
		missed = false
	   }
	:: d_step {
		!held && (!barred || !split && !keeps(add_by_every_key));
		assert(!barred);
		clear(); held = true; on_disk = true
	   }
	:: d_step { held; clear(); held = false }
	:: d_step { erased && !held && on_disk; assert(false) }
	od
}
