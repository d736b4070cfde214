/*
 * A restore of one lock, whose holder and waiter come back afterwards. The backup may lack their order, or have been made
 * while the holder's lease was ending, when that had lost its key.
 *
 * It checks that the waiter is not granted the lock, with a live lease, while the holder can renew its own.
 */

#include "rules.pml"

mtype = {
	keep_order,       /* Keys keep the order of their creation. */
	end_rivals,       /* If that is lost, the leases of the lock's members are not brought back. */
	ending_stays_over /* Nor is one that had lost some of its keys. */
}

/* Bounds: RANKS that a key may be given. */

#define holder 0
#define waiter 1

active proctype Restore() {
	byte created[2], rank;
	bool alive[2], dated, ending;
	if :: dated = true :: skip fi;
	if :: ending = true :: skip fi;
	if
	:: dated && keeps(keep_order) -> created[holder] = 1; created[waiter] = 2
	:: else -> select(rank : 1 .. RANKS); created[holder] = rank; select(rank : 1 .. RANKS); created[waiter] = rank
	fi;
	alive[waiter] = dated || ending || !keeps(end_rivals);
	alive[holder] = alive[waiter] && !(ending && keeps(ending_stays_over));
	assert(implies(alive[holder] && alive[waiter], !ending && created[holder] < created[waiter]))
}
