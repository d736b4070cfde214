/*
 * Restores of one leased key and one user, from either of two backups, into a store whose transactions are serializable.
 *
 * It checks that no restore replaces a client's put or undoes its deletion, or changes anything once it has ended or been
 * given up. One that ends has brought back its key and started its lease, and leaves no user of one that was given up.
 * One that no client disturbs can always resume.
 *
 * A run may be paused between any two steps, for ever or not, and its batch may arrive at any later time. Each block is
 * a transaction. No history is lost during a restore.
 */

#include "rules.pml"

mtype = {
	stake_if_unclaimed,  /* A claim is staked only where there is none, */
	resume_same_backup,  /* and is taken over only by a run of the same restore. */
	look_after_staking,  /* A run that has staked goes on only if it then finds no key. */
	note_before_adding,  /* It notes a user before it adds that, */
	take_back_noted,     /* and deletes those that others have noted. */
	step_needs_claim,    /* Notes, leases and guards change only while the run's claim stands, */
	batch_needs_guard,   /* and a key only while its attempt's guard does, */
	only_where_absent,   /* if there is no such key, */
	skip_if_receipt,     /* and no receipt for it. */
	guard_is_laid_once,  /* A guard that has been deleted, with its receipts, is not raised. */
	receipt_names_lease, /* A receipt does not count for a lease that was granted later. */
	heed_deletions,      /* A key is not written again if the history shows that a client deleted it. */
	users_under_fence,   /* Users change only if the fence is where it was before the claim was compared. */
	every_run_counts     /* The run that ends a restore has counted the keys itself. */
}

/* Bounds: RUNS at once or in turn; TICKS, which each nonce, guard and grant takes one of. */

#define staked   0
#define prepared 1
#define writing  2
#define written  3
#define clients  3 /* a value of the key. Those of the backups are 1 and 2 */

/* The store. A claim, guard or lease is the tick that wrote it, or 0. A receipt is the lease that it was written with. */
byte ticks, claim, claim_of, stage, claim_receipt, guard, receipt, key, lease, users, noted;
bool timer;
byte unfenced; /* the runs that have read the fence since it was moved */

/* What has happened. */
bool deleted; /* a client has deleted the restored key */
bool ended;   /* the last restore that was staked has ended */
bool meddled; /* a client has written since the restore was staked */
byte kept;    /* the users of restores that have ended */
byte lost;    /* the runs that have seen the key go, or be replaced, since they counted */

#define mine          (claim == nonce)
#define may_step      implies(keeps(step_needs_claim), mine)
#define covers(given) (given && implies(keeps(receipt_names_lease), given >= bound))

inline tick(into) { ticks++; into = ticks }
inline lose_key() { key = 0; lost = 255 }

active proctype Others() {
	do
	:: d_step { key = clients; meddled = true }
	:: d_step { key; meddled = true; deleted = deleted || key != clients; lose_key() }
	:: d_step { key; meddled = true; deleted = deleted || key != clients; lose_key(); guard = 0; receipt = 0 } /* of a range */
	:: d_step { claim; claim = 0; lose_key(); guard = 0; receipt = 0 }                                   /* it is given up */
	:: d_step { timer; lease = 0; timer = false; if :: key != clients -> lose_key() :: else fi }
	od
}

active [RUNS] proctype Run() {
	byte backup, nonce, bound, raised;
	bool due, again;
	if :: backup = 1 :: _pid > 1 -> backup = 2 fi;
	/* What the preflight saw may be of any age, so it is left out. */
	if
	:: d_step {
		ticks < TICKS && implies(keeps(stake_if_unclaimed), !claim);
		tick(claim); nonce = claim; claim_of = backup; stage = staked; claim_receipt = 0; meddled = false; ended = false
	   }
	:: d_step { ticks < TICKS && claim && implies(keeps(resume_same_backup), claim_of == backup); tick(claim); nonce = claim }
	fi;
	if
	:: mine && stage == staked ->
		if
		:: d_step { key && mine; claim = 0 }; goto done
		:: implies(keeps(look_after_staking), !key)
		fi;
		unfenced = 0;
		d_step { may_step; noted = (keeps(note_before_adding) -> noted | only(backup) & ~users : noted) };
		unfenced = unfenced | only(_pid);
		may_step;
		d_step {
			implies(keeps(users_under_fence), has(unfenced, _pid));
			assert(!ended && (key == 0 || key == clients));
			users = (keeps(take_back_noted) -> users & ~noted : users) | only(backup)
		};
		d_step { mine; stage = prepared; deleted = false }
	:: mine && stage != staked
	fi;
	unfenced = 0;
pass:
	atomic { may_step && (lease || ticks < TICKS); if :: !lease -> tick(lease) :: else fi; bound = lease };
	if
	:: mine && stage != writing ->
		d_step { may_step && ticks < TICKS; tick(guard) };
		d_step { mine; stage = writing }
	:: mine && stage == writing
	fi;
	do
	:: d_step {
		may_step && ticks < TICKS && implies(keeps(guard_is_laid_once), guard);
		tick(guard); raised = guard;
		due = !(keeps(skip_if_receipt) && (covers(receipt) || covers(claim_receipt)));
		again = due && (receipt && receipt < bound || claim_receipt && claim_receipt < bound)
	   };
	   d_step { !(keeps(heed_deletions) && again && deleted); again = false };
	   d_step {
		!due || lease && implies(keeps(batch_needs_guard), guard == raised) && implies(keeps(only_where_absent), !key);
		if
		:: due -> assert(claim && claim_of == backup && !key && !deleted); key = backup; receipt = bound
		:: else
		fi;
		due = false; raised = 0
	   };
	   if :: break :: skip fi /* its answer is lost */
	od;
	atomic { mine; stage = written; claim_receipt = bound };
	d_step { may_step; guard = 0; receipt = 0 };
	d_step {
		again = keeps(every_run_counts) && !key; lost = lost & ~only(_pid);
		assert(implies(again && mine && lease == bound, meddled)) /* it then fails, and blames a client */
	};
	if :: again -> goto pass :: else fi;
	d_step { may_step; timer = timer || lease == bound; again = lease != bound };
	if :: again -> goto pass :: else fi;
	d_step {
		mine;
		assert(key == backup || key == clients || has(lost, _pid));
		assert(!guard && implies(lease, timer) && users == (kept | only(backup)));
		claim = 0; noted = 0; kept = users; ended = true
	};
done:
	skip
}
