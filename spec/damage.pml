/*
 * A replica whose rows are damaged shows no wrong value or version, though it applies more entries, crashes and replays them.
 *
 * There is one key. Entry i puts the value i, either always or only if the key's value is odd. A row is named by its entry
 * and its version, so a replay that counts another version leaves two rows, and a read may find either. A sum is one bit for
 * the head and one for the value: whether it still matches. The store keeps writes in order, and here a crash loses none.
 */

#include "rules.pml"

mtype = {
	check_value,       /* A read checks the value of its row, */
	check_head,        /* and the head. */
	spoil_inherited,   /* A put that counts on from a damaged head gets a sum that does not match. */
	check_comparison,  /* A replica that needs a damaged row for a comparison diverges, */
	diverged_is_quiet, /* and then answers nothing, */
	save_divergence    /* even after a crash, since it saves that before it writes another row. */
}

/* Bounds: ENTRIES, and FAULTS (damages and crashes together). */

typedef Row { byte value, version; bool bad_value, bad_head }

Row  row[ENTRIES + 1];         /* the replica's, by entry; version 0 is none */
bool conditional[ENTRIES + 1];
byte value[ENTRIES + 1], version[ENTRIES + 1]; /* of a sound replica, after each entry */
byte logged, applied, saved, faults;
bool diverged, saved_diverged;
hidden byte newest, counted;

inline find_newest() {
	newest = applied;
	do
	:: newest > 0 && row[newest].version == 0 -> newest--
	:: else -> break
	od
}

inline log(compares) {
	logged++;
	conditional[logged] = compares;
	if
	:: compares && value[logged - 1] % 2 == 0 -> value[logged] = value[logged - 1]; version[logged] = version[logged - 1]
	:: else -> value[logged] = logged; version[logged] = version[logged - 1] + 1
	fi
}

inline apply() {
	find_newest();
	applied++;
	counted = row[newest].version + 1;
	if
	:: conditional[applied] && (row[newest].bad_value || row[newest].bad_head) && keeps(check_comparison) ->
		diverged = true;
		if
		:: keeps(save_divergence) -> saved = applied; saved_diverged = true
		:: else
		fi
	:: else ->
		if
		:: conditional[applied] && row[newest].value % 2 == 0
		:: else ->
			if
			:: row[applied].version != 0 && row[applied].version != counted /* the earlier row still comes first */
			:: else ->
				row[applied].value = applied;
				row[applied].version = counted;
				row[applied].bad_value = false;
				row[applied].bad_head = row[newest].bad_head && keeps(spoil_inherited)
			fi
		fi
	fi
}

#define passes (implies(keeps(check_value), !row[newest].bad_value) && implies(keeps(check_head), !row[newest].bad_head))
#define right  (row[newest].value == value[applied] && row[newest].version == version[applied])

active proctype Replica() {
end:
	do
	:: d_step { logged < ENTRIES; log(false) }
	:: d_step { logged < ENTRIES; log(true) }
	:: d_step { applied < logged; apply() }
	:: d_step { saved < applied; saved = applied; saved_diverged = diverged }
	:: d_step { faults < FAULTS; faults++; applied = saved; diverged = saved_diverged }
	:: d_step {
		faults < FAULTS && row[applied].version != 0;
		faults++; row[applied].value++; row[applied].bad_value = true
	}
	:: d_step {
		faults < FAULTS && row[applied].version != 0;
		faults++; row[applied].version++; row[applied].bad_head = true
	}
	:: d_step { implies(keeps(diverged_is_quiet), !diverged); find_newest(); assert(implies(passes, right)) }
	od
}
