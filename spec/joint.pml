/*
 * Voters, and how they change: first to a joint plan, in which the outgoing voters count too, and
 * then out of it.
 *
 * The includer defines NODES (3 or 4), and the rule change_through_joint.
 */

#define EVERYONE ((1 << NODES) - 1)

typedef Config {
	byte voters = EVERYONE;
	byte outgoing /* empty unless the plan is joint */
}

#define same_config(a, b) (a.voters == b.voters && a.outgoing == b.outgoing)
#define quorum(nodes, c)  (majority(nodes, c.voters) && (c.outgoing == 0 || majority(nodes, c.outgoing)))

inline copy_config(new, old) {
	new.voters = old.voters;
	new.outgoing = old.outgoing
}

inline change_config(next) {
	if
	:: next.outgoing != 0 -> next.outgoing = 0
	:: else ->
		next.outgoing = (keeps(change_through_joint) -> next.voters : 0);
		next.voters = 1;
		do
		:: next.voters < EVERYONE -> next.voters++
		:: break
		od
	fi;
	printf("  a plan: voters 0x%x, outgoing 0x%x\n", next.voters, next.outgoing)
}
