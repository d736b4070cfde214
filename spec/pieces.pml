/*
 * A sealed lease whose keys go in pieces, of one key each here. Its finishers may stop at any point. A repair may give one key
 * the index row that a recovery had lost, and once the lease has ended its ID may be granted again.
 *
 * It checks that the lease ends only once every key with an index row has gone, and that a later lease loses nothing. Each
 * d_step is a transaction.
 */

#include "rules.pml"

mtype = {
	rows_with_keys,  /* A piece deletes only those index rows whose keys have gone by then. */
	compare_header,  /* Each write compares the header with the one that its finisher last saw or wrote, */
	repair_rewrites  /* which a repair rewrites when it adds a row. */
}

/* Bounds: FINISHERS. */

#define KEYS 3

bool key[KEYS] = true, row[KEYS] = true, owed[KEYS] = true; /* owed: it has had a row */
byte header = 1, revision = 1;                              /* the header's revision, or zero once the lease has ended */
bool regranted;

#define current (!keeps(compare_header) || header == seen)

proctype Finisher() {
	byte seen, i;
	bool found;
	d_step { seen = (regranted -> 0 : header) };
end:
	do
	:: seen != 0 && i < KEYS ->
		found = row[i];
		d_step {
			if
			:: found && current ->
				assert(!regranted);
				key[i] = false; row[i] = false;
				if
				:: !keeps(rows_with_keys) && i + 1 < KEYS -> row[i + 1] = false
				:: else
				fi;
				revision++; header = revision; seen = header
			:: found && !current -> seen = 0
			:: else
			fi;
			i++
		}
	:: d_step {
		seen != 0 && i == KEYS;
		if
		:: current ->
			assert(!regranted && !(key[0] && owed[0]) && !(key[1] && owed[1]) && !(key[2] && owed[2]));
			header = 0
		:: else
		fi;
		seen = 0
	   }
	:: break
	od
}

init {
	byte n;
	atomic {
		if
		:: row[0] = false; owed[0] = false
		:: skip
		fi;
		for (n : 1 .. FINISHERS) { run Finisher() }
	};
end:
	do
	:: d_step {
		header != 0 && !regranted && !owed[0];
		row[0] = true; owed[0] = true;
		if
		:: keeps(repair_rewrites) -> revision++; header = revision
		:: else
		fi
	   }
	:: d_step { header == 0 && !regranted; regranted = true; revision++; header = revision; key[1] = true; row[1] = true }
	od
}
