/*
 * The server's Lock and Campaign: a queue of keys, in a store whose transactions are serializable.
 *
 * It checks that two clients never both hold the lock. Each client has one lease, and so one key. It may give up a call
 * at any moment and make another, while every remaining step of the first comes late. Each d_step is a transaction.
 * It also checks that no key is left once all of a client's calls have failed, even if their writes had no answer.
 */

#include "rules.pml"

mtype = {
	every_call_writes,    /* A call that finds its key in the queue writes it again. */
	grant_names_creation, /* It is granted only if that key has not been deleted since. */
	leave_names_write,    /* A call that fails deletes the key only if its own write was the last, */
	leave_spares_first,   /* and leaves a key that is first, unless it created that itself. */
	withdraw_write,       /* Otherwise it withdraws its write, and deletes the key */
	all_are_withdrawn,    /* only if every write since its creation has been withdrawn. */
	settle_voids          /* A write that has no receipt when its call looks for that is never made. */
}

/* Bounds: CALLS of client 0. Client 1 makes one. */

/* The store. A key that is absent has no revisions. */
byte revision, created[2], modified[2], version[2], withdrawn[2];

byte failed; /* the calls of client 0 that have taken their last steps */

/* A client holds the lock from the read that grants it, until it lets go or its lease ends. */
bool holds[2];

#define first(c) (created[c] && (!created[1 - c] || created[c] < created[1 - c]))

inline remove(c) { created[c] = 0; modified[c] = 0; version[c] = 0; withdrawn[c] = 0 }

inline write(c) {
	revision++;
	creator = !created[c];
	created[c] = (creator -> revision : created[c]);
	if
	:: creator || keeps(every_call_writes) -> modified[c] = revision; version[c]++
	:: else
	fi;
	place = created[c]; written = modified[c]
}

inline fail(c) { failed = failed + 1 - c; assert(failed < CALLS || !created[0]) }

proctype Call(bit c) {
	byte place, written;
	bool creator;
	if
	:: d_step { /* it finds no receipt, and then its write arrives */
		if
		:: !keeps(settle_voids) -> write(c)
		:: else
		fi;
		fail(c)
	   }
	:: d_step { write(c) }; /* it learns the revisions from the answer, or from the receipt */
	   if
	   :: d_step { first(c) && implies(keeps(grant_names_creation), created[c] == place); assert(!holds[1 - c]); holds[c] = true }
	   :: d_step {
		if
		:: implies(keeps(leave_names_write), modified[c] == written) && implies(keeps(leave_spares_first), creator || !first(c)) -> remove(c)
		:: else
		fi
	      };
	      d_step {
		if
		:: keeps(withdraw_write) && created[c] == place ->
			withdrawn[c]++;
			if
			:: implies(keeps(all_are_withdrawn), withdrawn[c] == version[c]) -> remove(c)
			:: else
			fi
		:: else
		fi;
		fail(c)
	      }
	   fi;
	   d_step { place = 0; written = 0; creator = false }
	fi
}

init {
	byte i;
	atomic { run Call(1); for (i : 1 .. CALLS) { run Call(0) } };
end:
	do /* an Unlock, a Resign, or the end of a lease */
	:: d_step { created[0]; holds[0] = false; remove(0) }
	:: d_step { created[1]; holds[1] = false; remove(1) }
	od
}
