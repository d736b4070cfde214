/*
 * A leader with no lease answers a read at once, and is vouched for afterwards.
 *
 * It may have been deposed unawares. So its answer names the next entry that it will propose, and
 * counts only once that entry is stable. An entry can be committed long before it is stable, since a
 * reader may hold it up, and a later leader may be the one to stop waiting for that reader.
 *
 * An answer that counts must hold every entry that anybody had found stable when the read arrived.
 */

#include "rules.pml"

mtype = {
	applied_own_term,      /* A leader answers only once it has applied an entry of its own term, */
	wait_for_direct,       /* and the entries that another replica may find stable first. */
	proof_is_new,          /* Its proof is an entry that did not exist when the read arrived, */
	proof_is_stable,       /* which must become stable */
	proof_names_term,      /* as that very entry, and not another at its index. */
	own_term_before_stable /* No leader finds anything stable before it has committed an entry of its own. */
}

/* Bounds: ENTRIES, TERMS. */

typedef Plan { bit unused }
#define copy_plan(to, from) skip

#include "log.pml"

byte committed; /* the furthest entry that is */
byte stable;    /* the furthest that anybody has found stable */
byte direct;    /* the set of entries marked direct */
byte applied[TERMS]; /* by each leader, while it takes itself for one */

/* The read. */
bool answered;
byte proof_term, proof_index;

inline elect(e) {
	d_step {
		newest_term + 1 < TERMS && exists(e) && holds(e, committed);
		newest_term++;
		leader_log[newest_term] = e;
		printf("a node wins term %d with e%d\n", newest_term, e)
	}
}

inline commit(e) {
	d_step {
		exists(e) && e != committed && holds(e, committed) && entry[e].term == t && committable(t, e);
		committed = e;
		printf("the leader of term %d commits e%d\n", t, e)
	}
}

#define has_committed_its_own(e) (e != ROOT && exists(e) && entry[e].term == t && holds(committed, e))
#define is_established \
	(has_committed_its_own(1) || has_committed_its_own(2) || has_committed_its_own(3) || \
	 has_committed_its_own(ENTRIES - 1) || has_committed_its_own(ENTRIES))

/* A leader may have heard from the one before it that e is committed. */
inline find_stable(e) {
	d_step {
		t <= newest_term && exists(e) && holds(committed, e) && holds(leader_log[t], e) && !holds(applied[t], e) &&
		entry[e].term <= t && implies(keeps(own_term_before_stable), is_established);

		applied[t] = e;
		stable = (holds(stable, e) -> stable : e);
		printf("the leader of term %d finds e%d stable\n", t, e)
	}
}

inline replica_finds_stable(e) {
	d_step {
		has(direct, e) && holds(committed, e) && !holds(stable, e);
		stable = e;
		printf("a replica finds e%d stable\n", e)
	}
}

/* Only an answer that is out of date is worth following. */
inline answer() {
	d_step {
		!answered && t <= newest_term && !holds(applied[t], stable) &&
		implies(keeps(applied_own_term), entry[applied[t]].term == t) &&
		implies(keeps(wait_for_direct), (between(applied[t], leader_log[t]) & direct) == 0);

		answered = true;
		proof_term = t;
		proof_index = entry[leader_log[t]].index + keeps(proof_is_new);
		printf("the leader of term %d answers from e%d, with index %d as its proof\n", t, applied[t], proof_index)
	}
}

inline vouch(e) {
	d_step {
		answered && exists(e) && entry[e].index == proof_index &&
		implies(keeps(proof_names_term), entry[e].term == proof_term) &&
		implies(keeps(proof_is_stable), holds(stable, e));

		printf("e%d vouches for it\n", e);
		assert(false)
	}
}

active [TERMS] proctype Leader() {
	byte t = _pid;
	do
	:: atomic {
		t <= newest_term && room_in_log;
		propose(t);
		if
		:: direct = direct | only(newest_entry); printf("  marked direct\n")
		:: skip
		fi
	}
	:: ANY_ENTRY(commit)
	:: ANY_ENTRY(find_stable)
	:: answer()
	od
}

active proctype Others() {
	do
	:: ANY_ENTRY(elect)
	:: ANY_ENTRY(replica_finds_stable)
	:: ANY_ENTRY(vouch)
	od
}
