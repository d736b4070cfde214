/*
 * A lease's pass, by which any node lets a restricted user renew it when the lease's keys cannot be checked.
 *
 * It checks that no pass counts while a key that its user may not write is attached. That user's calls
 * may join the claim at any moment, and anybody may delete the claim. Nobody deletes the pass itself.
 */

#include "rules.pml"

mtype = {
	attach_ends_claim,  /* Whoever attaches a forbidden key deletes the claim, */
	attach_names_claim, /* and fails if that has changed since it was read. */
	pass_needs_claim,   /* A pass counts only beside a claim */
	pass_follows_claim, /* that was made no later than the pass was written. */
	put_names_creation, /* A put writes a pass only if the claim that it saw before its check still stands. */
	renewal_names_index /* A renewal writes a pass and a claim only if the index is as its check found it. */
}

/* Bounds: WRITES, the number of revisions. */

byte now;          /* the last revision */
byte claim, pass;  /* the revision that created the claim, and the one that wrote the pass, or zero */
byte index;        /* the revision that last attached a forbidden key */
bool forbidden;    /* such a key is attached */

active proctype Others() {
	do
	:: d_step { claim == 0 && now < WRITES -> now++; claim = now }
	:: claim = 0
	:: forbidden = false
	od
}

active proctype Attacher() {
	byte seen;
	do
	:: seen = claim;
		atomic {
			if
			:: now < WRITES && (claim <= seen || !keeps(attach_names_claim)) ->
				now++;
				index = now;
				forbidden = true;
				claim = (seen != 0 && keeps(attach_ends_claim) -> 0 : claim)
			:: else
			fi
		}
	od
}

active proctype Put() {
	byte seen;
	bool clear;
	do
	:: seen = claim;
		clear = !forbidden;
		atomic {
			if
			:: now < WRITES && clear && seen != 0 && (claim == seen || !keeps(put_names_creation)) -> now++; pass = now
			:: else
			fi
		}
	od
}

active proctype Renewal() {
	byte seen;
	bool clear;
	do
	:: seen = index;
		clear = !forbidden;
		atomic {
			if
			:: now < WRITES && clear && (index == seen || !keeps(renewal_names_index)) ->
				now++;
				pass = now;
				claim = (claim == 0 -> now : claim)
			:: else
			fi
		}
	od
}

active proctype Outage() {
	do
	:: assert(implies(pass != 0 && (claim != 0 || !keeps(pass_needs_claim)) && (claim <= pass || !keeps(pass_follows_claim)), !forbidden))
	od
}
