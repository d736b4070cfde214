/*
 * One key that a restore has written, and whose lease ends before the restore does, perhaps several times.
 *
 * It checks that the key is never written again once a client has deleted or replaced it, though the history is compacted at any
 * time. And if no client has, it can always be written again, unless a compaction came before its grave was tended.
 */

#include "rules.pml"

mtype = {
	heed_versions,       /* The deletion of any version but the first counts as a client's, */
	heed_remaking,       /* and so does that of a key which existed just before it was created. */
	no_history_no_word,  /* A history that has gone is not taken to show that there was none. */
	heed_graves,         /* The key is then written again if it has a grave, */
	bury_untouched,      /* which a lease's end leaves only if no client had written the key, */
	grave_after_receipt, /* and which is later than the key's last receipt. */
	void_if_deleted,     /* A grave does not count if the history shows a later deletion, */
	void_if_unseen       /* or if some of that history went unread. */
}

/* Bounds: WRITES. */

#define absent   0
#define restored 1
#define replaced 2 /* by a put */
#define remade   3 /* by a deletion and a put in one transaction */

byte key = restored, writes = 1, grave;
bool touched, shown, compacted;
bool unread, again, unseen; /* since the grave was dug or tended: there is history; it has a deletion; some has gone */

#define betrayed (key == replaced && keeps(heed_versions) || key == remade && keeps(heed_remaking))
#define voided   (again && keeps(void_if_deleted) || unseen && keeps(void_if_unseen))
#define buried   (keeps(heed_graves) && grave && !voided && implies(keeps(grave_after_receipt), grave == writes))

active proctype Others() {
end:
	do
	:: d_step { key; key = replaced; touched = true }
	:: d_step { key; key = remade; touched = true }
	:: d_step { key; shown = shown || key == restored || betrayed; key = absent; touched = true }
	:: d_step { /* Its lease ends. */
		key; shown = shown || betrayed;
		if
		:: implies(keeps(bury_untouched), key == restored) -> grave = writes; unread = false; again = false; unseen = false
		:: else
		fi;
		key = absent
	   }
	:: d_step { !key; touched = true; shown = true; unread = true; again = true } /* A client creates it, and deletes it. */
	:: unread = true
	:: d_step { grave = (voided -> 0 : grave); unread = false; again = false } /* A node tends the grave. */
	:: d_step { compacted = true; shown = false; again = false; unseen = unseen || unread }
	od
}

active proctype Restore() {
end:
	do
	:: d_step {
		!key && writes < WRITES;
		if
		:: !shown && (!compacted || !keeps(no_history_no_word) || buried) -> assert(!touched); key = restored; writes++
		:: else -> assert(touched || unseen)
		fi
	   }
	od
}
