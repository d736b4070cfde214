/*
 * The server's Lock and Campaign: a queue of keys, in a store whose transactions are serializable.
 *
 * It checks that two clients never both hold the lock. Each client has one lease, and so one key. It may give up a call
 * at any moment and make another, while every remaining step of the first comes late. Each d_step is a transaction.
 * It also checks that no key is left once all of a client's calls have failed, even if their writes had no answer.
 * Client 0 may also give up an Unlock or Resign, and ask again. It ignores the grants of calls that overlap that one.
 */

#include "rules.pml"

mtype = {
	every_call_writes,    /* A call that finds its key in the queue writes it again. */
	grant_names_creation, /* It is granted only if that key has not been deleted since. */
	leave_names_write,    /* A call that fails deletes the key only if its own write was the last, */
	leave_spares_first,   /* and leaves a key that is first, unless it created that itself. */
	withdraw_write,       /* Otherwise it withdraws its write, and deletes the key */
	all_are_withdrawn,    /* only if every write since its creation has been withdrawn. */
	settle_voids,         /* A write that has no receipt when its call looks for that is never made. */
	unlock_names_write,   /* An Unlock deletes the key only if it is as the call has read it, */
	unlock_needs_caller   /* and only if its caller was still waiting after that read. */
}

/* Bounds: CALLS of client 0. Client 1 makes one. UNLOCKS, 0 or 1, that may come late. */

/* The store. A key that is absent has no revisions. */
byte revision, created[2], modified[2], version[2], withdrawn[2];

byte failed; /* the calls of client 0 that have taken their last steps */

/* A client holds the lock from the read that grants it, until it lets go or its lease ends. */
bool holds[2];

/* Client 0's Unlock, as the client sees it. */
#define UNSENT  0
#define AWAITED 1
#define ENDED   2
byte unlock;

#define first(c) (created[c] && (!created[1 - c] || created[c] < created[1 - c]))

#define heeded(c) (c == 1 || began == unlock && unlock != AWAITED)

inline remove(c) { created[c] = 0; modified[c] = 0; version[c] = 0; withdrawn[c] = 0 }

inline write(c) {
	revision++;
	creator = !created[c];
	created[c] = (creator -> revision : created[c]);
	if
	:: creator || keeps(every_call_writes) -> modified[c] = revision; version[c]++
	:: else
	fi;
	place = created[c]; written = modified[c]; began = unlock
}

inline fail(c) { failed = failed + 1 - c; assert(failed < CALLS || !created[0]) }

proctype Call(bit c) {
	byte place, written, began;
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
	   :: d_step { first(c) && implies(keeps(grant_names_creation), created[c] == place); assert(!holds[1 - c]); holds[c] = holds[c] || heeded(c) }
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
	   d_step { place = 0; written = 0; began = 0; creator = false }
	fi
}

proctype Unlock() {
	byte seen;
end:
	d_step { UNLOCKS > 0 && holds[0]; holds[0] = false; unlock = AWAITED };
	seen = modified[0];
	if
	:: implies(keeps(unlock_needs_caller), unlock == AWAITED) ->
		d_step {
			if
			:: implies(keeps(unlock_names_write), modified[0] == seen) -> remove(0)
			:: else
			fi;
			seen = 0
		}
	:: else -> seen = 0
	fi
}

init {
	byte i;
	atomic { run Unlock(); run Call(1); for (i : 1 .. CALLS) { run Call(0) } };
end:
	do
	:: d_step { unlock == AWAITED; unlock = ENDED }
	/* An Unlock or a Resign that is answered, or the end of a lease. */
	:: d_step { created[0]; holds[0] = false; remove(0) }
	:: d_step { created[1]; holds[1] = false; remove(1) }
	od
}
