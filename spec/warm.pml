/*
 * How a voter whose process has restarted on a machine that stayed up comes to count again, by a mere majority.
 *
 * Its restart token shows that its disk is the last that ran on this machine. But a copy of the disk may have run on
 * another since. So each boot without a token starts a lineage, and the other voters keep track of those.
 *
 * A voter must never resume from a disk that is behind: one of which a copy has counted since it last did. Given that,
 * it has forgotten nothing, and Raft needs no more. restart.pml has the full check, which mends a disk that is behind.
 *
 * Plans are numbered. Plan 2g has the voters of generation g, and plan 2g + 1 those of g and of g + 1.
 */

#include "rules.pml"

mtype = {
	copy_has_no_token,       /* A copy of a disk boots cold, which starts a lineage, */
	record_names_lineage,    /* voids the record that its replica has counted, */
	cold_boot_forgets,       /* and forgets the lineages of the others. */
	full_check_forgets,      /* A warm boot that needs the full check forgets those that it took from its disk, too. */
	forget_before_reporting, /* A voter durably forgets any other lineage of a node before it reports to it. */
	learn_from_settled,      /* It learns a lineage only from the boot that started it, or from one that counts. */
	witnesses_are_majority,  /* A warm boot resumes once a majority has reported, itself included, */
	voters_of_the_record,    /* of the voters that it had when it last counted, */
	next_voters_too,         /* and of the next generation's, if its record or any report names them. */
	witness_knows_asker,     /* Each of those knows its lineage, */
	no_later_voters,         /* has no plan beyond the next generation, */
	witnesses_know_witness   /* and either counts, or is warm in a lineage that all the rest know. */
}

/* The record of such a warm witness must be of no earlier generation. That is for two moves amid a change of voters,
 * which is beyond these bounds. vouch.pml shows that it is needed. */

/* Bounds: NODES (at most 5), BOOTS in all, and PLANS: the number of the last. The first MOVED nodes (1 or 2) have two machines,
 * and the first RESTARTED ones restart. V0, V1 and V2 are the voters of each generation.
 * A node that never moves is never behind, so it may end its check at any time, and its lineage is taken as known.
 * If LEAN is 1, nodes only move, to copies that were taken at the start, only those that move learn lineages, and
 * two checks do not overlap. If ORDERED is 1, a cold boot asks the nodes that stay from one end, and a warm one from the other. */

#ifndef ORDERED
#define ORDERED 0
#endif
#ifndef LEAN
#define LEAN 0
#endif

#define size(nodes)       (count(nodes) + has(nodes, 4))
#define most(some, all)   (2 * size((some) & (all)) > size(all))
#define blocks(some, all) (2 * size((some) & (all)) >= size(all))
#define voters(g)         ((g) == 0 -> V0 : ((g) == 1 -> V1 : V2))
#define older(plan)       voters((plan) / 2)
#define newer(plan)       voters(((plan) + 1) / 2)

#define NONE 7

typedef Disk {
	byte lineage;
	byte knows[MOVED];
	byte committed, newest; /* plans in its log */
	bool recorded;          /* that it has counted, */
	byte from, to;          /* and those two plans at the time */
	bool cold;              /* its machine has no token that matches */
	bool behind
}

typedef Check {
	bool asking, warm;
	byte reported, trusted, latest; /* for the full check */
	byte witnesses, unproven;
	bool overtaken; /* a report has a plan of the generation after the record's */
	byte told;   /* the lineages in which they know the other node that moves. That node knows its own */
	byte learned /* the nodes whose lineages this warm boot has learned for itself */
}

Disk  disk[NODES], away[MOVED];
Check check[NODES];
hidden Disk spare;
byte  begun, boots, proposed, acks, copied = (LEAN -> only(MOVED) - 1 : 0);

#define me        disk[_pid]
#define mine      check[_pid]
#define committed_now (proposed == 0 || most(acks, older(proposed - 1)) && most(acks, newer(proposed - 1)))

inline assign(a, b) {
	a.lineage = b.lineage; a.committed = b.committed; a.newest = b.newest; a.recorded = b.recorded;
	a.from = b.from; a.to = b.to; a.cold = b.cold; a.behind = b.behind;
	for (i : 0 .. MOVED - 1) { a.knows[i] = b.knows[i] }
	i = 0
}

inline clear_reports() {
	mine.reported = 0; mine.trusted = 0; mine.latest = 0; mine.witnesses = 0; mine.unproven = 0; mine.told = 0;
	mine.overtaken = false
}

inline boot() {
	boots++;
	clear_reports();
	mine.asking = true; mine.learned = 0;
	mine.warm = !me.cold;
	printf("%d boots, with token %d\n", _pid, mine.warm);
	if
	:: me.cold ->
		me.lineage = (_pid < MOVED -> (LEAN -> 1 : boots) : 0);
		me.recorded = me.recorded && !keeps(record_names_lineage);
		for (i : 0 .. MOVED - 1) { me.knows[i] = (i == _pid -> me.lineage : (keeps(cold_boot_forgets) -> NONE : me.knows[i])) }
		i = 0;
		me.cold = false
	:: else
	fi
}

inline note_counting() {
	me.recorded = true; me.from = me.committed * (_pid < RESTARTED); me.to = me.newest * (_pid < RESTARTED); me.behind = false;
	if
	:: has(copied, _pid) -> away[_pid].behind = true
	:: else
	fi
}

inline pass() { clear_reports(); mine.asking = false; mine.warm = false; mine.learned = 0; note_counting() }

#define from_plan (keeps(voters_of_the_record) -> me.from : me.committed)
#define to_plan   (keeps(voters_of_the_record) -> me.to : me.newest)
#define incoming  (mine.overtaken && keeps(next_voters_too) -> voters(from_plan / 2 + 1) : newer(to_plan))
#define in_reach(o) implies(keeps(no_later_voters), disk[o].newest / 2 <= from_plan / 2 + 1)
#define resumable(o) (disk[o].recorded && disk[o].from / 2 >= from_plan / 2)

#define in_turn(o) (mine.warm -> o == NODES - 1 || has(mine.reported, o + 1) : o == MOVED || has(mine.reported << 1, o))

/* A node reports to itself as to any other. */
inline ask(o) {
	d_step {
		o < NODES && _pid < MOVED && mine.asking && !has(mine.reported, o) && implies(LEAN, check[1 - _pid].reported == 0) &&
		implies(ORDERED && o >= MOVED, in_turn(o));
		printf("%d reports to %d\n", o, _pid);
		if
		:: disk[o].knows[_pid] != me.lineage && keeps(forget_before_reporting) -> disk[o].knows[_pid] = NONE
		:: else
		fi;
		mine.reported = mine.reported | only(o);
		mine.trusted = mine.trusted | (check[o].asking -> 0 : only(o));
		mine.latest = max(mine.latest, disk[o].committed);
		mine.overtaken = mine.overtaken || me.recorded && (!check[o].asking || disk[o].recorded) && disk[o].newest / 2 == from_plan / 2 + 1;
		if
		:: me.recorded && in_reach(o) && implies(keeps(witness_knows_asker), disk[o].knows[_pid] == me.lineage) &&
		   (!check[o].asking || resumable(o)) ->
			mine.witnesses = mine.witnesses | only(o);
			mine.unproven = mine.unproven | (check[o].asking && o == 1 - _pid && o < MOVED -> only(o) : 0);
			mine.told = mine.told | (MOVED > 1 -> only(disk[o].knows[1 - _pid]) : 0)
		:: else
		fi
	}
}

inline meet(o) {
	d_step {
		o < MOVED && o != _pid && implies(LEAN, _pid < MOVED) &&
		(me.knows[o] != disk[o].lineage || mine.warm && _pid < MOVED) && implies(keeps(learn_from_settled), !check[o].warm);
		printf("%d learns the lineage of %d\n", _pid, o);
		me.knows[o] = disk[o].lineage;
		mine.learned = mine.learned | (mine.warm && _pid < MOVED -> only(o) : 0)
	}
}

#define everybody (older(mine.latest) | newer(mine.latest))
#define sound     (mine.witnesses & ~(keeps(witnesses_know_witness) && (mine.told & (mine.told - 1)) != 0 -> mine.unproven : 0))

active [NODES] proctype Node() {
	byte i;
	d_step {
		begun == _pid;
		me.recorded = true;
		away[_pid % MOVED].cold = LEAN;
		begun++
	}
	begun == NODES;
	do
	:: ask(0) :: ask(1) :: ask(2) :: ask(3) :: ask(4)
	:: meet(0) :: meet(1)
	:: d_step {
		_pid >= MOVED && mine.asking || has(mine.reported, _pid) &&
		((everybody & ~mine.reported) == 0 || blocks(mine.trusted, older(mine.latest)) && blocks(mine.trusted, newer(mine.latest)));
		printf("%d passes the full check\n", _pid);
		for (i : 0 .. MOVED - 1) {
			me.knows[i] = (mine.warm && _pid < MOVED && i != _pid && !has(mine.learned, i) && keeps(full_check_forgets) -> NONE : me.knows[i])
		}
		i = 0;
		me.newest = proposed; me.committed = max(me.committed + 1, proposed) - 1;
		pass()
	}
	:: d_step {
		_pid >= MOVED && mine.asking && me.recorded ||
		has(sound, _pid) && implies(keeps(witnesses_are_majority), most(sound, older(from_plan)) && most(sound, incoming));
		printf("%d resumes\n", _pid);
		assert(!me.behind);
		pass()
	}
	:: d_step { _pid == 0 && proposed < PLANS && committed_now; proposed++; acks = 0; printf("plan %d is proposed\n", proposed) }
	:: d_step {
		proposed > 0;
		me.newest = proposed; me.committed = proposed - !committed_now;
		printf("%d takes in plan %d\n", _pid, proposed);
		if
		:: !mine.asking -> acks = acks | only(_pid); note_counting()
		:: else
		fi
	}
	:: d_step { !LEAN && _pid < RESTARTED && boots < BOOTS; boot() }
	:: d_step { !LEAN && _pid < RESTARTED && boots < BOOTS; me.cold = true; boot() }
	:: d_step {
		_pid < MOVED && !has(copied, _pid) && boots < BOOTS;
		printf("the disk of %d is copied\n", _pid);
		copied = copied | only(_pid);
		assign(away[_pid], me);
		away[_pid].cold = keeps(copy_has_no_token)
	}
	:: d_step {
		has(copied, _pid) && boots < BOOTS;
		printf("%d moves to its other machine\n", _pid);
		assign(spare, me); assign(me, away[_pid]); assign(away[_pid], spare);
		boot()
	}
	od
}
