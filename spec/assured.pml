/*
 * A voter whose replica has resumed after a warm restart has, on its disk, every ceiling of its own that the group's last
 * closer has used. So a successor may take its word, as if it had never restarted.
 *
 * One voter has two machines, and any cold boot may be from a disk so old that it has no grant. A ceiling is one bit for each
 * of the holders' boots, which lead in turn. warm.pml and vouch.pml show that a disk which is behind does not resume.
 */

#include "rules.pml"

mtype = {
	use_counted_boots,  /* A leader uses a boot's grant only once that boot's replica counts, */
	in_this_term,       /* and has answered it in this term. */
	drop_at_reboot,     /* It drops the grant on hearing from another boot. */
	record_once_sure    /* A replica first records that it counts once its disk covers what the last closer has been granted. */
}

/* Bounds: HOLDERS (at most 4), and BOOTS. */

typedef Disk { byte covers; bool recorded, behind }

Disk disk[2];
bit  at;
byte boots, closer;
bool counts = true, resumed, sure = true, answered, used;
byte granted, held; /* the holders that have ever been granted a high ceiling, and those that keep it */

#define me disk[at]

inline boot() { boots++; counts = false; resumed = false; sure = false }

active proctype World() {
	byte h, met = 15; /* the holders that have heard from the running boot */
	do
	:: atomic {
		select(h : 0 .. HOLDERS - 1);
		if
		:: !has(met, h) && keeps(drop_at_reboot) -> held = held & ~only(h); answered = answered && h != closer
		:: else
		fi;
		met = met | only(h);
		if
		:: printf("it grants to %d\n", h); granted = granted | only(h); held = held | only(h); me.covers = me.covers | only(h)
		:: printf("it hears from %d\n", h); me.covers = me.covers | granted & only(h)
		fi;
		sure = sure || h == closer; h = 0
	}
	:: d_step { !counts; counts = true; me.behind = false; me.recorded = false; disk[1 - at].behind = true; printf("it passes the full check\n") }
	:: d_step { !counts && me.recorded && !me.behind; counts = true; resumed = true; disk[1 - at].behind = true; printf("it resumes\n") }
	:: d_step { counts && implies(keeps(record_once_sure), sure); me.recorded = true }
	:: d_step { implies(keeps(use_counted_boots), counts) && has(met, closer); answered = true }
	:: d_step { answered && has(held, closer); used = true; printf("%d closes a high revision\n", closer) }
	:: d_step {
		closer + 1 < HOLDERS;
		closer++; used = false; sure = false; answered = !keeps(in_this_term);
		printf("%d leads\n", closer)
	}
	:: d_step { boots < BOOTS; boot(); met = 0; printf("it restarts warm\n") }
	:: d_step { boots < BOOTS; boot(); met = 0; me.covers = 0; me.recorded = false; printf("it boots from an old disk\n") }
	:: d_step { boots < BOOTS; boot(); met = 0; at = 1 - at; printf("it starts on its other machine\n") }
	:: assert(implies(resumed && used, has(me.covers, closer)))
	od
}
