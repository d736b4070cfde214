/*
 * Renewals of one of etcd's leases that only read, at the node that its timer names: the keeper. See ttl.pml for its keys.
 *
 * It checks that the lease does not expire within its TTL of the sending of a renewal that succeeds, that no renewal
 * succeeds which was sent after a revocation, and that a keeper does not end a lease while a renewal waits there.
 * The client renews at either node. A node may be paused between any two steps, may lose the answer to a write, and may
 * restart. Any reaper may suspect any keeper, and its writes may arrive late. Each d_step is a transaction, or a step
 * under one node's lock. Every time is kept as the ticks since it.
 */

#include "rules.pml"

mtype = {
	renewal_reads_timer,    /* A renewal that writes nothing has read the timer, */
	read_names_own_write,   /* and found the very version that its node remembers having written. */
	reaper_spares_kept,     /* Only its keeper seals a lease whose timer names one. */
	dismissal_rewrites,     /* Whoever takes the keeper's name out makes a new version, whose age starts afresh. */
	keeper_awaits_renewals, /* The keeper seals only while no renewal waits there, */
	keeper_counts_renewals, /* a TTL after the last one ended, */
	keeper_seals_own_write, /* and only the version that it remembers, */
	keeper_forgets_first    /* which it forgets before it sends the seal. */
}

/* Bounds: TTL, in ticks; WRITES of the timer. There are two nodes, 1 and 2. */

/* The store. The timer is its revision, or 0 once the lease is sealed. */
byte revision = 1, timer = 1, keeper;

/* The client: the ticks for which it may rely on its lease, and those that each renewal under way would give it. */
byte promised = TTL, offered[3];
bool expired;

/* Each node's memory: the version that it wrote, the ticks since a renewal ended, and whether one waits. */
byte written[3], quiet[3];
bool waiting[3];

/* The reaper of another node. */
byte seen, age;
bool seen_kept;

#define older(ticks) ticks = (ticks < TTL -> ticks + 1 : ticks)
#define less(ticks)  ticks = (ticks > 0 -> ticks - 1 : 0)

active proctype Time() {
	do
	:: d_step { less(promised); less(offered[1]); less(offered[2]); older(quiet[1]); older(quiet[2]); older(age) }
	od
}

inline seal(version) {
	if
	:: timer && timer == version -> assert(promised == 0); timer = 0; keeper = 0; expired = true
	:: else
	fi;
	version = 0
}

proctype Renewer(byte me) {
	bool late, ok;
	byte version;
end:
	do
	:: d_step { waiting[me] = true; offered[me] = TTL; late = !timer };
	   d_step {
		ok = (keeps(read_names_own_write) -> timer && timer == written[me] : keeper == me) ||
			!keeps(renewal_reads_timer) && written[me]
	   };
	   if
	   :: ok
	   :: d_step { timer && revision < WRITES; revision++; timer = revision; keeper = me; version = timer; ok = true }
	   :: d_step { timer && revision < WRITES; revision++; timer = revision; keeper = 0; ok = true } /* before finalize */
	   :: ok = false
	   fi;
	   if
	   :: d_step {
		ok; assert(!late && implies(expired, offered[me] == 0));
		promised = (timer -> max(promised, offered[me]) : promised);
		written[me] = max(written[me], version)
	      }
	   :: skip /* it fails, or the answer to its write is lost */
	   fi;
	   d_step {
		quiet[me] = (keeps(keeper_counts_renewals) || version -> 0 : quiet[me]);
		waiting[me] = false; offered[me] = 0; late = false; ok = false; version = 0
	   }
	:: d_step { written[me] = 0; quiet[me] = TTL } /* a restart */
	od
}

proctype Keeper(byte me) {
	byte version;
end:
	do
	:: d_step {
		keeper == me && quiet[me] == TTL && implies(keeps(keeper_awaits_renewals), !waiting[me]) &&
			implies(keeps(keeper_seals_own_write), timer == written[me]);
		assert(!waiting[me]);
		version = timer;
		written[me] = (keeps(keeper_forgets_first) -> 0 : written[me])
	   };
	   d_step { seal(version) }
	od
}

/* It suspects a keeper at any time. So does a node that finds its own name in a version that it does not remember. */
active proctype Dismisser() {
end:
	do
	:: d_step {
		keeper && revision < WRITES; keeper = 0;
		if
		:: keeps(dismissal_rewrites) -> revision++; timer = revision
		:: else
		fi
	   }
	od
}

active proctype Revoker() {
end:
	d_step { timer; promised = 0; timer = 0; keeper = 0 }
}

active proctype Watcher() {
end:
	do
	:: d_step { age = (seen == timer -> age : 0); seen = timer; seen_kept = keeper != 0 }
	od
}

active proctype Sealer() {
	byte version;
end:
	do
	:: d_step { seen && age == TTL && implies(keeps(reaper_spares_kept), !seen_kept); version = seen };
	   d_step { seal(version) }
	od
}

init { atomic { run Renewer(1); run Renewer(2); run Keeper(1); run Keeper(2) } }
