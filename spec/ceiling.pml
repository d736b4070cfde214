/*
 * Once a voter has reported that it granted a session a low ceiling, the holder never counts a high
 * one from it, for that session or an older one. Nor has it before.
 *
 * A ceiling is one bit: high if it reaches some revision, and otherwise low. There are two voters, a
 * peer and the holder itself. Both restart, and heartbeats are late, lost or repeated. No clock appears.
 * The disk keeps what was synced: forgotten.pml has voters whose disks are old.
 */

#include "rules.pml"

mtype = {
	grant_below_disk,      /* A voter grants no more than the ceiling on its disk, */
	boot_inherits_disk,    /* and after a restart reports at least that. */
	refusal_on_disk,       /* It reports on a session only once it has refused it durably, */
	note_at_refusal,       /* and says what it had granted when it last refused one, */
	note_at_reboot,        /* or when it learnt that the session's boot was over. */
	grant_names_refusal,   /* Each grant says which sessions are refused, */
	keep_highest_refusal,  /* and the holder remembers the highest. */
	grant_names_boot,      /* It counts only grants that were meant for its boot, */
	boot_ends_sessions,    /* and only for that boot's sessions. */
	own_grant_below_disk,  /* As its own voter it counts the ceiling on its disk, */
	own_boot_inherits,     /* reports at least that for its earlier boots, */
	own_refusal_stops      /* and closes nothing in a session that it has refused. */
}

/* Bounds: SESSIONS, BOOTS (of the holder), and OWN, which is 1 for the holder as voter and 0 for its peer. */

/* The holder. Sessions count from 1. */
byte boot, first_of[BOOTS] = 1, current = 1;
bit  held;
byte refuses_us;

/* The voter. */
bit  disk, inherited, granted, at_refusal, at_reboot;
byte refused, saved, known_boot, before_reboot;

typedef Heartbeat { bit ceiling; byte refusal; byte for_boot }
Heartbeat flight[2];

byte reported_low;               /* the newest session that has been */
byte counted_high = SESSIONS + 1; /* the oldest session that has */

#define first first_of[boot]

inline report(s, ceiling) {
	reported_low = (ceiling -> reported_low : max(reported_low, s));
	printf("the voter reports on session %d; high: %d\n", s, ceiling);
	assert(reported_low < counted_high)
}

inline close(s) {
	counted_high = (s < counted_high -> s : counted_high);
	printf("the holder counts a high ceiling for session %d\n", s);
	assert(reported_low < counted_high)
}

inline send(i) {
	d_step {
		flight[i].ceiling = granted;
		flight[i].refusal = (keeps(grant_names_refusal) -> refused : 0);
		flight[i].for_boot = known_boot;
		printf("the voter sends heartbeat %d; high: %d, refused up to %d\n", i, granted, refused)
	}
}

inline hear(i) {
	d_step {
		refuses_us = (keeps(keep_highest_refusal) -> max(refuses_us, flight[i].refusal) : flight[i].refusal);
		held = held || flight[i].ceiling && implies(keeps(grant_names_boot), flight[i].for_boot == boot);
		printf("the holder hears heartbeat %d\n", i)
	}
}

/* It may be a late packet that tells the voter of a boot. */
inline learn_of_boot(b) {
	d_step {
		b <= boot && b != known_boot;
		known_boot = b;
		at_reboot = granted && keeps(note_at_reboot);
		before_reboot = first_of[b] - 1;
		printf("the voter learns of boot %d\n", b)
	}
}

#define is_live(s) (s <= current && implies(keeps(boot_ends_sessions), s >= first))

active [SESSIONS] proctype Session() {
	byte s = _pid + 1;
	bit  most;
	do
	:: d_step {
		refused < s && s <= current;
		refused = s;
		at_refusal = (OWN -> disk : granted) && keeps(note_at_refusal);
		printf("the voter refuses session %d\n", s)
	}
#if OWN
	:: d_step { is_live(s) && (s > refused || !keeps(own_refusal_stops)) && (disk || !keeps(own_grant_below_disk)); close(s) }
	:: d_step { s < first || s <= refused; most = inherited || s >= first && at_refusal; report(s, most); most = 0 }
#else
	:: d_step { is_live(s) && s > refuses_us && held; close(s) }
	:: d_step {
		s <= (keeps(refusal_on_disk) -> saved : refused);
		most = inherited || (s <= before_reboot -> at_reboot : at_refusal);
		report(s, most);
		most = 0
	}
#endif
	od
}

active proctype Holder() {
	do
	:: d_step { current < SESSIONS; current++; printf("the holder starts session %d\n", current) }
	:: d_step {
		current < SESSIONS && boot + 1 < BOOTS;
		boot++; current++; first = current; held = 0; refuses_us = 0;
#if OWN
		inherited = disk && keeps(own_boot_inherits); refused = 0; at_refusal = 0;
#endif
		printf("the holder restarts, with session %d\n", current)
	}
#if !OWN
	:: hear(0)
	:: hear(1)
#endif
	od
}

active proctype Voter() {
	do
	:: d_step { !disk; disk = 1; printf("the voter saves a high ceiling\n") }
#if !OWN
	:: d_step { saved < refused; saved = refused; printf("the voter saves its refusals\n") }
	:: d_step { !granted && (disk || !keeps(grant_below_disk)); granted = 1 }
	:: send(0)
	:: send(1)
	:: learn_of_boot(0)
	:: learn_of_boot(1)
	:: learn_of_boot(BOOTS - 1)
	:: d_step {
		inherited = disk && keeps(boot_inherits_disk);
		refused = saved;
		granted = 0; at_refusal = 0; at_reboot = 0; known_boot = 0; before_reboot = 0;
		printf("the voter restarts\n")
	}
#endif
	od
}
