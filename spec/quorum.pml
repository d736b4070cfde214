/*
 * Quorum reads, while voters and leaders change.
 *
 * An asker, which may be any replica however far behind, puts one question to the voters. Whatever is
 * committed counts as shown to a client at once, which is stricter than waiting for stability. The
 * read must return every write that was committed when it arrived.
 *
 * A voter's log may be any branch of the tree, and a different one each time that it is looked at,
 * so long as it holds what that voter helped to commit.
 */

#include "rules.pml"

mtype = {
	ask_a_majority,        /* The asker hears from a majority of its applied plan's voters, */
	ask_outgoing_too,      /* and of its outgoing voters if it is joint, */
	answer_names_writes,   /* each naming the newest entry in its log that writes the key */
	answer_names_plans,    /* or changes the plan, */
	answer_covers_applied, /* and at least its applied entry. */
	await_lower_terms,     /* The asker waits for every answer: not only for the greatest term */
	await_lower_indexes,   /* nor only for the greatest index. */
	retry_on_new_voters,   /* It starts again if the voters have changed. */
	change_through_joint   /* Voters change through a joint plan. */
}

/* Bounds: ENTRIES, TERMS, NODES (3 or 4), CHANGES (how many plans any one log may hold). */

#include "joint.pml"

typedef Plan {
	byte   epoch;
	Config config;
	Config former /* that of the plan before */
}

inline copy_plan(to, from) {
	to.epoch = from.epoch;
	copy_config(to.config, from.config);
	copy_config(to.former, from.former)
}

#include "log.pml"

byte writes;    /* the set of entries that write the key */
byte plans;     /* the set of entries that change the plan */
byte committed; /* the furthest entry that any leader has committed */
byte kept[4];   /* the furthest entry that each node helped to commit, and so holds for ever */

/* The read. */
byte owed;     /* the last write that was committed when it arrived; ROOT until then */
byte began_at; /* the entry that the asker had applied */
byte answered; /* the set of voters */
byte answers;  /* the set of entries */

/* ---- Raft ---- */

inline elect(e) {
	d_step {
		t == newest_term + 1 && exists(e) && holds(e, committed);
		newest_term++;
		leader_log[newest_term] = e;
		printf("term %d is won with e%d\n", newest_term, e)
	}
}

#define may_change(t) \
	(plan_after(leader_log[t]).epoch < CHANGES && (between(committed, leader_log[t]) & plans) == 0)

inline change_voters() {
	plans = plans | only(newest_entry);
	proposed.plan.epoch++;
	copy_config(proposed.plan.former, proposed.plan.config);
	change_config(proposed.plan.config)
}

inline propose_anything() {
	atomic {
		t <= newest_term && room_in_log;
		if
		:: propose(t); writes = writes | only(newest_entry); printf("  a write\n")
		:: propose(t) /* another key's write, or a new leader's empty entry */
		:: may_change(t) ->
			propose(t);
			change_voters()
		fi
	}
}

/*
 * Voters change when a leader learns that their plan is committed. It may not have learnt that of
 * the last plan in its log, but it has of the one before.
 */
#define commits(acks, e) \
	(quorum(acks, plan_after(e).former) || \
	 quorum(acks, plan_after(e).config) && (between(committed, e) & plans) == 0)

inline commit(e) {
	atomic {
		t <= newest_term && exists(e) && e != committed && holds(e, committed) && committable(t, e);
		select (acks : 1 .. EVERYONE);
		d_step {
			if
			:: commits(acks, e) ->
				committed = e;
				printf("nodes 0x%x commit e%d\n", acks, e);
				for (n : 0 .. NODES - 1) {
					kept[n] = (has(acks, n) -> e : kept[n])
				}
			:: else
			fi;
			acks = 0; n = 0
		}
	}
}

/* ---- The read ---- */

#define last_write last_of(entry[committed].path & writes)
#define asked      plan_after(began_at).config
#define enough \
	(!keeps(ask_a_majority) -> answered != 0 : \
	 (keeps(ask_outgoing_too) -> quorum(answered, asked) : majority(answered, asked.voters)))

/* Only a read that the asker's applied state would answer wrongly is worth following. */
inline begin_read(e) {
	d_step {
		owed == ROOT && exists(e) && holds(committed, e) && !holds(e, last_write);
		owed = last_write;
		began_at = e;
		printf("a read begins at e%d, and is owed e%d\n", e, owed)
	}
}

#define touching \
	((keeps(answer_names_writes) -> writes : 0) | (keeps(answer_names_plans) -> plans : 0))

/* Voter n has applied its log up to some entry, and looks only at the tail beyond that. */
inline answer(log) {
	atomic {
		owed != ROOT && !enough && has(asked.voters | asked.outgoing, n) && !has(answered, n) &&
		exists(log) && holds(log, kept[n]);
		applied = last_of(entry[log].path & entry[committed].path);
		do
		:: applied != ROOT -> applied = entry[applied].parent
		:: break
		od;

		named = between(applied, log) & touching;
		named = named | (keeps(answer_covers_applied) -> only(applied) : 0);
		answers = answers | only(last_of(named));
		answered = answered | only(n);
		printf("node %d, with e%d, answers e%d\n", n, log, last_of(named));
		applied = ROOT; named = 0
	}
}

/* With either rule out, the asker waits only for the greatest of its answers. */
#define outranks(a, b) \
	(!keeps(await_lower_terms) && entry[a].term > entry[b].term || \
	 !keeps(await_lower_indexes) && entry[a].index > entry[b].index)

/* The end of the joint plan that was asked brings in no new voter. */
#define still_asked(c) (c.voters == asked.voters && (c.outgoing == 0 || c.outgoing == asked.outgoing))

/* The asker has applied up to e. If that lets it return, e must hold the write. */
inline try_to_return(e) {
	d_step {
		owed != ROOT && enough && exists(e) && holds(committed, e) && holds(e, began_at) &&
		implies(keeps(retry_on_new_voters), still_asked(plan_after(e).config));

		waiting = answers;
		for (i : 0 .. ENTRIES) {
			for (j : 0 .. ENTRIES) {
				waiting = (has(answers, j) && outranks(j, i) -> waiting & ~only(i) : waiting)
			}
			waiting = (passed(e, i) -> waiting & ~only(i) : waiting)
		}
		printf("the asker has applied e%d, and waits for entries 0x%x\n", e, waiting);
		assert(waiting != 0 || holds(e, owed));
		i = 0; j = 0; waiting = 0
	}
}

/* ---- Everything that can happen ---- */

active [TERMS] proctype Leader() {
	byte t = _pid, acks, n;
	do
	:: ANY_ENTRY(elect)
	:: propose_anything()
	:: ANY_ENTRY(commit)
	od
}

active [NODES] proctype Voter() {
	byte n = _pid - TERMS, applied, named;
	do
	:: ANY_ENTRY(answer)
	od
}

active proctype Asker() {
	byte i, j, waiting;
	do
	:: ANY_ENTRY(begin_read)
	:: ANY_ENTRY(try_to_return)
	od
}
