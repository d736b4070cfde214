/*
 * One group of three voters, and a policy that has just barred a site in which the group has no replica.
 *
 * It checks that no leader adds that site once `policy set` has returned. The voters hear of the policy at any time, or never.
 * Each election is one step.
 */

#include "rules.pml"

mtype = {
	await_leader,    /* The command returns only once the group's leader has the policy, */
	await_majority,  /* and a majority of its voters, */
	see_incoming,    /* and only if the group is not adding the site. */
	votes_bring_news /* A leader adds no site while it lacks a membership that one of its votes had. */
}

/* Bounds: ELECTIONS. */

byte informed, leader, elections;
bool warned, incoming, added, returned;

active proctype Group() {
	byte node, votes;
end:
	do
	:: atomic { select(node : 0 .. 2); informed = informed | only(node); node = 0 }
	:: atomic {
		elections < ELECTIONS; elections++;
		select(leader : 0 .. 2); select(node : 1 .. 2);
		votes = only(leader) | only((leader + node) % 3);
		warned = keeps(votes_bring_news) && (votes & informed) != 0; node = 0; votes = 0
	   }
	:: d_step { !has(informed, leader) && !warned && !added; incoming = true }
	:: d_step { incoming; assert(!returned); incoming = false; added = true }
	:: d_step { added && has(informed, leader); added = false }
	od
}

active proctype Command() {
	byte answered;
	answered = informed;
end:
	d_step {
		implies(keeps(await_leader), has(answered, leader)) && implies(keeps(await_majority), majority(answered, 7)) &&
		implies(keeps(see_incoming), !incoming) && !added;
		returned = true
	}
}
