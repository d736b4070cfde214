/*
 * One of etcd's leases, as rows in a store whose transactions are serializable.
 *
 * It checks that a lease does not expire within its TTL of the sending of a grant or renewal that succeeds, that its
 * keys go together, and that none outlives it. The lease may be revoked and granted again under the same ID. A reaper
 * may be paused between any two steps, so its transactions arrive late, and may restart. Each d_step is a transaction.
 * A revocation deletes no key that its user may not write, and no key is left when a client hears of the end.
 * Every time is kept as the ticks since it.
 */

#include "rules.pml"

mtype = {
	renew_needs_timer,  /* A renewal rewrites the timer only if that is there, */
	attach_needs_gate,  /* and a put attaches a key only while the gate is. */
	count_from_seeing,  /* A reaper counts a timer's age from when it saw that version, */
	mark_covers_timer,  /* or from a stored mark whose revision is not below the timer's. */
	seal_names_timer,   /* It seals the lease only if the timer is still that version. */
	seal_names_index,   /* A user who may not write key 1 seals it only if that key's index row is as it was at the check. */
	attach_awaits_turn, /* No key is attached during that user's turn, so it cannot be starved. Anybody may end the turn. */
	seal_before_index,  /* The index is read only once the lease is sealed, */
	finish_names_grant, /* and is deleted only if the lease is still the same one, */
	delete_if_attached, /* with just those of its keys that are still attached. */
	finish_before_tell  /* A client is told that the lease has ended only once it is finished. */
}

/* Bounds: TTL, in ticks; WRITES of the timer. There are two keys. */

/* The store. A header or timer is its revision, or 0. The index and the attached keys are sets. */
byte revision, header, timer, index, attached;
bool gate, rewritten; /* the latter of key 1's index row, since the revoker's check */
bool turn;
byte mark, mark_age;

/* The client: the ticks for which it may rely on its lease. */
byte promised;

/* The reaper. */
byte seen, age;

active proctype Time() {
	do
	:: d_step { promised = (promised > 0 -> promised - 1 : 0); age = (age < TTL -> age + 1 : age) }
	od
}

inline attach(key) { d_step { (keeps(attach_needs_gate) -> gate : header) && implies(keeps(attach_awaits_turn), !turn); attached = attached | only(key); index = index | only(key); rewritten = rewritten || key } }

active proctype Client() {
end:
	do
	:: d_step { revision < WRITES && !header; revision++; header = revision; timer = revision; gate = true; promised = TTL }
	:: d_step { revision < WRITES && (keeps(renew_needs_timer) -> timer : header); revision++; timer = revision; promised = TTL }
	:: attach(0)
	:: attach(1)
	:: d_step { turn; turn = false }
	:: d_step { attached = attached & only(1) }           /* a put with no lease */
	:: d_step { header; promised = 0; gate = false; timer = 0 } /* a revocation, which anybody may finish */
	:: d_step { (keeps(finish_before_tell) -> !header : !gate); assert(!attached) } /* "lease not found" */
	od
}

active proctype Revoker() {
end:
	do
	:: if
	   :: d_step { !has(attached, 1); rewritten = false }
	   :: d_step { !has(attached, 1); rewritten = false; turn = true }
	   fi;
	   d_step {
		assert(!turn || !rewritten);
		turn = false;
		if
		:: header && implies(keeps(seal_names_index), !rewritten) -> assert(!has(attached, 1)); promised = 0; gate = false; timer = 0
		:: else
		fi
	   }
	od
}

active proctype Watcher() {
	do
	:: d_step { seen != timer; seen = timer; age = (keeps(count_from_seeing) -> 0 : age) }
	:: d_step { mark = seen; mark_age = age }
	:: d_step { seen = timer; age = (implies(keeps(mark_covers_timer), timer <= mark) -> mark_age : 0) } /* a restart */
	od
}

active proctype Sealer() {
	byte expired;
end:
	do
	:: d_step { seen && age == TTL; expired = seen };
	   d_step {
		if
		:: timer && implies(keeps(seal_names_timer), timer == expired) -> assert(promised == 0); gate = false; timer = 0
		:: else
		fi;
		expired = 0
	   }
	od
}

active [2] proctype Finisher() {
	byte grant, listed;
end:
	do
	:: d_step { header && implies(keeps(seal_before_index), !gate); grant = header; listed = index & attached };
	   d_step {
		if
		:: header && !gate && implies(keeps(finish_names_grant), header == grant) ->
			listed = (keeps(delete_if_attached) -> listed & attached : listed);
			assert(promised == 0 && listed == attached);
			attached = 0; index = 0; header = 0
		:: else
		fi;
		grant = 0; listed = 0
	   }
	od
}
