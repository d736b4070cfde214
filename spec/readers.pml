/*
 * Leased reads, while plans, leaders and sessions change.
 *
 * The model follows one node, "we", that leaders add as a reader, remove and add again. Other
 * readers could only delay stability, so they are left out, and whatever anybody finds stable
 * counts as shown to a client at once. A read must return every write that was stable when it
 * arrived.
 *
 * There are no channels. We may take any part of any leader's log at any time, and a leader may act
 * on anything that we ever said, which covers every delay, loss, duplicate and reordering.
 */

#include "rules.pml"

mtype = {
	/* An entry is stable when */
	stable_is_committed,     /* it is committed, */
	stable_in_order,         /* the one before it is stable, */
	plan_before_governs,     /* and each reader of the plan before it, not after, */
	wait_for_readers,        /* has acked it */
	ack_in_this_term,        /* to this leader, */
	release_names_epoch,     /* or has released that very reader */
	release_stable_readers,  /* when asked about a reader of a stable plan, */
	evict_by_half,           /* or has been evicted by at least half */
	evict_by_that_plan,      /* of that plan's replicas. */

	/* A reader answers only if */
	start_late,              /* its applied plan names it */
	plan_names_session,      /* in its present session, */
	stop_early,              /* and so does every plan in its tail, */
	honour_release,          /* it has not released, */
	hold_lease,              /* the replicas grant, */
	hold_by_majority,        /* more than half of them, */
	lease_for_every_plan,    /* in each of those plans, */
	clock_after_arrival,     /* at an instant after the request arrived, */
	wait_for_tail,           /* and it has waited for the writes in its tail. */

	/* A leader skips its tail only if */
	leader_applied_own_term, /* it has applied an entry of its own term, */
	leader_waits_for_stable, /* never the part that it has told anyone is stable, */
	leader_waits_for_direct, /* nor the part up to the last direct entry. */

	/* Any replica may find an entry stable from direct acks, if */
	direct_is_marked,        /* the entry is marked direct, */
	direct_same_plan,        /* no plan comes between it and the replica's applied state, */
	direct_every_reader,     /* and every reader has acked it in its term. */

	/* A node that forgets */
	restart_ends_session,     /* by restarting takes a new session; */
	drop_without_later_plan,  /* by dropping its replica has no later plan in its log, */
	release_outlives_replica, /* remembers what it released, */
	drop_leaves_tombstone     /* and takes no snapshot from before the drop. */
}

/* Bounds: ENTRIES, TERMS, SESSIONS, and WITH, the sum of the parts below that a run includes. */

#define releases 1
#define moves    2 /* of the other replicas */
#define directs  4
#define drops    8 /* of our replica */
#define with(part) ((WITH) & part)

/* A run starts with three replicas, unless it gives REPLICAS. */
#ifndef REPLICAS
#define REPLICAS 3
#endif
#if REPLICAS == 4
#define FIRST_REPLICAS 15
#else
#define FIRST_REPLICAS 7
#endif

typedef Plan {
	byte epoch;
	byte replicas = FIRST_REPLICAS; /* we are node 0, and nodes 1 to 3 come and go */
	byte session = 1;           /* in which we are a reader; 0 if we are not one */
	byte since                  /* the epoch that added us */
}

inline copy_plan(to, from) {
	to.epoch = from.epoch;
	to.replicas = from.replicas;
	to.session = from.session;
	to.since = from.since
}

#include "log.pml"

byte writes; /* the set of entries that write the key */
byte direct; /* the set of entries marked direct */
byte stable; /* the furthest entry that anybody has found stable */

/* Our state. */
byte term, log, applied;
bool leading;
byte session = 1;
byte released;  /* we do not read under a since-epoch below this; lost in a restart */
bool dropped;   /* we have no replica */
byte tombstone; /* we take no snapshot of an epoch below this */

/* The read that we are serving. */
byte owed;             /* the last write that was stable when it arrived; ROOT if there is no read */
byte awaited;          /* the entry that it waits for */
byte evictors_earlier; /* used only without clock_after_arrival */

inline end_read() {
	owed = ROOT; awaited = ROOT
}

/* What has been said. */
byte promised; /* the highest `released` that we ever announced */
byte evictors; /* the replicas that have refused our session, and whose grants ran out */

/* ---- Leaders ---- */

#define we_lead(t) (leading && term == t)

inline elect_another(e) {
	d_step {
		newest_term + 1 < TERMS && exists(e) && holds(e, stable);
		newest_term++;
		leader_log[newest_term] = e;
		printf("another node wins term %d with e%d\n", newest_term, e)
	}
}

inline elect_us() {
	d_step {
		newest_term + 1 < TERMS && !dropped && holds(log, stable);
		newest_term++;
		leader_log[newest_term] = log;
		term = newest_term;
		leading = true;
		printf("we win term %d with e%d\n", term, log)
	}
}

/* A leader may change the plan at any time: leased reads do not need one change in flight. */
inline change_plan() {
	proposed.plan.epoch++;
	if
	:: proposed.plan.session != 0 -> proposed.plan.session = 0; proposed.plan.since = 0
	:: proposed.plan.session = session; proposed.plan.since = proposed.plan.epoch
	:: with(moves) -> proposed.plan.replicas = proposed.plan.replicas ^ only(1)
	:: with(moves) -> proposed.plan.replicas = proposed.plan.replicas ^ only(2)
	:: with(moves) -> proposed.plan.replicas = proposed.plan.replicas ^ only(3)
	fi;
	printf("  a plan: replicas 0x%x, and we read in session %d since epoch %d\n",
	       proposed.plan.replicas, proposed.plan.session, proposed.plan.since)
}

inline propose_anything(t) {
	atomic {
		t <= newest_term && room_in_log;
		propose(t);
		log = (we_lead(t) -> newest_entry : log);
		if
		:: change_plan()
		:: if
		   :: writes = writes | only(newest_entry); printf("  a write\n")
		   :: skip /* another key's write, or a new leader's empty entry */
		   fi;
		   if
		   :: with(directs) -> direct = direct | only(newest_entry); printf("  marked direct\n")
		   :: skip
		   fi
		fi
	}
}

/* ---- Stability ---- */

/* An ack that could be used late could have been used at once, which is worse for us. */
#define acked_in(t, e) (holds(log, e) && implies(keeps(ack_in_this_term), term >= t))

#define has_released(p) (promised > (keeps(release_names_epoch) -> p.since : 0))

#define governing(e) entry[(keeps(plan_before_governs) -> entry[e].parent : e)].plan

/* A reader of an earlier session holds up nothing: we have said that it ended. */
#define held_up(e) \
	(keeps(wait_for_readers) && governing(e).session == session && \
	 !acked_in(t, e) && !has_released(governing(e)))

#define beyond_stable(e) (exists(e) && e != stable && holds(e, stable))
#define comes_next(e) \
	(t <= newest_term && beyond_stable(e) && holds(leader_log[t], e) && \
	 implies(keeps(stable_in_order), entry[e].parent == stable) && \
	 implies(keeps(stable_is_committed), committable(t, e)))

/* Waiting for what we announce is the same as applying it first. */
inline announce(e) {
	stable = e;
	applied = (we_lead(t) && keeps(leader_waits_for_stable) -> e : applied);
	printf("the leader of term %d finds e%d stable\n", t, e)
}

inline leader_finds_stable(e) {
	d_step { comes_next(e) && !held_up(e); announce(e) }
}

#define electorate(e) (keeps(evict_by_that_plan) -> governing(e).replicas : plan_after(leader_log[t]).replicas)

/* Without the rule, one fewer will do. */
#define enough_to_evict(e) \
	(2 * (count(refusing) + !keeps(evict_by_half)) >= count(electorate(e)) && refusing != 0)
#define more_than_enough(e) (2 * (count(refusing) - 1) >= count(electorate(e)))

/* Evicting any sooner than this, or by more replicas, would only stop us from reading. */
inline leader_evicts_us(e) {
	atomic {
		comes_next(e) && held_up(e);
		select (refusing : 1 .. 7);
		refusing = refusing << 1 & electorate(e);
		if
		:: enough_to_evict(e) && !more_than_enough(e) ->
			evictors = evictors | refusing;
			printf("replicas 0x%x evict us\n", refusing);
			announce(e)
		:: else
		fi;
		refusing = 0
	}
}

/* voters.pml checks that a majority's direct acks prove e committed. */
inline replica_finds_stable(e) {
	d_step {
		with(directs) && beyond_stable(e) && committable(entry[e].term, e) &&
		implies(keeps(direct_is_marked), has(direct, e)) &&
		implies(keeps(direct_same_plan), plan_after(e).epoch == plan_after(stable).epoch) &&
		implies(keeps(direct_every_reader) && plan_after(stable).session != 0, acked_in(entry[e].term, e));

		stable = e;
		printf("a replica finds e%d stable\n", e)
	}
}

/* ---- Our replica ---- */

inline receive_entries(e) {
	d_step {
		t <= newest_term && exists(e) && holds(leader_log[t], e) && !dropped &&
		(t > term || t == term && !holds(log, e));

		term = t;
		leading = false;
		follow(log, e);
		printf("we take e%d in term %d\n", e, t)
	}
}

inline apply(e) {
	d_step {
		!dropped && exists(e) && entry[e].parent == applied && e != ROOT && holds(stable, e) && holds(log, e);
		applied = e;
		printf("we apply e%d\n", e)
	}
}

/* Some leader asked, at some time, about the reader in the plan after e. */
inline release(e) {
	d_step {
		with(releases) && exists(e) && plan_after(e).session != 0 && released <= plan_after(e).since &&
		implies(keeps(release_stable_readers), holds(stable, e));

		released = plan_after(e).since + 1;
		promised = max(promised, released);
		printf("we release since-epoch %d\n", released - 1)
	}
}

inline next_session() {
	session++; evictors = 0;
	printf("our session is %d\n", session)
}

/* A restart may lose any part of the log, acked or not: only Raft needs it to be durable. */
inline restart(e) {
	d_step {
		session < SESSIONS && exists(e) && holds(log, e);
		if
		:: keeps(restart_ends_session) -> next_session()
		:: else
		fi;
		log = e;
		applied = ROOT;
		leading = false;
		released = 0;
		end_read();
		printf("we restart with e%d\n", e)
	}
}

inline begin_new_session() {
	d_step { session < SESSIONS; next_session() }
}

inline drop_replica() {
	d_step {
		with(drops) && !dropped && plan_after(applied).session == 0 &&
		implies(keeps(drop_without_later_plan), plan_after(log).epoch == plan_after(applied).epoch);

		tombstone = (keeps(drop_leaves_tombstone) -> plan_after(applied).epoch + 1 : 0);
		dropped = true;
		leading = false;
		term = 0; log = ROOT; applied = ROOT;
		released = (keeps(release_outlives_replica) -> released : 0);
		end_read();
		printf("we drop our replica\n")
	}
}

/* The snapshot may have been on its way for any length of time. */
inline install_snapshot(e) {
	d_step {
		dropped && exists(e) && holds(stable, e) && plan_after(e).epoch >= tombstone;
		dropped = false;
		term = entry[e].term; log = e; applied = e;
		printf("we install a snapshot of e%d\n", e)
	}
}

/* ---- A read ---- */

#define tail       between(applied, log)
#define last_write last_of(entry[stable].path & writes)

#define as_reader   entry[(keeps(start_late) -> applied : log)].plan
#define names_us(p) (p.session == as_reader.session && p.since == as_reader.since)

/* lease.pml checks that we never count an evictor's grant. Any other replica's may be live. */
#define granting  ~(keeps(clock_after_arrival) -> evictors : evictors_earlier)
#define leased(p) \
	implies(keeps(hold_lease), \
		(keeps(hold_by_majority) -> majority(granting, p.replicas) : half(granting, p.replicas)))

#define skips_tail   (leading && implies(keeps(leader_applied_own_term), entry[applied].term == term))
#define up_to_direct (keeps(leader_waits_for_direct) -> entry[last_of(tail & direct)].path : 0)

inline read_clock_too_early() {
	d_step { !keeps(clock_after_arrival); evictors_earlier = evictors }
}

/* Only a read that our applied state would answer wrongly is worth following. */
inline begin_read() {
	d_step {
		owed == ROOT && !dropped && !holds(applied, last_write);

		allowed = as_reader.session != 0 && leased(as_reader) &&
			implies(keeps(plan_names_session), as_reader.session == session) &&
			implies(keeps(honour_release), as_reader.since >= released);
		for (i : 1 .. ENTRIES) {
			allowed = allowed && implies(has(tail, i),
				implies(keeps(stop_early), names_us(plan_after(i))) &&
				implies(keeps(lease_for_every_plan), leased(plan_after(i))))
		}

		i = (keeps(wait_for_tail) -> tail & writes : 0);
		i = (skips_tail -> i & up_to_direct : i);
		if
		:: allowed -> owed = last_write; awaited = last_of(i); printf("a read waits for e%d\n", awaited)
		:: else /* the read goes elsewhere */
		fi;
		i = 0; allowed = false
	}
}

inline answer_read() {
	d_step {
		owed != ROOT && passed(applied, awaited);
		printf("we answer from e%d, and owe e%d\n", applied, owed);
		assert(holds(applied, owed));
		end_read()
	}
}

/* ---- Everything that can happen ---- */

active [TERMS] proctype Leader() {
	byte t = _pid, refusing;
	do
	:: propose_anything(t)
	:: ANY_ENTRY(leader_finds_stable)
	:: ANY_ENTRY(leader_evicts_us)
	:: ANY_ENTRY(receive_entries)
	od
}

active proctype Replicas() {
	do
	:: ANY_ENTRY(elect_another)
	:: ANY_ENTRY(replica_finds_stable)
	od
}

active proctype We() {
	byte i;
	bool allowed;
	do
	:: elect_us()
	:: ANY_ENTRY(apply)
	:: ANY_ENTRY(release)
	:: begin_new_session()
	:: ANY_ENTRY(restart)
	:: drop_replica()
	:: ANY_ENTRY(install_snapshot)
	:: read_clock_too_early()
	:: begin_read()
	:: answer_read()
	od
}
