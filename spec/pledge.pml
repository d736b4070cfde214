/*
 * No read is stale, though its reader's pledges stand in for acknowledgements.
 *
 * One reader follows a log of writes, plans and a new leader's first entry. Plans turn pledges on and off, and change its
 * reach. It restarts, and is added again. Its reads go through its loop or by its permit, and may wait for any time. If
 * LEADS, it leads the first term, and is deposed without knowing it.
 *
 * That a pledge covers no more than its boot's line is `flight`'s claim, and that closings hold is `closing`'s. An entry's
 * stamp is its index, so a log has closed just what it holds. A status query is a read whose write is a prepare record.
 */

#include "rules.pml"

mtype = {
	plan_is_pledged,      /* A pledge counts only under a plan that says so, */
	reach_of_that_plan,   /* with the reach of the plan in force before the entry, */
	pledge_names_session, /* and for the sessions of the boot that made it. */
	plans_need_acks,      /* It covers no change of plan, */
	terms_need_acks,      /* no leader's first entry, */
	only_this_term,       /* and no entry of an earlier term. */
	leader_needs_ack,     /* Nor does a leader's own count. */
	gate_on_the_loop,     /* A read waits until its line is closed, on the loop */
	gate_by_permit,       /* and off it, */
	publish_then_pledge,  /* where it finds every pledge that has left the node. */
	reach_when_applied,   /* It adds the longest reach of the applied plan */
	reach_in_the_tail,    /* and of those in the tail. */
	gate_before_barrier   /* Only then does it look for the writes that it must apply. */
}

/* Bounds: ENTRIES (at most 4); LEADS; and PERMIT, which says that reads go by that and not through the loop. */

#define WRITE 1
#define PLAN  2
#define LEAD  3

/* The log. terms and names are those of the plan in force after each entry: 0 for no pledges, or else 1 + the reach. */
byte last, stable, lead;
byte kind[5], terms[5];
bit names[5];

/* The reader. marked and shown_line are what its permit has. */
byte logged, applied, marked, line, shown_line;
bit session;
bool leads = LEADS;

/* The most that the others can have heard from it. A deposed leader has acknowledged nothing in the new term. */
byte last_boots_line;
#define acked   (leads && lead > 0 -> 0 : marked)
#define covered max((keeps(publish_then_pledge) -> shown_line : line), last_boots_line)

/* Its read. */
byte stage, owed, needs, barrier;

#define write_at(i, n)  ((i) <= (n) && kind[i] == WRITE -> (i) : 0)
#define last_write(n)   max(max(write_at(1, n), write_at(2, n)), max(write_at(3, n), write_at(4, n)))
#define counts(i, n)    ((i) == applied && keeps(reach_when_applied) || (i) > applied && (i) <= (n) && keeps(reach_in_the_tail))
#define terms_at(i, n)  (counts(i, n) -> terms[i] : 0)
#define longest(n)      max(max(terms_at(0, n), terms_at(1, n)), max(terms_at(2, n), max(terms_at(3, n), terms_at(4, n))))

#define next       (stable + 1)
#define next_terms (keeps(reach_of_that_plan) -> terms[stable] : terms[last])
#define coverable  (kind[next] == WRITE && (next > lead || !keeps(only_this_term)) || \
                    kind[next] == PLAN && !keeps(plans_need_acks) || kind[next] == LEAD && !keeps(terms_need_acks))
#define is_covered (coverable && covered > 0 && (terms[stable] > 0 || !keeps(plan_is_pledged)) && \
                    (!LEADS || lead > 0 || !keeps(leader_needs_ack)) && next < covered + max(next_terms, 1))

inline propose(k, t, s) { last++; kind[last] = k; terms[last] = t; names[last] = s }

inline gate(n, at) {
	needs = longest(n);
	needs = (leads || needs == 0 || at == 0 -> 0 : at + needs - 1)
}

active proctype world() {
	byte t;
	select (t : 0 .. 2);
	terms[0] = t; t = 0;
	do
	:: atomic { last < ENTRIES -> propose(WRITE, terms[last - 1], names[last - 1]); logged = (leads && lead == 0 -> last : logged) }
	:: atomic { last < ENTRIES && (!LEADS || lead > 0) -> select (t : 0 .. 2); propose(PLAN, t, session); t = 0 }
	:: atomic { last < ENTRIES && LEADS && lead == 0 -> propose(LEAD, terms[last - 1], names[last - 1]); lead = last;
		applied = stable; marked = logged /* it knows what was stable in its own term, or waits for it as direct */ }
	:: atomic { stable < last && (acked >= next || names[stable] != session || is_covered) -> stable++ }

	:: atomic { logged < last -> logged++; leads = false; marked = (PERMIT -> marked : logged) }
	:: atomic { applied < stable && applied < logged && !(leads && lead > 0) -> applied++; marked = max(marked, applied) }
	:: atomic { line < ENTRIES -> line++; shown_line = (PERMIT -> shown_line : line) }
	:: atomic { marked = logged; shown_line = line }
	:: atomic { session == 0 && !LEADS && stage == 0 ->
		last_boots_line = (keeps(pledge_names_session) -> 0 : line); session = 1; line = 0; shown_line = 0 }

	/* By its permit, a get is declined unless it can be answered at once. */
	:: atomic { PERMIT && names[applied] == session ->
		gate(marked, shown_line);
		assert(implies((needs <= marked || !keeps(gate_by_permit)) && last_write(marked) <= applied, last_write(stable) <= applied));
		needs = 0 }
	:: atomic { !PERMIT && stage == 0 && names[applied] == session ->
		stage = 1; owed = last_write(stable); gate(logged, line);
		barrier = (keeps(gate_before_barrier) -> 0 : last_write(logged)) }
	:: atomic { stage == 1 && (needs <= logged || !keeps(gate_on_the_loop)) ->
		barrier = (keeps(gate_before_barrier) && !(leads && lead > 0) -> last_write(logged) : barrier);
		assert(owed <= max(applied, barrier));
		stage = 0; owed = 0; needs = 0; barrier = 0 }
	od
}
