/*
 * How a node finds out that its disk is an old copy.
 *
 * One node makes promises to two peers: votes, acknowledgements, refusals. Its disk may be copied at
 * any moment, and the copy put back at a restart. The peers restart too, and packets are late.
 *
 * The node must never take part again with a disk that lacks a promise which a peer had heard, and
 * remembered, by the time that the disk was replaced.
 */

#include "rules.pml"

mtype = {
	count_rises_with_sync,   /* Each sync of the log raises the node's sync count, */
	promise_after_sync,      /* so a packet with a promise has a count that no earlier disk has. */
	keep_highest_count,      /* A peer keeps the highest count that it has heard, */
	counts_durable,          /* on its own disk, */
	refuse_lower_start,      /* and never confirms a boot that started from a lower one. */
	wait_for_check,          /* A booting node takes no part until its peers have confirmed */
	confirmation_names_boot, /* this boot, and not an earlier one. */
	count_frozen_in_check    /* Until then its syncs leave its count as it is. */
}

/* Bounds: BOOTS, SYNCS (at most 7), IMAGES: how many copies of the disk are kept at once. */

#define PEERS      2
#define EVERY_PEER 3

/* Each sync makes one promise, and is known by it. */
typedef Disk { byte count; byte promises }

typedef Packet {
	byte nonce; /* of its boot, or zero for no packet */
	byte start;
	byte count;
	byte promises
}

typedef Peer {
	byte nonce, count, heard;
	byte saved_nonce, saved_count, saved_heard;
	byte confirmed /* the set of boots that it has ever confirmed */
}

Disk   disk, image[IMAGES];
Peer   peer[PEERS];
Packet fresh, late;
byte   syncs;
byte   nonce = 1, start;
bool   checking = true;
byte   owed; /* the promises that the node may not be without */

inline compose(packet) {
	packet.nonce = nonce;
	packet.start = start;
	packet.count = disk.count;
	packet.promises = (checking -> 0 : disk.promises | (keeps(promise_after_sync) -> 0 : only(syncs)))
}

inline admit(p, packet) {
	if
	:: packet.nonce == p.nonce || packet.start >= p.count || !keeps(refuse_lower_start) ->
		printf("a peer hears from boot %d, at count %d\n", packet.nonce, packet.count);
		p.nonce = packet.nonce;
		p.count = (keeps(keep_highest_count) -> max(p.count, packet.count) : packet.count);
		p.heard = p.heard | packet.promises;
		p.confirmed = p.confirmed | only(packet.nonce)
	:: else /* The rollback notice may be lost, so nothing rests on it. */
	fi
}

#define me peer[_pid]

active [PEERS] proctype Witness() {
	do
	:: d_step {
		compose(fresh);
		admit(me, fresh);
		fresh.nonce = 0; fresh.start = 0; fresh.count = 0; fresh.promises = 0
	}
	:: d_step { late.nonce != 0; admit(me, late) }
	:: d_step {
		me.saved_heard = me.heard;
		me.saved_nonce = (keeps(counts_durable) -> me.nonce : 0);
		me.saved_count = (keeps(counts_durable) -> me.count : 0)
	}
	:: d_step { me.nonce = me.saved_nonce; me.count = me.saved_count; me.heard = me.saved_heard }
	od
}

#define confirms(p) \
	(keeps(confirmation_names_boot) -> has(peer[p].confirmed, nonce) : peer[p].confirmed != 0)

inline boot() {
	nonce++;
	start = disk.count;
	checking = true;
	printf("boot %d starts from count %d\n", nonce, start)
}

inline take_image(i) {
	d_step { image[i].count = disk.count; image[i].promises = disk.promises }
}

inline restore(i) {
	d_step {
		nonce < BOOTS;
		printf("the disk is replaced by a copy\n");
		owed = owed | disk.promises & (peer[0].saved_heard | peer[1].saved_heard);
		disk.count = image[i].count;
		disk.promises = image[i].promises;
		boot()
	}
}

active proctype Node() {
	do
	:: d_step {
		syncs < SYNCS && implies(keeps(count_frozen_in_check), !checking);
		disk.promises = disk.promises | (checking -> 0 : only(syncs));
		disk.count = disk.count + keeps(count_rises_with_sync);
		syncs++;
		printf("the node syncs, to count %d\n", disk.count)
	}
	:: d_step { compose(late) }
	:: d_step {
		checking && implies(keeps(wait_for_check), confirms(0) && confirms(1));
		checking = false;
		printf("the node takes part\n");
		assert((owed & ~disk.promises) == 0)
	}
	:: d_step { nonce < BOOTS; boot() }
	:: take_image(0)
	:: take_image(IMAGES - 1)
	:: restore(0)
	:: restore(IMAGES - 1)
	od
}
