/*
 * A restricted user's put with a lease, which relies on the lease's claim and compares no index row.
 *
 * It checks that the put does not succeed while a key that its user may not write is attached. Other
 * calls of that user may join the claim at any moment, and anybody may delete it.
 */

#include "rules.pml"

mtype = {
	attach_ends_claim,  /* Whoever attaches a forbidden key deletes the claim, */
	attach_names_claim, /* and fails if that has changed since it was read. */
	vet_after_joining,  /* A put vets the lease after it has seen its user in the claim, */
	put_names_creation  /* and fails if that has been deleted since, even if there is another. */
}

/* Bounds: CLAIMS, the number that are made. */

byte made, claim; /* the revision that created the claim, or zero if there is none */
bool forbidden;   /* such a key is attached */

active proctype Others() {
	do
	:: d_step { claim == 0 && made < CLAIMS -> made++; claim = made }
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
			:: claim <= seen || !keeps(attach_names_claim) ->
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
	:: clear = !forbidden;
		seen = claim;
		clear = (keeps(vet_after_joining) -> !forbidden : clear);
		assert(implies(clear && seen != 0 && (claim == seen || claim != 0 && !keeps(put_names_creation)), !forbidden))
	od
}
