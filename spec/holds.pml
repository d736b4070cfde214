/*
 * A hold that counts is kept by a node that hears of it late, while the node collects history and a client compacts it.
 *
 * The system group orders the changes to one hold, and the record of a Compact. A client reads those, and its write commits any
 * time later, if they are unchanged. The node gets views by gossip, and confirms them by reads whose answers are slow. It collects by its
 * own clock, which may be ahead of the system group's by any amount. A Compact reaches it any time after it was recorded.
 *
 * The node's threshold must never be above the revision of a hold that counts and has not ended.
 */

#include "rules.pml"

mtype = {
	collect_as_confirmed,  /* A node collects only what had expired when it last confirmed its view, */
	end_as_confirmed,      /* and takes a hold to have ended only if it had by then. */
	confirm_with_view,     /* It has that view before it counts it as confirmed. */
	grant_in_time,         /* A new hold counts only if it commits within the retention of its revision, */
	renew_in_time,         /* and a renewal only if it commits before the hold ends. */
	never_go_back,         /* A renewal does not lower the revision. */
	compact_stops_at_hold, /* A Compact is recorded no higher than the hold, */
	compact_sees_hold,     /* and only if the hold is unchanged. */
	grant_above_compact,   /* No hold is granted below that record, */
	grant_sees_compact     /* or if it has changed. */
}

/* Bounds: revisions up to TOP, and a RETENTION and a TTL in revisions. */

#define min(a, b) ((a) < (b) -> (a) : (b))

typedef Hold { byte revision, until }
#define copy(to, from) to.revision = from.revision; to.until = from.until

byte now = RETENTION; /* the system group's last revision */
Hold record;
byte compacted;

Hold asked;           /* a client's write that is on its way, if its until is not zero */
byte asked_by;
bool asked_renews, asked_overtaken;

byte compacting;      /* likewise a Compact's, if not zero */
bool compact_overtaken;

Hold answer;          /* to the node's read, if answer_at is not zero */
byte answer_at;
bool answer_old;      /* the node has since heard of a newer view */

Hold view;
byte confirmed, threshold;

active proctype World() {
	byte r;
	do
	:: d_step { now < TOP; now++ }
	:: atomic {
		asked.until == 0 -> select(r : 0 .. now);
		asked_renews = record.until > now; asked_overtaken = false;
		if
		:: asked_renews && (r >= record.revision || !keeps(never_go_back)) ->
			asked.until = now + TTL; asked.revision = r; asked_by = (keeps(renew_in_time) -> record.until : TOP)
		:: !asked_renews && (r >= compacted || !keeps(grant_above_compact)) ->
			asked.until = now + TTL; asked.revision = r; asked_by = (keeps(grant_in_time) -> r + RETENTION : TOP)
		:: else -> asked_renews = false
		fi;
		printf("at %d a client asks for revision %d\n", now, r); r = 0
	}
	:: d_step {
		asked.until != 0 && now < TOP;
		if
		:: asked_overtaken
		:: else ->
			now++; copy(record, asked); compact_overtaken = compacting != 0;
			record.until = (now > asked_by -> 0 : record.until);
			printf("at %d the hold is recorded, until %d\n", now, record.until)
		fi;
		asked.until = 0; asked.revision = 0; asked_by = 0; asked_renews = false; asked_overtaken = false
	}
	:: d_step {
		compacting == 0; compact_overtaken = false;
		compacting = (record.until > now && keeps(compact_stops_at_hold) -> record.revision : now)
	}
	:: d_step {
		compacting != 0;
		if
		:: compact_overtaken && keeps(compact_sees_hold)
		:: else ->
			compacted = max(compacted, compacting);
			asked_overtaken = asked.until != 0 && !asked_renews && keeps(grant_sees_compact);
			printf("a Compact at %d is recorded\n", compacting)
		fi;
		compacting = 0; compact_overtaken = false
	}
	:: d_step { threshold < compacted; threshold = compacted; printf("the node compacts at %d\n", threshold) }
	:: d_step { copy(view, record); answer_old = answer_at != 0; printf("the node hears of the record\n") }
	:: d_step { answer_at == 0; copy(answer, record); answer_at = now }
	:: d_step {
		answer_at != 0;
		if
		:: !answer_old && keeps(confirm_with_view) -> copy(view, answer)
		:: else
		fi;
		confirmed = answer_at; printf("the node confirms its view as of %d\n", confirmed);
		answer_at = 0; answer.revision = 0; answer.until = 0; answer_old = false
	}
	:: d_step {
		r = (keeps(collect_as_confirmed) -> confirmed : now);
		r = max(r, RETENTION) - RETENTION;
		if
		:: view.until > (keeps(end_as_confirmed) -> confirmed : TOP) -> r = min(r, view.revision)
		:: else
		fi;
		threshold = max(threshold, r); r = 0; printf("the node collects up to %d\n", threshold)
	}
	:: assert(record.until <= now || threshold <= record.revision)
	od
}
