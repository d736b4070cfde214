/*
 * One lease with one key, whose index row a recovery has lost. The key's group goes down and comes back at any time, and
 * the lease does not wait for it.
 *
 * It checks that no request which begins after the lease has ended sees the key, and that the lease is not made again, by
 * the repair or by a restore of any moment. Each d_step is a transaction.
 */

#include "rules.pml"

mtype = {
	record_suspects,  /* A repair records the groups that it has passed over, */
	outlast_readings, /* and waits until no earlier reading of those is trusted, before any lease ends. */
	leave_tombstone,  /* Until it is complete, a lease that ends leaves a tombstone. */
	screen_requests,  /* A key with a tombstone is deleted before a request uses it, */
	repair_deletes,   /* and by the repair, */
	restore_omits     /* and a restore leaves it out. */
}

/* Bounds: REPAIRERS. */

bool down, indexed, attached = true, ended, tombstone;
bool recorded, suspect;  /* the row in the system group */
bool published, partial; /* the repair's progress */
bool trusted, read_recorded, read_suspect; /* the node's reading */

active proctype World() {
end:
	do
	:: down = !down
	:: d_step { trusted && !read_recorded; trusted = false }
	:: d_step { trusted = true; read_recorded = recorded; read_suspect = suspect }
	:: d_step {
		published && !ended && implies(indexed, !down);
		ended = true; attached = attached && !indexed; tombstone = partial && keeps(leave_tombstone)
	   }
	od
}

active [REPAIRERS] proctype Repairer() {
	bool unread = true;
	do
	:: unread ->
		d_step {
			if
			:: down
			:: !down && tombstone && keeps(repair_deletes) -> attached = false; unread = false
			:: else -> assert(!(ended && attached)); indexed = true; unread = false
			fi
		};
		d_step { suspect = unread && keeps(record_suspects) && implies(recorded, suspect); recorded = true };
		implies(unread && keeps(outlast_readings), !trusted || read_recorded);
		d_step { published = true; partial = unread; tombstone = tombstone && unread }
	:: else -> break
	od
}

active proctype Client() {
	bool late, screened;
end:
	do
	:: d_step { trusted; late = ended; screened = read_suspect && keeps(screen_requests) };
	   d_step { !screened || !down; attached = attached && !(screened && tombstone) };
	   d_step { !down; assert(!(late && attached)) }
	od
}

active proctype Restore() {
	assert(!(ended && attached && !(tombstone && keeps(restore_omits))))
}
