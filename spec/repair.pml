/*
 * The repair of one lease with one key, after recoveries that may each lose the key's index row.
 *
 * It checks that the lease is never finished without that key. A recovery is announced in the membership while its group is
 * down, and the group comes back later, perhaps in doubt. Each d_step is a transaction.
 */

#include "rules.pml"

mtype = {
	finish_after_repair, /* A lease is finished only once a repair that began after the last recovery has been through every key, */
	unsound_is_listed,   /* and has not passed over one of its keys, */
	trust_ends           /* and only if there has been no recovery since the finisher found that. */
}

/* Bounds: RECOVERIES. */

byte announced, repaired;
bool down, doubted, listed, indexed = true, attached = true;

active proctype Operator() {
end:
	do
	:: d_step { announced < RECOVERIES && !down; down = true; announced++ }
	:: d_step { down; down = false; indexed = false; doubted = true }
	:: d_step { doubted; doubted = false }
	od
}

active [2] proctype Repairer() {
	byte goal;
	bool unsound;
end:
	do
	:: d_step { goal = announced };
	   d_step { !down; unsound = doubted; indexed = indexed || !doubted };
	   d_step {
		if
		:: goal == announced -> repaired = goal; listed = unsound && keeps(unsound_is_listed)
		:: else
		fi
	   }
	od
}

active proctype Finisher() {
	byte checked;
end:
	do
	:: d_step { implies(keeps(finish_after_repair), repaired == announced) && !listed; checked = announced };
	   d_step {
		if
		:: !down && !doubted && implies(keeps(trust_ends), checked == announced) -> assert(indexed || !attached); attached = false
		:: else
		fi
	   }
	od
}
