/*
 * A closing outlives its leader, whatever the clocks say.
 *
 * If a replica may treat a revision as closed for a key, then every write of that key that is ever
 * committed at or below the revision, in this group or in one that inherits the key, is in its log.
 *
 * One revision stands for all, and one closing of it. So a stamp, a ceiling or a bound is one bit:
 * high if it is past that revision, and otherwise low. Clocks are arbitrary, so a leader may close
 * it at any time, and stamps low whenever no rule forbids that. Every entry counts as a write.
 *
 * Each term's leader is a node of its own. A voter either grants a session a high ceiling or
 * reports a low one, and never both, which is what ceiling.pml checks.
 */

#include "rules.pml"

mtype = {
	stamp_above_closing,    /* A leader stamps above what it has closed, */
	stamp_above_log,        /* and above its log. */
	lead_committed,         /* It closes only once its Lead is committed, */
	ceiling_by_majority,    /* up to a ceiling from a majority of the voters */
	ceiling_of_outgoing,    /* and of the outgoing voters, */
	ceiling_under_applied,  /* under its applied plan */
	ceiling_under_tail,     /* and each plan in its tail. */
	ask_last_lead,          /* A new leader finds the last Lead in its log, committed or not, */
	wait_for_bound,         /* and stamps nothing until it has a bound, and then above that. */
	step_down_to_tell,      /* A predecessor tells its bound only when it has stepped down, */
	told_by_that_boot,      /* in the boot that the Lead names, */
	told_for_this_term,     /* and in answer to this leader. */
	revoke_by_half,         /* Otherwise half of the voters, or of the outgoing voters, */
	revoke_by_newest_plan,  /* of the newest plan in the log */
	refuse_when_reporting,  /* say what they have granted and grant no more, */
	refuse_older_sessions,  /* to that session or an older one. */
	farewell_below_ceiling, /* A leader that hands over makes a last closing within its ceiling, */
	stamp_above_farewell,   /* logs a Lead that names nobody above that, */
	stop_at_handover,       /* and closes nothing more */
	resume_when_committed,  /* until another Lead of its own is committed. */
	hold_position_now,      /* A replica uses a closing only while its log has the position, */
	position_names_term,    /* in that very term, */
	applied_in_that_term,   /* or it has applied past it and is still in that term, */
	unused_while_frozen,    /* and not while it is frozen. */
	split_is_a_write,       /* A split in the tail holds up reads at or above its stamp, */
	freeze_is_a_write,      /* and so does a freeze, */
	freeze_closes,          /* whose stamp is the last that the group closes. */
	split_passes_closed,    /* The right half of a split starts from the closed revision, */
	split_names_nobody,     /* and with no closer. */
	merge_takes_closed      /* A merge takes the frozen group's closed revision. */
}

/*
 * Bounds: ENTRIES, TERMS, and WITH, a sum of these parts. With `newborn` the group is the right half
 * of a split, and otherwise it starts with a committed Lead. With `incoming_only` a new leader never
 * asks the outgoing voters.
 */
#define sessions      1
#define handovers     2
#define changes       4
#define reshapes      8
#define newborn       16
#define incoming_only 32
#define with(part)    (((WITH) & part) != 0)

#define NODES 3
#define change_through_joint 255 /* always kept here; voters.pml shows why */
#include "joint.pml"

/* The group's state after an entry. */
typedef Plan {
	Config   config;
	unsigned closer  : 2; /* the term of the last Lead, */
	unsigned session : 2; /* and the session that it names, or 0 for nobody */
	bit      closed;      /* is high */
	bit      frozen;
	bit      split        /* the key has gone to the right half */
}

inline copy_plan(to, from) {
	copy_config(to.config, from.config);
	to.closer = from.closer;
	to.session = from.session;
	to.closed = from.closed;
	to.frozen = from.frozen;
	to.split = from.split
}

#include "log.pml"

byte committed; /* the furthest entry that is */

/* Sets of entries. */
byte high;
byte writes;    /* those that find the key here and not frozen */
byte reshaping; /* plans, splits, freezes and thaws */
byte holding;   /* splits and freezes that hold up reads */
bool declined;  /* the last freeze will never be merged */

/* Sets of terms. */
byte bounded = 1; /* the leader has its bound, or needs none */
byte floor;       /* its next stamp is high */
byte stopped;     /* it has stepped down or crashed */
byte resumed;     /* it has handed over in vain */
byte told_low;    /* somebody has told it a low bound */
bool unborn;      /* the first leader has yet to apply the split */

byte session[TERMS]; /* in which each leader closes, or 0 */
byte lead[TERMS];    /* its last Lead */
byte refusing[2 * TERMS]; /* for each of its two sessions, the voters that have reported a low ceiling */
#define refusers(t, s) refusing[2 * (t) + (s) - 1]

/* The closing. */
bool made;
byte position, grantors, made_in;

#define last      leader_log[t]
#define leads     (t <= newest_term && !has(stopped, t) && !(t == 0 && unborn))
#define may_stamp (leads && has(bounded, t) && room_in_log)
/* A leader is least careful when it has applied all that it can. */
#define applied   last_of(entry[last].path & entry[committed].path)
#define tail      between(committed, last)

/* ---- Raft ---- */

inline elect(e) {
	d_step {
		t == newest_term + 1 && exists(e) && holds(e, committed);
		newest_term++;
		last = e;
		floor = floor | (keeps(stamp_above_log) && (plan_after(committed).closed || (tail & high) != 0)) << t;
		printf("term %d is won with e%d\n", t, e)
	}
}

inline commit(e) {
	d_step {
		leads && exists(e) && e != committed && holds(e, committed) && committable(t, e);
		committed = e;
		printf("the leader of term %d commits e%d\n", t, e)
	}
}

/* ---- Stamps ---- */

inline stamp() {
	propose(t);
	high = high | has(floor, t) << newest_entry;
	writes = writes | (!proposed.plan.frozen && !proposed.plan.split) << newest_entry;
	proposed.plan.closed = proposed.plan.closed || has(floor, t) && !proposed.plan.frozen;
	printf("  high: %d\n", has(floor, t))
}

inline name(s) {
	stamp();
	proposed.plan.closer = t;
	proposed.plan.session = s;
	lead[t] = newest_entry;
	printf("  a Lead, for session %d\n", s)
}

#define has_lead    (lead[t] != ROOT || t == 0 && plan_after(ROOT).session != 0)
#define own_session plan_after(lead[t]).session
#define may_reshape (may_stamp && has_lead && (tail & reshaping) == 0 && !plan_after(last).split)

inline reshape() {
	stamp();
	reshaping = reshaping | only(newest_entry)
}

/* ---- Closings ---- */

#define enough_of(all) (keeps(ceiling_by_majority) -> majority(nodes, all) : half(nodes, all))
#define grant_under(e) \
	(enough_of(plan_after(e).config.voters) && \
	 (!keeps(ceiling_of_outgoing) || plan_after(e).config.outgoing == 0 || enough_of(plan_after(e).config.outgoing)))

/* There is at most one plan in a tail. */
#define within_ceiling \
	((nodes & refusers(t, session[t])) == 0 && \
	 implies(keeps(ceiling_under_applied), grant_under(applied)) && implies(keeps(ceiling_under_tail), grant_under(last)))

inline close(raises_floor) {
	made = true;
	position = last;
	grantors = nodes;
	made_in = session[t];
	floor = floor | raises_floor << t;
	printf("the leader of term %d closes at e%d, in session %d, granted by 0x%x\n", t, last, session[t], nodes)
}

/* With three voters who never change, two pairs stand for all. */
inline choose_nodes() {
#if with(changes)
	if
	:: nodes = 1 :: nodes = 2 :: nodes = 3 :: nodes = 4 :: nodes = 5 :: nodes = 6 :: nodes = 7
	fi
#else
	if
	:: nodes = 3 :: nodes = 6
	fi
#endif
}

/* ---- The predecessor ---- */

#define found       plan_after((keeps(ask_last_lead) -> last : applied))
#define asking      (leads && !has(bounded, t))
#define it_closed   (made && entry[position].term == found.closer)
#define asked       plan_after((keeps(revoke_by_newest_plan) -> last : ROOT)).config
#define half_of(all) (all != 0 && (keeps(revoke_by_half) -> half(nodes, all) : (nodes & all) != 0))
#define covers(s)   (s == found.session || keeps(refuse_older_sessions) && s < found.session)

#define take_bound(is_high) \
	bounded = bounded | only(t); \
	floor = floor | (is_high) << t; \
	printf("the leader of term %d has a bound; high: %d\n", t, is_high)

inline be_told() {
	printf("the leader of term %d tells its bound\n", found.closer);
	take_bound(it_closed);
	told_low = told_low | (!keeps(told_for_this_term) && !it_closed) << t;
	/* A node with no replica yet has nothing to step down from. */
	stopped = stopped | (keeps(step_down_to_tell) && !(found.closer == 0 && unborn)) << found.closer
}

inline revoke() {
	printf("nodes 0x%x report on session %d of term %d\n", nodes, found.session, found.closer);
	if
	:: it_closed && covers(made_in) && (nodes & grantors) != 0 -> take_bound(1)
	:: else ->
		take_bound(0);
		nodes = (keeps(refuse_when_reporting) -> nodes : 0);
		refusers(found.closer, 1) = refusers(found.closer, 1) | (covers(1) -> nodes : 0);
		refusers(found.closer, 2) = refusers(found.closer, 2) | (with(sessions) && covers(2) -> nodes : 0)
	fi
}

/* ---- A replica, which may have any log, and have applied any part of it that is committed ---- */

#define as_far(e)   (entry[e].index >= entry[position].index)
#define in_log      (!keeps(hold_position_now) || (keeps(position_names_term) -> holds(log, position) : as_far(log)))
#define in_term     implies(keeps(applied_in_that_term), entry[state].term == entry[position].term)
#define has_closing \
	(made && implies(keeps(unused_while_frozen), !plan_after(state).frozen) && (as_far(state) -> in_term : in_log))
#define serves \
	(!plan_after(state).split && (plan_after(state).closed || has_closing) && (between(state, log) & holding & ~high) == 0)

/* The group that inherits the key is this same model, starting from the closed revision that it is given. */
#define moved last_of(entry[committed].path & reshaping)
#define heir_stamps_low \
	(plan_after(committed).split && !(keeps(split_passes_closed) && plan_after(moved).closed) || \
	 plan_after(committed).frozen && !declined && !(keeps(merge_takes_closed) && plan_after(moved).closed))

#define missed (between(log, committed) & writes & ~high)

inline check_replicas() {
	for (log : 0 .. newest_entry) {
		for (state : 0 .. log) {
			if
			:: holds(log, state) && holds(committed, state) && (missed != 0 || heir_stamps_low) && serves ->
				printf("a replica with e%d, applied to e%d, serves the revision, and misses 0x%x or the heir's writes\n",
					log, state, missed);
				assert(false)
			:: else
			fi
		}
	}
	log = 0; state = 0
}

/* ---- Everything that can happen ---- */

proctype Leader(byte t) {
	byte nodes;
	do
	:: ANY_ENTRY(elect)
	:: ANY_ENTRY(commit)

	:: d_step { asking && (found.session == 0 || !keeps(wait_for_bound)); take_bound(0) }
	:: d_step { asking && found.session != 0; be_told() }
	:: d_step { /* a later boot knows of no closings */
		asking && found.session != 0 && !keeps(told_by_that_boot);
		stopped = stopped | only(found.closer);
		take_bound(0)
	}
	:: d_step { asking && (told_low & only(found.closer) - 1) != 0; take_bound(0) } /* what that node told an earlier leader */
	:: atomic {
		asking && found.session != 0;
		choose_nodes();
		d_step {
			if
			:: half_of(asked.voters) || !with(incoming_only) && half_of(asked.outgoing) -> revoke()
			:: else
			fi;
			nodes = 0
		}
	}

	:: d_step { may_stamp && (!has_lead || own_session == 0); name(1) }
	:: d_step { with(sessions) && may_stamp && has_lead && own_session == 1; name(2) }
	:: d_step {
		leads && has_lead && own_session != 0 && session[t] != own_session &&
		(holds(committed, lead[t]) || !(has(resumed, t) -> keeps(resume_when_committed) : keeps(lead_committed)));
		session[t] = own_session
	}
	:: d_step { may_stamp && has_lead; stamp() }
	:: atomic {
		leads && session[t] != 0 && !made;
		choose_nodes();
		d_step {
			if
			:: within_ceiling -> close(keeps(stamp_above_closing))
			:: else
			fi;
			nodes = 0
		}
	}
#if with(handovers)
	:: atomic {
		may_stamp && has_lead && own_session != 0;
		if
		:: session[t] != 0 && !made -> choose_nodes()
		:: skip
		fi;
		d_step {
			if
			:: nodes != 0 && (within_ceiling || !keeps(farewell_below_ceiling)) -> close(keeps(stamp_above_farewell))
			:: else
			fi;
			name(0);
			session[t] = (keeps(stop_at_handover) -> 0 : session[t]);
			resumed = resumed | !keeps(resume_when_committed) << t;
			nodes = 0
		}
	}
#endif
#if with(changes)
	:: atomic { may_reshape; d_step { reshape() }; change_config(proposed.plan.config) }
#endif
#if with(reshapes)
	:: d_step {
		may_reshape && !plan_after(last).frozen;
		reshape();
		proposed.plan.split = true;
		holding = holding | keeps(split_is_a_write) << newest_entry;
		printf("  a split\n")
	}
	:: d_step {
		may_reshape && !plan_after(last).frozen && !declined;
		reshape();
		proposed.plan.frozen = true;
		proposed.plan.closed = (keeps(freeze_closes) -> proposed.plan.closed : plan_before(newest_entry).closed);
		holding = holding | keeps(freeze_is_a_write) << newest_entry;
		printf("  a freeze\n")
	}
	:: d_step {
		may_reshape && plan_after(last).frozen;
		reshape();
		declined = true;
		proposed.plan.frozen = false;
		proposed.plan.closed = proposed.plan.closed || has(floor, t);
		printf("  a thaw\n")
	}
#endif
	od
}

init {
	byte log, state;
	atomic {
		unborn = with(newborn);
		entry[ROOT].plan.session = !with(newborn) || !keeps(split_names_nobody);
		session[0] = entry[ROOT].plan.session;
		for (log : 0 .. TERMS - 1) {
			run Leader(log)
		}
		log = 0
	}
	do
	:: d_step { unborn; unborn = false; printf("the first leader applies the split\n") }
	:: d_step { check_replicas() }
	od
}
