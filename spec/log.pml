/*
 * Raft's logs, as a tree.
 *
 * Two logs that share an entry share everything before it, so all the entries ever proposed form a
 * tree, and a whole log is named by its last entry. Entries are numbered as they are proposed.
 * Truncation is a move to another branch.
 *
 * The includer defines Plan, and the bounds ENTRIES (at most 7) and TERMS (at most 4).
 */

#define ROOT 0 /* the entry that every log starts with, in term 0 */

typedef Entry {
	byte term;
	byte index;
	byte parent;
	byte path; /* the set of this entry and those before it, less ROOT */
	Plan plan  /* in force after this entry */
}

Entry entry[ENTRIES + 1];
byte  newest_entry;
byte  newest_term;
byte  leader_log[4]; /* for each term; it only grows */

#define holds(log, e)     ((entry[e].path & ~entry[log].path) == 0)
#define between(old, log) (entry[log].path & ~entry[old].path)
#define plan_after(e)     entry[e].plan
#define plan_before(e)    entry[entry[e].parent].plan
#define exists(e)         ((e) <= newest_entry)
#define room_in_log       (newest_entry < ENTRIES)

/* The last of a set of entries from one log, or ROOT if it is empty. */
#define last_of(set) \
	((set) >= 16 -> ((set) >= 64 -> 6 + ((set) >= 128) : 4 + ((set) >= 32)) \
	              : ((set) >= 4 -> 2 + ((set) >= 8) : ((set) >= 2)))

/* How a replica waits for e, which may be on a dead branch: for its index, or for a later term. */
#define passed(applied, e) \
	(entry[applied].index >= entry[e].index || entry[applied].term > entry[e].term)

/*
 * Leader completeness, which voters.pml checks and the other models assume: the leader of term t
 * can find e committed only if it and every later leader hold e.
 */
#define committable(t, e) (spares(0, t, e) && spares(1, t, e) && spares(2, t, e) && spares(3, t, e))
#define spares(u, t, e)   (u < (t) || u > newest_term || holds(leader_log[u], e))

/* The options of an `if` or `do` that take step(e) for any entry e. */
#define ANY_ENTRY(step) step(0) :: step(1) :: step(2) :: step(3) MORE_4(step)
#if ENTRIES >= 4
#define MORE_4(step) :: step(4) MORE_5(step)
#else
#define MORE_4(step)
#endif
#if ENTRIES >= 5
#define MORE_5(step) :: step(5) MORE_6(step)
#else
#define MORE_5(step)
#endif
#if ENTRIES >= 6
#define MORE_6(step) :: step(6) MORE_7(step)
#else
#define MORE_6(step)
#endif
#if ENTRIES >= 7
#define MORE_7(step) :: step(7)
#else
#define MORE_7(step)
#endif

#define proposed entry[newest_entry]

/* The leader of term t adds an entry to its log, under an unchanged plan. */
inline propose(t) {
	newest_entry++;
	proposed.term = t;
	proposed.parent = leader_log[t];
	proposed.index = entry[proposed.parent].index + 1;
	proposed.path = entry[proposed.parent].path | only(newest_entry);
	copy_plan(proposed.plan, entry[proposed.parent].plan);
	leader_log[t] = newest_entry;
	printf("the leader of term %d proposes e%d after e%d\n", t, newest_entry, proposed.parent)
}

/* A follower takes its leader's log as far as e, and drops its own tail only if they conflict. */
#define follow(log, e) log = (holds(log, e) -> log : e)
