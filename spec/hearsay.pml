/*
 * Hearsay never lets the system group vouch for a disk whose copy has taken part.
 *
 * Node 0 is away, and a copy of its disk collects the answers for its first lease or its full check, one at a time.
 * Meanwhile the others reboot, change the voters, and learn the first lineage from each other. Plans are numbered as in
 * warm.pml. One poll at a time takes several steps, and any others take one.
 */

#include "rules.pml"

mtype = {
	announce_first,        /* The copy uses only answers from after its lineage was announced, */
	to_running_boots,      /* which takes boots that are running at one instant, */
	to_both_generations,   /* and in a change of voters to the old and the new, */
	ask_new_voters_anew,   /* after it heard of those voters. */
	most_without_subject,  /* Hearsay needs a majority that does not count the absent node, */
	each_generation,       /* in each generation since its disk was whole, */
	ask_after_the_change,  /* asked after the listener heard of the newest, */
	heard_no_other         /* and a listener whose boot has heard no other lineage. */
}

/* Bounds: NODES (at most 6), and PLANS (at most 2): the number of the last. V0 and V1 are each generation's voters. */

#define size(nodes)       (count(nodes) + has(nodes, 4) + has(nodes, 5))
#define most(some, all)   (2 * size((some) & (all)) > size(all))
#define blocks(some, all) (2 * size((some) & (all)) >= size(all))
#define voters(g)         ((g) == 0 -> V0 : V1)
#define older(plan)       voters((plan) / 2)
#define newer(plan)       voters(((plan) + 1) / 2)
#define most_know(some, g) most((some) | !keeps(most_without_subject), voters(g))

byte committed, logged[NODES];
byte knows = V0 & ~1;      /* the running boots that know the first lineage, */
byte heard, ever_heard;    /* and the copy's */
byte whole;                /* the highest generation in any record of the first */
byte listener, since, yes; /* a poll: who makes it, the generation that it knew, and who has said that it knows */
byte plan, answers;        /* the copy's */
bool announced, overtaken;

inline conclude(who, newest, said) {
	do
	:: whole < newest && (most_know(said, whole) || !keeps(each_generation)) -> whole++
	:: else -> break
	od;
	if
	:: most_know(said, whole) && implies(keeps(heard_no_other), !has(heard, who)) ->
		knows = knows | only(who);
		printf("%d learns the first lineage from %d\n", who, said)
	:: else
	fi
}

inline hear() {
	knows = knows & ~only(n); heard = heard | only(n);
	ever_heard = (keeps(to_running_boots) -> 0 : ever_heard | heard);
	s = heard | ever_heard | 1;
	announced = announced || blocks(s, newer(plan)) && implies(keeps(to_both_generations), blocks(s, older(plan)));
	printf("%d hears of the copy\n", n)
}

/* If lag is 1, the voter does not know that its newest plan is committed. */
inline answer() {
	hear();
	if
	:: keeps(ask_new_voters_anew) && logged[n] > plan + lag -> answers = 0; announced = false
	:: else -> answers = answers | (announced || !keeps(announce_first) -> only(n) : 0)
	fi;
	plan = max(plan + lag, logged[n]) - lag;
	overtaken = blocks(answers, older(plan)) && blocks(answers, newer(plan));
	printf("%d answers it\n", n);
	if
	:: overtaken -> plan = 0; announced = 0; answers = 0
	:: else
	fi
}

active proctype World() {
	byte n, s, lag, step, i;
	bool vouched;
	do
	:: atomic {
		if
		:: committed < PLANS -> step = 0; select(s : 1 .. only(NODES) - 1)
		:: select(n : 1 .. NODES - 1); select(step : 1 .. 5); select(lag : 0 .. 1)
		fi;
		d_step {
			if
			:: step == 0 && !has(s, 0) && most(s, older(committed)) && most(s, newer(committed)) ->
				committed++;
				for (i : 1 .. NODES - 1) { logged[i] = (has(s, i) -> committed : logged[i]) }
				printf("plan %d is logged by %d\n", committed, s)
			:: step == 1 ->
				printf("%d reboots\n", n);
				knows = knows & ~only(n); heard = heard & ~only(n);
				if
				:: listener == n -> listener = 0; since = 0; yes = 0
				:: else
				fi
			:: step == 2 && !overtaken -> answer()
			:: step == 3 && !lag && !overtaken -> hear()
			:: step == 3 && lag -> conclude(n, committed / 2, knows)
			:: step == 4 && listener == 0 -> listener = n; since = committed / 2
			:: step == 4 && listener != 0 -> yes = yes | knows & only(n)
			:: step == 5 && listener == n ->
				since = (keeps(ask_after_the_change) -> since : committed / 2);
				conclude(n, since, yes);
				listener = 0; since = 0; yes = 0
			:: else
			fi;
			vouched = true;
			for (i : whole .. (committed + 1) / 2) { vouched = vouched && most(knows | 1, voters(i)) }
			assert(!(overtaken && vouched));
			n = 0; s = 0; lag = 0; step = 0; i = 0; vouched = 0
		}
	}
	od
}
