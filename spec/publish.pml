/*
 * One message carries the closings of all the groups that two nodes share.
 *
 * It lists only the groups that have changed since the receiver's last acknowledgement, and its clock
 * reading advances all the others. The receiver must never advance a closing past the reading at which
 * its leader replaced it. And once messages get through, it must come to have the current one.
 *
 * One group is followed, and the others show only as changes. Its closings are named by the numbers of
 * the changes that made them. Messages are late, lost or repeated, and both nodes restart.
 */

#include "rules.pml"

mtype = {
	repeat_until_acked,  /* A message has every change since the last acknowledgement */
	ack_names_boot,      /* that was meant for this boot, */
	tell_who_left,       /* even of a group whose audience the receiver has left. */
	start_over_on_drop,  /* If one of those has been dropped, it has all the groups, */
	start_over_stops,    /* and the receiver first stops all that it had. */
	refuse_gaps,         /* The receiver ignores a message that counts on changes which it lacks, */
	refuse_unknown_boot, /* or on any from a boot that it is not following, */
	refuse_overtaken,    /* or that has been overtaken. */
	stop_at_old_reading, /* A closing that is replaced stops at the reading before. */
	ack_may_fall,        /* A receiver that has forgotten the sender is believed, */
	ack_even_nothing     /* and says so although it has nothing to acknowledge. */
}

/* Bounds: CHANGES, TICKS, BOOTS (of the sender), and SLOTS (1 or 2), the messages in flight. */

/* The sender. Changes are numbered afresh in each boot, but closings are named across them. */
byte boot = 1, seq, reading, acked, sent, dropped;
byte changes;
byte item;    /* the number of the group's last change, or 0 if the sender has no item for it */
byte current; /* its running closing, or 0 if that has stopped */
bool left;    /* it runs, but no longer for this receiver */
byte ended_at[CHANGES + 1];

typedef Message {
	byte nonce, since, last, base;
	bool lists; /* the group, */
	byte runs   /* with this closing, or with 0 to stop it */
}
Message flight[SLOTS];
byte ack_nonce, ack; /* in flight */

/* The receiver. */
byte following, had, had_base; /* a boot, or 0 */
byte running;

#define is_true(closing, base) (closing == 0 || closing == current || base <= ended_at[closing])

inline end_closing() {
	ended_at[current] = (current != 0 -> reading : 0);
	current = 0;
	left = false
}

inline change() { changes++; seq++; item = seq }

/* A message that cannot afford to repeat anything starts from the last one that was sent. */
#define send(m) send_after(m, acked)

inline send_after(m, after) {
	m.nonce = boot; m.last = seq; m.base = reading;
	m.since = (after >= dropped || !keeps(start_over_on_drop) -> after : 0);
	sent = seq;
	m.lists = item > m.since && (!left || m.since > 0 && keeps(tell_who_left));
	m.runs = (m.lists -> current : 0);
	acked = (keeps(repeat_until_acked) -> acked : seq);
	m.since = (keeps(repeat_until_acked) || m.since == 0 -> m.since : 1);
	printf("boot %d sends changes %d to %d at %d; listed: %d, closing %d\n", boot, m.since, seq, reading, m.lists, m.runs)
}

#define is_usable(m) \
	(m.last != 0 && \
	 (m.nonce == following -> \
		implies(keeps(refuse_gaps), m.since <= had) && implies(keeps(refuse_overtaken), m.last >= had && m.base >= had_base) : \
		implies(keeps(refuse_unknown_boot), m.since == 0)))

inline receive(m) {
	if
	:: is_usable(m) ->
		assert(keeps(stop_at_old_reading) || is_true(running, m.base));
		running = (m.lists -> m.runs : (m.since == 0 && keeps(start_over_stops) -> 0 : running));
		following = m.nonce; had = m.last; had_base = m.base;
		printf("the receiver has changes up to %d of boot %d, and closing %d at %d\n", had, following, running, had_base);
		assert(is_true(running, had_base))
	:: else -> following = (following == 0 && m.last != 0 && keeps(ack_even_nothing) -> m.nonce : following)
	fi
}

inline send_ack() {
	if
	:: following != 0 -> ack_nonce = following; ack = had
	:: else
	fi
}

inline hear_ack() {
	said = (ack_nonce == boot || !keeps(ack_names_boot) -> (ack < seq -> ack : seq) : 0);
	acked = (keeps(ack_may_fall) -> said : max(acked, said));
	said = 0
}

inline exchange() { send(flight[0]); receive(flight[0]); send_ack(); hear_ack() }

active proctype Nodes() {
	byte said;
	do
	:: d_step { reading < TICKS; reading++ }
	:: d_step { changes < CHANGES; changes++; seq++; printf("another group changes\n") }
	:: d_step { changes < CHANGES; end_closing(); change(); current = changes; printf("the group runs closing %d\n", current) }
	:: d_step { changes < CHANGES && (current != 0 || left); end_closing(); change(); printf("the group stops\n") }
	:: d_step { changes < CHANGES && current != 0; end_closing(); change(); left = true; printf("the receiver leaves\n") }
	:: d_step { item != 0 && current == 0 && !left; dropped = item; item = 0; printf("the sender drops the group\n") }
	:: d_step {
		boot < BOOTS;
		end_closing();
		boot++; seq = 0; acked = 0; sent = 0; dropped = 0; item = 0;
		printf("the sender restarts\n")
	}
	:: d_step { following != 0; following = 0; had = 0; had_base = 0; running = 0; printf("the receiver forgets\n") }
	:: d_step { seq != 0; send(flight[0]) }
	:: d_step { seq != 0; send(flight[SLOTS - 1]) }
	:: d_step { seq != 0; send_after(flight[0], sent) }
	:: d_step { receive(flight[0]) }
	:: d_step { receive(flight[SLOTS - 1]) }
	:: d_step { send_ack() }
	:: d_step { hear_ack() }
	:: d_step { current != 0; printf("messages get through\n"); exchange(); exchange(); assert(running == current) }
	od
}
